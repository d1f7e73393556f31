// Package rewrite holds the rules that replace a tree by an equivalent one, whatever the statistics. Each has the name of its
// switch in package tuning:
//
//   - ConstantFolding, SubqueryMerging and WithInlining apply when the binder constructs a node.
//   - HavingPushdown, OuterJoinReduction and SemiJoins apply to the bound statement.
//   - PredicatePushdown applies when the planner knows which conditions reach a subquery.
package rewrite

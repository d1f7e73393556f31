// Package plan chooses the operators for a statement of package tree: access paths, join orders and methods, locks and escrow updates.
// Its result is a tree of Node, whose operators are data. Package exec runs them.
package plan

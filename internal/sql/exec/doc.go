// Package exec runs plans. A Builder links the operators of package plan into closures, in which each operator calls its consumer
// once per row. Frame.Evaluate computes the expressions of package tree. All mutable state is in a Frame.
package exec

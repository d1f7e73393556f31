// Package query compiles and runs SELECT, INSERT, UPDATE, DELETE and calls of stored routines, and
// dispatches the other statements to packages ddl and copy.
//
// A statement passes through three stages:
//
//   - Binding (scope.go, bind.go, select.go, from.go and others) resolves names and types. It turns each
//     scalar expression into a closure, and each query into a tree of joins with conditions.
//   - Planning (plan.go, join.go, access.go, lock.go, escrow.go) chooses operators by cost (estimate.go,
//     variants.go), and links them into closures in which each operator calls its consumer once per row.
//   - Execution (program.go, frame.go, runtime.go) runs the closures over a pooled frame, which holds
//     all mutable state. A Program is therefore shared by any number of goroutines.
package query

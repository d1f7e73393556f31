// Package query compiles and runs statements and stored routines in a session. It dispatches schema changes and COPY to packages
// ddl and copy. Any other statement passes through these packages:
//
//   - bind resolves its names and types, and builds the nodes of package tree.
//   - rewrite applies named rules to them.
//   - plan chooses operators by cost.
//   - exec links the operators into closures, and runs those over a pooled frame.
//
// The frame holds all mutable state, so any number of goroutines share a Program.
package query

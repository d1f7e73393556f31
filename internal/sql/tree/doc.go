// Package tree defines the bound form of a statement: expressions, relations and queries in which every name is resolved.
//
// The nodes are plain data. They hold no syntax, no closure and no state of the planner. A column is a slot, which is unique in
// its statement, and every other object is an immutable definition: a type, a function or an entry of the catalog.
// properties.go derives volatility and side effects.
package tree

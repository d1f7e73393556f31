// Package bind turns syntax into the nodes of package tree. It resolves names, types and overloads, reports semantic errors, and
// records the privileges and the catalog objects on which a statement depends.
package bind

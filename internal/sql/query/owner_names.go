package query

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// A quoted routine body resolves its names when it runs. If it runs for the owner of a table, the session's role or any role that may
// create objects could supply those, and so gain the owner's privileges. This file limits them, whichever statement runs the body.

// ownerNames is the part of pathState that limits the names of routines.
type ownerNames struct {
	// isPending is set if the current role did not call the next routine itself: under RunAsOwner, and in a stored expression
	// under SECURITY DEFINER.
	isPending bool
	// trustedRoles lists the current role and the owners of the routines that run as that role, any of which can replace its code.
	// If it is nil, all objects are visible.
	trustedRoles []types.OID
	// routineSchema is the schema of the running routine if trustedRoles is set.
	routineSchema types.OID
	// isPathDeclared is set if a SET clause has replaced trustedRoles. The temporary schema is then searched last.
	isPathDeclared bool
	// pathOwner is the owner of the routine whose SET clause has set routinePath, or 0.
	pathOwner types.OID
}

// limitNames updates r.ownerNames for a call of definition, before SECURITY DEFINER changes the role.
func (r *Runtime) limitNames(definition *catalog.Function) error {
	state, owner := &r.ownerNames, catalog.GetOwner(definition)
	isLimited := state.trustedRoles != nil
	if state.isPending && !isLimited {
		version, err := r.LoadCatalog()
		if err != nil {
			return err
		}
		isLimited = r.getSessionAccess(version).Role.OID != r.definer
	}
	state.isPending = false
	switch {
	case definition.SearchPath != nil:
		*state = ownerNames{isPathDeclared: isLimited || state.isPathDeclared, pathOwner: owner}
	case isLimited && definition.IsSecurityDefiner:
		state.trustedRoles, state.routineSchema, r.namespace = []types.OID{owner}, definition.Schema, nil
	case isLimited:
		state.trustedRoles = collect.AppendMissing(slices.Clip(state.trustedRoles), r.definer, owner)
		state.routineSchema, r.namespace = definition.Schema, nil
	}
	return nil
}

// getSessionAccess returns the access of the role that is current outside of routines, or catalog.NoAccess.
func (r *Runtime) getSessionAccess(version *catalog.Catalog) *catalog.Access {
	if r.GetSessionRole() == 0 {
		return catalog.NoAccess
	}
	name, oid := catalog.ParseRoleSetting(r.session.GetRoleSetting())
	access, err := r.resolveRoleSetting(version, name, oid)
	if err != nil {
		return catalog.NoAccess
	}
	return access
}

// limitPath applies r.ownerNames to path, which has no temporary schema yet. current is the access of the current role.
func (r *Runtime) limitPath(version *catalog.Catalog, path catalog.SearchPath, current *catalog.Access) catalog.SearchPath {
	state := &r.ownerNames
	if state.trustedRoles == nil && !state.isPathDeclared {
		return path
	}
	if state.trustedRoles != nil && r.GetSessionRole() != 0 {
		author := r.getSessionAccess(version)
		if state.pathOwner != 0 {
			author = version.GetAccess(state.pathOwner)
		}
		// The role that has chosen the path must not select the owner's objects in schemas that it may not use.
		path = collect.Filter(path, func(name string) bool {
			schema := version.FindSchema(name)
			return schema == nil || name == "pg_catalog" || name == current.Role.Name || schema.OID == state.routineSchema || author.HasAny(schema, catalog.Usage)
		})
	}
	return append(slices.Clip(path), catalog.TemporarySchemaAlias).WithTrustedRoles(state.trustedRoles...)
}

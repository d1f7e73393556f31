package query

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/bind"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// A quoted routine body resolves its names when it runs. If it runs for the owner of a table, the session's role or any role that may
// create objects could supply those, and so gain the owner's privileges. This file decides when bind.NameLimits apply, whichever
// statement runs the body.

// ownerNames is the part of pathState that limits the names of routines.
type ownerNames struct {
	// isImplicit is set if the current role did not call the next routine itself: under RunAsOwner, and in a stored expression
	// under SECURITY DEFINER. isExpression is set in any such stored expression.
	isImplicit, isExpression bool
	// hasMixedRoles is set if the calls that are running have had more than one Runtime.definer.
	hasMixedRoles bool
	// trustedRoles lists the current role and the owners of the routines that run as that role, any of which can replace its code.
	// If it is nil, no limit applies.
	trustedRoles []types.OID
	// routineSchema is the schema of the running routine if trustedRoles is set.
	routineSchema types.OID
	// pathOwner is the owner of the routine whose SET clause has set routinePath, or 0.
	pathOwner types.OID
}

// setDefiner makes role the current one. The caller restores r.definer and r.ownerNames.
func (r *Runtime) setDefiner(role types.OID) {
	state := &r.ownerNames
	state.hasMixedRoles, state.trustedRoles = state.hasMixedRoles || r.definer != 0 && r.definer != role, nil
	r.definer, r.namespace = role, nil
}

// enterOwnerNames updates the current role and r.ownerNames for a call of definition.
func (r *Runtime) enterOwnerNames(definition *catalog.Function) error {
	state, owner := &r.ownerNames, catalog.GetOwner(definition)
	isLimited := state.trustedRoles != nil || state.isImplicit && state.hasMixedRoles
	if state.isImplicit && !isLimited {
		version, err := r.LoadCatalog()
		if err != nil {
			return err
		}
		isLimited = r.getSessionAccess(version).Role.OID != r.definer
	}
	if state.isImplicit = false; definition.IsSecurityDefiner {
		r.setDefiner(owner)
	}
	if definition.SearchPath != nil {
		state.pathOwner = owner
	}
	if isLimited {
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

// limitNames returns path and its limits under r.ownerNames.
func (r *Runtime) limitNames(version *catalog.Catalog, path catalog.SearchPath) (catalog.SearchPath, *bind.NameLimits) {
	state := &r.ownerNames
	if state.trustedRoles == nil {
		return path, nil
	}
	limits := &bind.NameLimits{TrustedRoles: state.trustedRoles, RoutineSchema: state.routineSchema, IsExpression: state.isExpression, PathAuthor: state.pathOwner}
	switch {
	case state.pathOwner != 0:
	case r.GetSessionRole() == 0:
		// No client has chosen this path, so it has no meaning to keep, and no role may stop a subscription or the upgrade.
		return path.WithTrustedRoles(state.trustedRoles...), limits
	case !state.hasMixedRoles: // Otherwise the code of another role may have set the path.
		limits.PathAuthor = r.getSessionAccess(version).Role.OID
	}
	return path, limits
}

// CheckNameLimits implements ddl.Host.
func (r *Runtime) CheckNameLimits(schema string, object catalog.Object, usesDefinitions bool) error {
	if r.ownerNames.trustedRoles == nil {
		return nil
	}
	names, err := r.getNamespace()
	if err != nil {
		return err
	}
	return names.CheckStatementLimits(schema, object, usesDefinitions)
}

// CheckTruncateCascadeLimits implements ddl.Host.
func (r *Runtime) CheckTruncateCascadeLimits(child *catalog.Table) error {
	if r.ownerNames.trustedRoles == nil {
		return nil
	}
	names, err := r.getNamespace()
	if err != nil {
		return err
	}
	return names.CheckTruncateCascadeLimits(child)
}

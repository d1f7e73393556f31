package catalog

import (
	"slices"
	"strconv"
	"strings"

	"spate/internal/sql/types"
)

// HasPrivilegesOfAny reports whether the role member has the privileges of one of roles, or can take them.
func (c *Catalog) HasPrivilegesOfAny(member types.OID, roles []types.OID) bool {
	access := c.GetAccess(member)
	return slices.ContainsFunc(roles, func(role types.OID) bool { return access.Inherits(role) || access.CanSetRole(role) })
}

// IsTrusted reports whether only a role with the privileges of one of roles can change what object does.
func (c *Catalog) IsTrusted(object Object, roles []types.OID) bool {
	_, isExtension := object.(*Extension)
	return isExtension || c.HasPrivilegesOfAny(GetOwner(object), roles)
}

// trustedRolePrefix starts an element of a SearchPath that holds the OID of a role. No client can write it.
const trustedRolePrefix = "\x00"

// WithTrustedRoles returns a path in which an unqualified name skips the objects for which IsTrusted does not hold.
func (p SearchPath) WithTrustedRoles(roles ...types.OID) SearchPath {
	p = slices.Clip(p)
	for _, role := range roles {
		p = append(p, trustedRolePrefix+strconv.FormatUint(uint64(role), 10))
	}
	return p
}

// IsTrustedRole reports whether WithTrustedRoles has added element.
func IsTrustedRole(element string) bool { return strings.HasPrefix(element, trustedRolePrefix) }

// isTrusted reports whether an unqualified name in path can resolve to object.
func (c *Catalog) isTrusted(path SearchPath, object Object) bool {
	var roles []types.OID
	for _, element := range path {
		if digits, isRole := strings.CutPrefix(element, trustedRolePrefix); isRole {
			role, _ := strconv.ParseUint(digits, 10, 32)
			roles = append(roles, types.OID(role))
		}
	}
	return roles == nil || c.IsTrusted(object, roles)
}

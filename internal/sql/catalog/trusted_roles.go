package catalog

import (
	"slices"
	"strconv"
	"strings"

	"spate/internal/sql/types"
)

// trustedRolePrefix starts an element of a SearchPath that holds the OID of a role. No client can write it.
const trustedRolePrefix = "\x00"

// WithTrustedRoles returns a path in which an unqualified name resolves only to an object whose owner has the privileges of one
// of roles. The other objects are skipped.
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
	first := slices.IndexFunc(path, IsTrustedRole)
	if first < 0 {
		return true
	}
	owner := c.GetAccess(GetOwner(object))
	return slices.ContainsFunc(path[first:], func(element string) bool {
		role, err := strconv.ParseUint(strings.TrimPrefix(element, trustedRolePrefix), 10, 32)
		return err == nil && IsTrustedRole(element) && (owner.Inherits(types.OID(role)) || owner.CanSetRole(types.OID(role)))
	})
}

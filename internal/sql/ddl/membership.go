package ddl

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/base/collect"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func (c *change) checkAdmin(group *catalog.Role) error {
	if c.access.IsAdmin(group) {
		return nil
	}
	return newDenial(`permission denied to change the members of role "%s"`, group.Name).
		WithDetail("Only superusers, and roles with the ADMIN option on a role that is not a superuser, may do so.")
}

func (c *change) grantRoles(statement *ast.GrantRoleStmt) error {
	c.isAdditive = isAdditiveGrant(statement)
	if statement.Grantor != nil {
		if !c.access.IsSuperuser() {
			return sqlerr.NewUnsupported("GRANTED BY for a role that is not a superuser")
		}
		c.sendNotice("the grantor of a membership is not stored") // every dump of roles names one
	}
	options := map[string]bool{}
	for _, node := range statement.Opt {
		option := node.GetDefElem()
		if !slices.Contains([]string{"admin", "inherit", "set"}, option.Defname) {
			return sqlerr.New(sqlerr.SyntaxError, `unrecognized role option "%s"`, option.Defname)
		}
		options[option.Defname] = getOptionText(option) == "true"
	}
	for _, node := range statement.GrantedRoles {
		if len(node.GetAccessPriv().Cols) > 0 {
			return sqlerr.New(sqlerr.InvalidGrantOperation, "column names cannot be included in GRANT/REVOKE ROLE")
		}
		group, err := c.schema.ResolveRole(node.GetAccessPriv().PrivName)
		if err == nil {
			err = c.checkAdmin(group)
		}
		if err != nil {
			return err
		}
		if err := c.forEachRole(statement.GranteeRoles, func(member *catalog.Role) error {
			change := c.removeMember
			if statement.IsGrant {
				change = c.addMember
			}
			if err := change(group, member, options); err != nil {
				return err
			}
			// In PostgreSQL, an administrator that revokes its own membership removes only the grant that it has made.
			if statement.Behavior == ast.DropBehavior_DROP_CASCADE && member.OID != c.access.FindGrantor(group) {
				return c.removeDependentMembers(group)
			} else if current, index := c.schema.GetRole(member.OID), findMembership(c.schema.GetRole(member.OID), group); index < 0 || !current.Memberships[index].IsAdmin {
				return c.replaceGrantor(group, member)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

func findMembership(member, group *catalog.Role) int {
	return slices.IndexFunc(member.Memberships, func(membership catalog.Membership) bool { return membership.Role == group.OID })
}

// applyMembershipOptions sets the options "admin", "inherit" and "set" that options contains.
func applyMembershipOptions(membership *catalog.Membership, options map[string]bool) {
	for name, field := range map[string]*bool{"admin": &membership.IsAdmin, "inherit": &membership.Inherits, "set": &membership.CanSet} {
		if value, isGiven := options[name]; isGiven {
			*field = value
		}
	}
}

func (c *change) addMember(group, member *catalog.Role, options map[string]bool) error {
	if c.schema.IsMember(group.OID, member.OID) {
		return sqlerr.New(sqlerr.InvalidGrantOperation, `role "%s" is a member of role "%s"`, group.Name, member.Name)
	}
	return updateObject(c, member.OID, func(member *catalog.Role) error {
		isNew := findMembership(member, group) < 0
		if isNew {
			member.Memberships = append(member.Memberships, catalog.Membership{Role: group.OID, Inherits: member.Inherits, CanSet: true})
		} else if len(options) == 0 {
			c.sendNotice(`role "%s" has already been granted membership in role "%s"`, member.Name, group.Name)
		}
		membership := &member.Memberships[findMembership(member, group)]
		if grantor := c.access.FindGrantor(group); grantor == 0 {
			membership.Grantors = nil
		} else if isNew || membership.Grantors != nil {
			membership.Grantors = collect.AppendMissing(membership.Grantors, grantor)
		}
		applyMembershipOptions(membership, options)
		return nil
	})
}

// removeMember ends a membership, or only applies options if there are any.
func (c *change) removeMember(group, member *catalog.Role, options map[string]bool) error {
	index := findMembership(member, group)
	if index < 0 {
		c.sendWarning(sqlerr.Warning, `role "%s" has not been granted membership in role "%s"`, member.Name, group.Name)
		return nil
	}
	return updateObject(c, member.OID, func(member *catalog.Role) error {
		if applyMembershipOptions(&member.Memberships[index], options); len(options) == 0 {
			member.Memberships = slices.Delete(member.Memberships, index, index+1)
		}
		return nil
	})
}

// removeDependentMembers ends the memberships in group whose grantors have all lost the ADMIN option.
func (c *change) removeDependentMembers(group *catalog.Role) error {
	dependents := collect.Filter(catalog.List[*catalog.Role](c.schema), func(member *catalog.Role) bool { return findMembership(member, group) >= 0 })
	isAdmin := map[types.OID]bool{}
	for count := -1; count != len(dependents); {
		count = len(dependents)
		dependents = slices.DeleteFunc(dependents, func(member *catalog.Role) bool {
			membership := member.Memberships[findMembership(member, group)]
			isGranted := membership.Grantors == nil || slices.ContainsFunc(membership.Grantors, func(grantor types.OID) bool { return isAdmin[grantor] })
			isAdmin[member.OID] = isGranted && membership.IsAdmin
			return isGranted
		})
	}
	for _, member := range dependents {
		if err := c.removeMember(group, member, nil); err != nil {
			return err
		}
	}
	return nil
}

// replaceGrantor makes the memberships in group that grantor has granted depend on its own grantors. grantor is the role as it was
// before it lost the ADMIN option.
func (c *change) replaceGrantor(group, grantor *catalog.Role) error {
	own := findMembership(grantor, group)
	if own < 0 || !grantor.Memberships[own].IsAdmin {
		return nil
	}
	inherited := grantor.Memberships[own].Grantors
	for _, member := range catalog.List[*catalog.Role](c.schema) {
		index := findMembership(member, group)
		if index < 0 || !slices.Contains(member.Memberships[index].Grantors, grantor.OID) {
			continue
		}
		if err := updateObject(c, member.OID, func(member *catalog.Role) error {
			if membership := &member.Memberships[index]; inherited == nil {
				membership.Grantors = nil
			} else {
				membership.Grantors = slices.DeleteFunc(collect.AppendMissing(membership.Grantors, inherited...), func(oid types.OID) bool { return oid == grantor.OID })
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

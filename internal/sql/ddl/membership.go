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
	c.isAdditive = statement.IsGrant && len(statement.Opt) == 0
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
			if statement.IsGrant {
				return c.addMember(group, member, options)
			}
			return c.removeMember(group, member, options)
		}); err != nil {
			return err
		}
		if err := c.removeDependentMembers(group, statement.Behavior == ast.DropBehavior_DROP_CASCADE); err != nil {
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

// removeDependentMembers ends the memberships in group whose grantors have all lost the ADMIN option, or fails unless isCascading.
func (c *change) removeDependentMembers(group *catalog.Role, isCascading bool) error {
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
		if !isCascading {
			return sqlerr.New(sqlerr.DependentObjectsStillExist, "dependent privileges exist").
				WithDetail(`The membership of role "%s" in role "%s" depends on the ADMIN option.`, member.Name, group.Name).WithHint("Use CASCADE to revoke them too.")
		} else if err := c.removeMember(group, member, nil); err != nil {
			return err
		}
	}
	return nil
}

// replaceGrantor makes the memberships that dropped has granted to member depend on the grantors of dropped.
func (c *change) replaceGrantor(member, dropped *catalog.Role) error {
	isAffected := func(membership catalog.Membership) bool { return slices.Contains(membership.Grantors, dropped.OID) }
	if !slices.ContainsFunc(member.Memberships, isAffected) {
		return nil
	}
	return updateObject(c, member.OID, func(member *catalog.Role) error {
		for index, membership := range member.Memberships {
			if !isAffected(membership) {
				continue
			}
			grantors := membership.Grantors
			if own := findMembership(dropped, c.schema.GetRole(membership.Role)); own >= 0 && dropped.Memberships[own].IsAdmin {
				if grantors = dropped.Memberships[own].Grantors; grantors != nil {
					grantors = collect.AppendMissing(membership.Grantors, grantors...)
				}
			}
			member.Memberships[index].Grantors = slices.DeleteFunc(grantors, func(grantor types.OID) bool { return grantor == dropped.OID })
		}
		return nil
	})
}

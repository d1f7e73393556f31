package ddl

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// initializeOwner gives a new object its owner, unless it has one, and that role's default privileges.
func (c *change) initializeOwner(object catalog.Object) {
	header, kind := object.GetHeader(), catalog.GetPrivilegeKind(object)
	header.Owner = cmp.Or(header.Owner, c.access.Role.OID)
	owner := c.schema.GetRole(header.Owner)
	grants := c.getDefaultGrants(owner, 0, kind)
	for _, grant := range c.getDefaultGrants(owner, header.Schema, kind) {
		grants = grants.Add(grant.Role, grant.Privileges)
	}
	if !haveSameGrants(grants, catalog.NewDefaultGrants(kind, owner.OID)) {
		header.Grants = grants
	}
}

// resolveNewOwner returns a role to which the current one may give objects.
func (c *change) resolveNewOwner(name *ast.RoleSpec) (*catalog.Role, error) {
	role, err := c.resolveRole(name)
	if err == nil && !c.access.CanSetRole(role.OID) {
		return nil, newDenial(`must be able to SET ROLE "%s"`, role.Name)
	}
	return role, err
}

func (c *change) alterOwner(statement *ast.AlterOwnerStmt) error {
	object, err := c.resolveAltered(statement.ObjectType, statement.Relation, statement.Object)
	if err != nil {
		return err
	}
	return c.changeOwner(object, statement.Newowner)
}

func (c *change) changeOwner(object catalog.Object, name *ast.RoleSpec) error {
	owner, err := c.resolveNewOwner(name)
	if err != nil || owner.OID == catalog.GetOwner(object) {
		return err
	}
	switch object := object.(type) {
	case *catalog.Index:
		c.sendWarning(sqlerr.WrongObjectType, `cannot change owner of index "%s"`, object.Name)
		return nil
	case *catalog.Sequence:
		if object.OwnerTable != 0 {
			return sqlerr.New(sqlerr.FeatureNotSupported, `cannot change owner of sequence "%s"`, object.Name).
				WithDetail(`Sequence "%s" is linked to table "%s".`, object.Name, c.schema.GetTable(object.OwnerTable).Name)
		}
	}
	if !c.access.IsSuperuser() {
		switch schema := c.schema.GetObject(object.GetHeader().Schema); {
		case schema != nil:
			err = c.schema.GetAccess(owner.OID).Check(schema, catalog.Create)
		case object.GetKind() == "publication":
			err = c.schema.GetAccess(owner.OID).Check(c.schema.GetDatabase(), catalog.Create)
		case object.GetKind() != "database":
			err = c.access.Check(c.schema.GetDatabase(), catalog.Create)
		case !c.access.Role.CanCreateDatabase:
			err = newDenial("permission denied to change owner of database")
		}
	}
	for _, sequence := range c.listOwnedSequences(object.GetHeader().OID, 0) {
		if err == nil {
			err = c.setOwner(sequence, owner.OID)
		}
	}
	if err != nil {
		return err
	}
	return c.setOwner(object, owner.OID)
}

// setOwner also moves the privileges of the previous owner, and its ownership of the schema public of a database.
func (c *change) setOwner(object catalog.Object, owner types.OID) error {
	previous := catalog.GetOwner(object)
	if database, isDatabase := object.(*catalog.Database); isDatabase {
		cluster := c.schema.GetCluster()
		if public := cluster.GetObject(database.GetPublicSchemaOID()); public != nil && catalog.GetOwner(public) == previous {
			c.schema = cluster // The schema may be in another database. Storing it selects the current one again.
			if err := c.setOwner(public, owner); err != nil {
				return err
			}
		}
	}
	return c.updateHeader(object, func(header *catalog.Header) {
		if header.Owner = owner; header.Grants == nil {
			return
		}
		moved := catalog.Grants{}
		for _, grant := range header.Grants {
			if grant.Role == previous {
				grant.Role = owner
			}
			moved = moved.Add(grant.Role, grant.Privileges)
		}
		header.Grants = moved
	})
}

// listOwnedObjects returns the objects of role, without indexes, if the current role may dispose of them.
func (c *change) listOwnedObjects(role *catalog.Role) ([]catalog.Object, error) {
	if !c.access.Inherits(role.OID) {
		return nil, newDenial(`permission denied to drop or reassign the objects of role "%s"`, role.Name)
	} else if role.OID == catalog.BootstrapRoleOID {
		return nil, sqlerr.New(sqlerr.DependentObjectsStillExist, "the objects of role %s are required by the database system", role.Name)
	}
	return slices.DeleteFunc(catalog.List[catalog.Object](c.schema), func(object catalog.Object) bool {
		return object.GetHeader().Owner != role.OID
	}), nil
}

func (c *change) reassignOwned(statement *ast.ReassignOwnedStmt) error {
	owner, err := c.resolveNewOwner(statement.Newrole)
	if err != nil {
		return err
	}
	return c.forEachRole(statement.Roles, func(role *catalog.Role) error {
		objects, err := c.listOwnedObjects(role)
		for index := 0; err == nil && index < len(objects); index++ {
			err = c.setOwner(objects[index], owner.OID)
		}
		return err
	})
}

func (c *change) dropOwned(statement *ast.DropOwnedStmt) error {
	var owned []catalog.Object
	if err := c.forEachRole(statement.Roles, func(role *catalog.Role) error {
		objects, err := c.listOwnedObjects(role)
		if owned = append(owned, objects...); err != nil {
			return err
		}
		return c.revokeEverything(role)
	}); err != nil {
		return err
	}
	owned = slices.DeleteFunc(owned, func(object catalog.Object) bool { return object.GetKind() == "database" })
	if err := checkNoSubscription(owned); err != nil {
		return err
	}
	return c.dropObjects(owned, statement.Behavior == ast.DropBehavior_DROP_CASCADE)
}

// revokeEverything removes role from all default privileges, and from the grants that the current role may change.
func (c *change) revokeEverything(role *catalog.Role) (err error) {
	const all = ^catalog.Privileges(0)
	for _, object := range catalog.List[catalog.Object](c.schema) {
		if other, isRole := object.(*catalog.Role); isRole && len(other.DefaultPrivileges) > 0 {
			err = updateObject(c, other.OID, func(creator *catalog.Role) error {
				for _, defaults := range other.DefaultPrivileges {
					if !c.schema.IsSelected(defaults.Database) {
						continue
					}
					defaults.Grants = defaults.Grants.Remove(role.OID, all)
					c.setDefaultGrants(creator, defaults)
				}
				if creator.OID == role.OID {
					creator.DefaultPrivileges = slices.DeleteFunc(creator.DefaultPrivileges, func(defaults catalog.DefaultPrivileges) bool {
						return c.schema.IsSelected(defaults.Database)
					})
				}
				return nil
			})
		} else if object.GetHeader().Grants.Get(role.OID) != 0 && c.access.CheckOwner(object) == nil {
			err = c.updateHeader(object, func(header *catalog.Header) { header.Grants = header.Grants.Remove(role.OID, all) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

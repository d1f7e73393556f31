package ddl

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func (c *change) createPublication(statement *ast.CreatePublicationStmt) error {
	c.isAdditive, c.isAnnotation = true, true
	database := c.schema.GetDatabase()
	if err := cmp.Or(c.access.Check(database, catalog.Create), c.checkPublicationName(statement.Pubname)); err != nil {
		return err
	} else if statement.ForAllTables && !c.access.IsSuperuser() {
		return newDenial("must be superuser to create FOR ALL TABLES publication")
	}
	publication := &catalog.Publication{
		Header: catalog.Header{OID: c.allocateOIDs(1), Name: statement.Pubname}, Database: database.OID,
		HasAllTables: statement.ForAllTables, Operations: catalog.AllOperations, OmitsGeneratedKeys: true,
	}
	if err := cmp.Or(setPublicationOptions(publication, statement.Options), c.addPublicationMembers(publication, statement.Pubobjects)); err != nil {
		return err
	}
	for _, candidate := range catalog.List[*catalog.Table](c.schema) {
		if candidate.IsUnlogged && !c.schema.IsTemporary(candidate.Schema) && (publication.HasAllTables || publication.HasMember(candidate.Schema)) {
			c.warnOfUnloggedTable(types.QuoteIdentifier(c.schema.GetSchemaName(candidate.Schema)) + "." + types.QuoteIdentifier(candidate.Name))
		}
	}
	c.invalidateUnrecordedKeyUpdates(publication)
	return c.storeObject(publication)
}

// invalidateUnrecordedKeyUpdates must precede the write of publication. It fails the open transactions that have updated a primary key
// without the record that publication needs.
func (c *change) invalidateUnrecordedKeyUpdates(publication *catalog.Publication) {
	for _, candidate := range catalog.List[*catalog.Table](c.schema) {
		if publication.Operations.SplitsKeyUpdates() && c.schema.IsPublished(publication, candidate) && !c.schema.NeedsKeyUpdateRecords(candidate) {
			c.changedNames = append(c.changedNames, c.schema.ListKeyUpdateDependencies(candidate)...)
		}
	}
}

func (c *change) warnOfUnloggedTable(name string) {
	c.host.SendNotice(sqlerr.NewWarning(sqlerr.Warning, "the rows of unlogged table %s are not replicated", name).
		WithHint("To include it, run ALTER TABLE %s SET LOGGED on the publisher, and refresh the subscription.", name))
}

func (c *change) checkPublicationName(name string) error {
	if c.schema.FindPublication(name) != nil {
		return sqlerr.New(sqlerr.DuplicateObject, `publication "%s" already exists`, name)
	}
	return nil
}

func (c *change) resolvePublication(name string) (catalog.Object, error) {
	if publication := c.schema.FindPublication(name); publication != nil {
		return publication, nil
	}
	return nil, sqlerr.New(sqlerr.UndefinedObject, `publication "%s" does not exist`, name)
}

func (c *change) alterPublication(statement *ast.AlterPublicationStmt) error {
	c.isAdditive, c.isAnnotation = true, true
	object, err := c.resolvePublication(statement.Pubname)
	if err != nil {
		return err
	} else if err := c.access.CheckOwner(object); err != nil {
		return err
	}
	return updateObject(c, object.GetHeader().OID, func(publication *catalog.Publication) error {
		if err := c.editPublication(publication, statement); err != nil {
			return err
		}
		c.invalidateUnrecordedKeyUpdates(publication)
		return nil
	})
}

func (c *change) editPublication(publication *catalog.Publication, statement *ast.AlterPublicationStmt) error {
	publication.Members = slices.DeleteFunc(publication.Members, func(member catalog.PublicationMember) bool {
		return c.schema.GetObject(member.Object) == nil
	})
	switch {
	case len(statement.Pubobjects) == 0:
		return setPublicationOptions(publication, statement.Options)
	case publication.HasAllTables:
		return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `publication "%s" is defined as FOR ALL TABLES`, publication.Name)
	case statement.Action == ast.AlterPublicationAction_AP_DropObjects:
		return c.dropPublicationMembers(publication, statement.Pubobjects)
	case statement.Action == ast.AlterPublicationAction_AP_SetObjects:
		publication.Members = nil
	}
	return c.addPublicationMembers(publication, statement.Pubobjects)
}

// resolvePublicationMembers returns the distinct tables and schemas of a list of PublicationObjSpec nodes.
func (c *change) resolvePublicationMembers(nodes []*ast.Node) (objects []catalog.Object, err error) {
	for _, node := range nodes {
		var object catalog.Object
		switch member := node.GetPublicationObjSpec(); {
		case member.Pubtable == nil:
			object, err = c.schema.ResolveSchema(c.path, member.Name)
		case member.Pubtable.WhereClause != nil || len(member.Pubtable.Columns) > 0:
			err = sqlerr.NewUnsupported("a row filter or a column list in a publication")
		default:
			object, err = c.resolveRelation(member.Pubtable.Relation)
		}
		if err != nil {
			return nil, err
		} else if !slices.Contains(objects, object) {
			objects = append(objects, object)
		}
	}
	return objects, nil
}

func (c *change) addPublicationMembers(publication *catalog.Publication, nodes []*ast.Node) error {
	objects, err := c.resolvePublicationMembers(nodes)
	for _, object := range objects {
		header := object.GetHeader()
		if err := c.checkPublishable(object); err != nil {
			return err
		} else if publication.HasMember(header.OID) {
			return sqlerr.New(sqlerr.DuplicateObject, `%s "%s" is already member of publication "%s"`, object.GetKind(), header.Name, publication.Name)
		}
		publication.Members = append(publication.Members, catalog.PublicationMember{OID: c.allocateOIDs(1), Object: header.OID})
	}
	return err
}

func (c *change) checkPublishable(object catalog.Object) error {
	switch object := object.(type) {
	case *catalog.Schema:
		if !c.access.IsSuperuser() {
			return newDenial("must be superuser to add a schema to a publication")
		} else if object.Session == nil && !isSystemSchema(object.OID) {
			return nil
		}
	case *catalog.Table:
		if c.schema.IsPublishable(object) {
			return c.access.CheckOwner(object)
		}
	}
	return sqlerr.New(sqlerr.InvalidParameterValue, `cannot add %s "%s" to publication`, object.GetKind(), object.GetHeader().Name).
		WithDetail("A publication has only tables that are neither temporary nor unlogged, and their schemas.")
}

func (c *change) dropPublicationMembers(publication *catalog.Publication, nodes []*ast.Node) error {
	objects, err := c.resolvePublicationMembers(nodes)
	for _, object := range objects {
		header := object.GetHeader()
		if !publication.HasMember(header.OID) {
			return sqlerr.New(sqlerr.UndefinedObject, `%s "%s" is not part of the publication`, object.GetKind(), header.Name)
		}
		publication.Members = slices.DeleteFunc(publication.Members, func(member catalog.PublicationMember) bool { return member.Object == header.OID })
	}
	return err
}

func setPublicationOptions(publication *catalog.Publication, nodes []*ast.Node) error {
	options, err := mapOptions(nodes)
	for _, name := range slices.Sorted(maps.Keys(options)) {
		switch value := getOptionText(options[name]); name {
		case "publish":
			publication.Operations, err = parseOperations(value)
		case "publish_via_partition_root":
			var isOn types.Value
			isOn, err = types.Bool.ParseText(value, nil)
			publication.UsesPartitionRoot = err == nil && isOn.Bool()
		case "publish_generated_columns":
			if !strings.EqualFold(value, "none") {
				err = sqlerr.NewUnsupported("publish_generated_columns = %s", value)
			}
		default:
			err = sqlerr.New(sqlerr.SyntaxError, `unrecognized publication parameter: "%s"`, name)
		}
		if err != nil {
			return err
		}
	}
	return err
}

func parseOperations(list string) (operations catalog.Operations, err error) {
	for _, name := range strings.FieldsFunc(list, func(character rune) bool { return character == ',' || character == ' ' }) {
		index := slices.Index(catalog.OperationNames, strings.ToLower(name))
		if index < 0 {
			return 0, sqlerr.New(sqlerr.SyntaxError, `unrecognized value for publication option "publish": "%s"`, name)
		}
		operations |= 1 << index
	}
	return operations, nil
}

// setLogged refuses to remove a table from a publication that names it.
func (e *editor) setLogged(isLogged bool) error {
	if !isLogged && slices.ContainsFunc(catalog.List[*catalog.Publication](e.schema), func(p *catalog.Publication) bool { return p.HasMember(e.table.OID) }) {
		return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `cannot change table "%s" to unlogged because it is part of a publication`, e.table.Name)
	}
	if e.table.IsUnlogged != isLogged {
		return nil
	}
	e.table.IsUnlogged = !isLogged
	for _, foreignKey := range slices.Concat(e.table.ForeignKeys, e.schema.ListReferences(e.table.OID)) {
		if child, parent := e.getTable(foreignKey.Table.OID), e.getTable(foreignKey.Parent); parent.IsUnlogged && !child.IsUnlogged {
			return sqlerr.New(sqlerr.InvalidTableDefinition, `logged table "%s" cannot reference unlogged table "%s"`, child.Name, parent.Name)
		}
	}
	return nil
}

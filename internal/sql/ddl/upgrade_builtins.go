package ddl

import (
	"log/slog"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/pgcatalog"
)

// This file is the part of the review that keeps a definition of versions up to 4 from changing with the built-in objects.

// laterTypeNames lists the built-in types that version 4 added. Earlier text omits the schema public of a type with such a name.
var laterTypeNames = []string{"bit", "varbit", "xid", "xid8"}

// laterSystemColumns holds, for each system table that has gained columns, the catalog version that added each of them.
var laterSystemColumns = map[string]map[string]int{
	"spate_slow_statements": {"pid": 2, "causes": 4, "remote_node": 4},
	"spate_lock_waits":      {"waiter_pid": 2, "blocker_pid": 2},
}

// needsBuiltinReview reports whether reviewBuiltins may change object. It binds nothing.
func needsBuiltinReview(schema *catalog.Catalog, object catalog.Object) bool {
	return needsOldBinding(schema, object) || object.GetHeader().StoredVersion <= 4 && slices.ContainsFunc(catalog.ListDefinitions(object), func(definition catalog.Definition) bool {
		return len(listHiddenDependencies(schema, definition)) > 0 || namesChangedSystemTable(definition) || mayFormatInterval(definition)
	})
}

func (c *change) reviewBuiltins(object catalog.Object) error {
	version := object.GetHeader().StoredVersion
	if version > 4 {
		return nil
	}
	if needsOldBinding(c.schema, object) {
		object.(*catalog.Function).HasOldBinding = true
	}
	for _, definition := range catalog.ListDefinitions(object) {
		root, err := definition.ParseText()
		if err != nil {
			continue // Every use of the definition reports the error.
		}
		if c.qualifyHiddenNames(definition, root, version) {
			if definition.Text, err = definition.DeparseTree(root); err != nil {
				return err
			}
			slog.Warn("a built-in name had hidden an object of a definition; check the values that 0.5.0 has computed with it", "definition", c.describeDefinition(object, definition))
			definition.HasOutdatedEntries = definition.HasOutdatedEntries || definition.Part.Kind == "index"
		}
		if namesChangedSystemTable(definition) {
			c.hideLaterSystemColumns(object, definition)
		}
		if mayFormatInterval(definition) {
			_, bindings, err := bindText(c.host, c.schema, definition)
			definition.HasOutdatedEntries = definition.HasOutdatedEntries || err == nil && bindings.FormatsInterval
		}
	}
	return nil
}

// mayFormatInterval reports whether definition belongs to an index. Only binding it shows whether it converts an interval to text, which
// versions up to 4 did in the style of each writer.
func mayFormatInterval(definition catalog.Definition) bool { return definition.Part.Kind == "index" }

// listHiddenDependencies returns the objects of definition that a built-in type or table of a later version may hide.
func listHiddenDependencies(schema *catalog.Catalog, definition catalog.Definition) (objects []catalog.Object) {
	for _, oid := range definition.Dependencies {
		if object := schema.GetObject(oid); object != nil && slices.Contains(definition.GetSearchPath(), schema.GetSchemaName(object.GetHeader().Schema)) {
			if name := object.GetHeader().Name; slices.Contains(laterTypeNames, name) || pgcatalog.FindTable(nil, "", name) != nil {
				objects = append(objects, object)
			}
		}
	}
	return objects
}

// qualifyHiddenNames adds the schema to the names of listHiddenDependencies in root, and reports whether it has changed any. A version
// that knows the built-in object qualifies them all itself.
func (c *change) qualifyHiddenNames(definition catalog.Definition, root *ast.Node, version int) (isChanged bool) {
	for _, object := range listHiddenDependencies(c.schema, definition) {
		schema, name := c.schema.GetSchemaName(object.GetHeader().Schema), object.GetHeader().Name
		if pgcatalog.FindTable(nil, "", name) != nil && c.schema.FindRelation(nil, schema, name) == object {
			isQuery := slices.ContainsFunc(listNodes[*ast.CommonTableExpr](root), func(query *ast.CommonTableExpr) bool { return query.Ctename == name })
			relations := slices.DeleteFunc(listNodes[*ast.RangeVar](root), func(relation *ast.RangeVar) bool { return relation.Relname != name })
			if isQuery || slices.ContainsFunc(relations, func(relation *ast.RangeVar) bool { return relation.Schemaname == schema }) {
				continue
			}
			for _, clause := range listNodes[*ast.LockingClause](root) {
				relations = slices.DeleteFunc(relations, func(relation *ast.RangeVar) bool { return slices.Contains(listNodes[*ast.RangeVar](clause), relation) })
			}
			for _, relation := range relations {
				if relation.Schemaname == "" {
					relation.Schemaname, isChanged = schema, true
				}
			}
		}
		// Only a type name makes text depend on a domain. Any other object can be a dependency next to the built-in type.
		_, isDomain := object.(*catalog.Domain)
		typeNames := listNodes[*ast.TypeName](root)
		hasNames := func(names ...string) func(*ast.TypeName) bool {
			return func(typeName *ast.TypeName) bool { return slices.Equal(parser.GetNames(typeName.Names), names) }
		}
		if !slices.Contains(laterTypeNames, name) || catalog.GetDefinedType(object) == nil || version == 4 && !isDomain || slices.ContainsFunc(typeNames, hasNames(schema, name)) {
			continue
		}
		for _, typeName := range typeNames {
			if hasNames(name)(typeName) {
				typeName.Names, isChanged = newNameNodes(schema, name), true
			}
		}
	}
	return isChanged
}

func namesChangedSystemTable(definition catalog.Definition) bool {
	for name := range laterSystemColumns {
		if strings.Contains(definition.Text, name) {
			return true
		}
	}
	return false
}

// hideLaterSystemColumns gives definition the system tables of the version that created it. That is the last one to store object, or
// for a view the latest version up to that with which it has its number of columns.
func (c *change) hideLaterSystemColumns(object catalog.Object, definition catalog.Definition) {
	view, isView := object.(*catalog.View)
	for version := object.GetHeader().StoredVersion; version >= 1; version-- {
		root, err := definition.ParseText()
		if err != nil {
			return
		}
		projectSystemTables(c.schema, definition, root, version)
		projected := withSyntaxTree(definition, root)
		if _, bindings, err := bindText(c.host, c.schema, projected); err == nil && (!isView || len(bindings.Outputs) == len(view.Columns)) {
			definition.Text = projected.Text
			return
		}
	}
}

// projectSystemTables replaces each system table in root that has gained columns since version by a subquery without those.
func projectSystemTables(schema *catalog.Catalog, definition catalog.Definition, root *ast.Node, version int) {
	var nodes []*ast.Node
	_ = visitRelations(root, nil, func(node *ast.Node) error {
		nodes = append(nodes, node)
		return nil
	})
	for _, node := range nodes {
		name := node.GetRangeVar()
		system := pgcatalog.FindVisibleTable(schema, definition.GetSearchPath(), name.Schemaname, name.Relname)
		if system == nil {
			continue
		}
		var targets []*ast.Node
		for _, column := range system.Columns {
			if laterSystemColumns[system.Name][column.Name] <= version {
				targets = append(targets, oliphant.MakeResTargetNodeWithVal(newColumnNode(column.Name), 0))
			}
		}
		if alias := name.Alias; len(targets) < len(system.Columns) {
			if name.Alias = nil; alias == nil {
				alias = &ast.Alias{Aliasname: name.Relname}
			}
			node.Node = &ast.Node_RangeSubselect{RangeSubselect: &ast.RangeSubselect{Subquery: catalog.NewSelect(targets, &ast.Node{Node: node.Node}), Alias: alias}}
		}
	}
}

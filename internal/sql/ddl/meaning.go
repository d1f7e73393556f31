package ddl

import (
	"fmt"
	"slices"
	"strings"

	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// The rewrites of stored text cover the common cases. This file refuses every other schema change that would alter what a definition
// means, or break it. See journal/decisions/comparing-definitions.md.

// checkMeaningsKept compares each definition that the statement has not replaced with its meaning in before.
func (c *change) checkMeaningsKept(before *catalog.Catalog) error {
	objects := catalog.List[catalog.Object](c.schema)
	isChanged, newNames := findChangedInterfaces(before, objects)
	for _, user := range objects {
		definitions, oldUser := catalog.ListDefinitions(user), before.GetObject(user.GetHeader().OID)
		if len(definitions) == 0 || oldUser == nil || len(isChanged)+len(newNames) == 0 {
			continue
		}
		oldDefinitions := catalog.ListDefinitions(oldUser)
		for _, definition := range definitions {
			index := slices.IndexFunc(oldDefinitions, func(old catalog.Definition) bool { return old.Part == definition.Part })
			if index < 0 || c.definedTexts[definition.Text] || describeType(oldDefinitions[index].Type) != describeType(definition.Type) {
				continue
			}
			old := oldDefinitions[index]
			if !isChanged[user.GetHeader().OID] && old.Text == definition.Text && !mayUseObjects(old, isChanged, newNames) {
				continue
			}
			if err := c.checkMeaningKept(before, user, old, definition); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *change) checkMeaningKept(before *catalog.Catalog, user catalog.Object, old, current catalog.Definition) error {
	expected, err := c.host.DescribeMeaning(before, old)
	if isTemporaryFailure(err) {
		return err
	} else if err != nil {
		return nil //nolint:nilerr // Only an earlier version can have stored old, and the statement may repair it.
	}
	actual, err := c.host.DescribeMeaning(c.schema, current)
	detail := "A name, a star, a row or a constant in it would mean something else."
	switch {
	case isTemporaryFailure(err):
		return err
	case err != nil:
		detail = "It would fail: " + sqlerr.Convert(err).Message + "."
	case actual.Statements != expected.Statements:
	case actual.Result == expected.Result:
		return nil
	case actual.Result == "" || expected.Result == "":
		return nil // As in PostgreSQL, a routine that lists the columns of the table that it returns fails until it is replaced.
	case actual.UnconvertedResult == expected.UnconvertedResult && hasRetypedResult(old.Function, current.Function):
		return nil
	}
	return sqlerr.NewUnsupported("a schema change that alters the meaning of %s", c.describeDefinition(user, current)).
		WithDetail("%s", detail).WithHint("Drop it first, and create it again afterwards.")
}

// hasRetypedResult reports whether a routine, which may be nil, returns the same columns of a table, some of them with another type.
func hasRetypedResult(old, current *catalog.Function) bool {
	if old == nil {
		return false
	}
	oldFields, fields := old.Result.Type.Fields, current.Result.Type.Fields
	return slices.EqualFunc(oldFields, fields, func(a, b types.Field) bool { return a.OriginColumn == b.OriginColumn }) &&
		!slices.EqualFunc(oldFields, fields, func(a, b types.Field) bool { return describeType(a.Type) == describeType(b.Type) })
}

// describeDefinition returns the name of definition, which belongs to user, for an error message.
func (c *change) describeDefinition(user catalog.Object, definition catalog.Definition) string {
	description := c.describeObject(user)
	switch part := definition.Part; {
	case part.Kind == "body":
		return description
	case part.Kind == "index":
		return c.describeObject(c.schema.GetObject(part.OID))
	case part.Kind == "domain default":
		return "the default of " + description
	case part.Kind == "argument":
		return fmt.Sprintf("the default of argument %d of %s", part.Number, description)
	case part.OID == 0:
		return "the expression of " + c.describeColumn(user.(*catalog.Table), user.(*catalog.Table).GetColumn(row.ColumnID(part.Number)))
	}
	return definition.Part.Kind + " " + definition.Name + " on " + description
}

// findChangedInterfaces returns the objects whose users may bind differently than in before, and the names of the new routines and
// types, which may take over a call.
func findChangedInterfaces(before *catalog.Catalog, objects []catalog.Object) (isChanged map[types.OID]bool, newNames []string) {
	isChanged = map[types.OID]bool{}
	for _, object := range objects {
		header := object.GetHeader()
		old := before.GetObject(header.OID)
		if old != nil && old != object && describeInterface(old) != describeInterface(object) {
			isChanged[header.OID] = true
		}
		switch object.(type) {
		case *catalog.Function, *catalog.Domain, *catalog.Enum:
			if old == nil || old.GetHeader().Name != header.Name || old.GetHeader().Schema != header.Schema {
				newNames = append(newNames, header.Name)
			}
		}
	}
	// A change of a type reaches the users of each object that has a column, an argument or a result of that type.
	for count := 0; count != len(isChanged); {
		count = len(isChanged)
		for _, object := range objects {
			if slices.ContainsFunc(catalog.ListTyped(object), func(typed *catalog.Typed) bool {
				owner := before.GetTypeOwner(typed.Type)
				return owner != nil && isChanged[owner.GetHeader().OID]
			}) {
				isChanged[object.GetHeader().OID] = true
			}
		}
	}
	return isChanged, newNames
}

// describeInterface returns all parts of object that the binding of another definition can read.
func describeInterface(object catalog.Object) string {
	parts := []any{object.GetHeader().Name, object.GetHeader().Schema}
	var columns []*catalog.Column
	switch object := object.(type) {
	case *catalog.Table:
		columns = object.GetVisibleColumns()
	case *catalog.View:
		columns = object.Columns
	case *catalog.Composite:
		columns = object.Columns
	case *catalog.Enum:
		parts = append(parts, object.Members)
	case *catalog.Function:
		for _, argument := range object.Arguments {
			parts = append(parts, argument.Name, argument.Mode, argument.Default != nil, describeType(argument.Type))
		}
	}
	for _, column := range columns {
		parts = append(parts, column.ID, column.Name, describeType(column.Type))
	}
	return fmt.Sprintf("%#v", parts)
}

// describeType accepts nil. Its result does not depend on the name of t.
func describeType(t *types.Type) string {
	if t == nil {
		return ""
	}
	return fmt.Sprint(t.GetDeclaredOID(), t.Modifier, t.Collation)
}

// mayUseObjects reports whether definition can use an object for which isChanged holds, or calls one of newNames.
func mayUseObjects(definition catalog.Definition, isChanged map[types.OID]bool, newNames []string) bool {
	if slices.ContainsFunc(definition.Dependencies, func(oid types.OID) bool { return isChanged[oid] }) || !definition.HasExactDependencies && len(isChanged) > 0 {
		return true
	}
	if !slices.ContainsFunc(newNames, func(name string) bool { return strings.Contains(definition.Text, name) }) {
		return false
	}
	identifiers, _ := parser.ListIdentifiers(definition.Text)
	return slices.ContainsFunc(identifiers, func(identifier parser.Identifier) bool {
		return identifier.IsCall && slices.Contains(newNames, identifier.Name)
	})
}

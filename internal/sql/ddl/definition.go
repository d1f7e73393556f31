package ddl

import (
	"maps"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// A definition is stored as text, which is compiled again at each use. The compiler reports what each name in it means, and the
// names are written so that they keep that meaning. See journal/decisions/stored-definitions.md.

// defineText returns the stored form of root, which it modifies. definition gives the context. Without an Expression, names
// resolve with the role and the search path of the session. With one, they resolve as in stored text that has its dependencies.
func (c *change) defineText(definition catalog.Definition, root *ast.Node) (*catalog.Expression, *catalog.Bindings, error) {
	unqualifyProjectedColumns(root)
	bindings, err := c.host.BindDefinition(c.schema, definition, root)
	if err != nil {
		return nil, nil, err
	} else if bindings.HasCollationMismatch && definition.Expression == nil {
		return nil, nil, newCollationMismatchError()
	}
	stored := &catalog.Expression{BindingVersion: catalog.CurrentBindingVersion}
	if definition.Expression != nil {
		stored.BindingVersion = definition.BindingVersion
	} else if definition.Kind == catalog.BodyDefinition && definition.Function.HasOldBinding {
		stored.BindingVersion = 0
	}
	definition.Expression = stored
	if err := c.setText(definition, root, bindings); err != nil {
		return nil, nil, err
	}
	c.definedTexts[definition.Text] = true
	return definition.Expression, bindings, c.checkMeaning(definition, root, bindings)
}

// setText makes root the text of definition, with the current names of the objects that bindings reports.
func (c *change) setText(definition catalog.Definition, root *ast.Node, bindings *catalog.Bindings) (err error) {
	writer := nameWriter{root: root, bindings: bindings, target: c.schema, path: catalog.StoredSearchPath}
	if err := writer.rewriteNames(); err != nil {
		return err
	}
	definition.Dependencies, definition.HasExactDependencies, definition.SearchPath = listDependencies(c.schema, bindings), true, nil
	definition.Text, err = definition.DeparseTree(root)
	return err
}

// bindText returns the syntax tree of a stored definition, and its meaning in schema.
func bindText(host Host, schema *catalog.Catalog, definition catalog.Definition) (*ast.Node, *catalog.Bindings, error) {
	root, err := definition.ParseText()
	if err != nil {
		return nil, nil, err
	}
	bindings, err := host.BindDefinition(schema, definition, root)
	return root, bindings, err
}

// listDependencies returns the ascending OIDs of the objects that bindings reports.
func listDependencies(schema *catalog.Catalog, bindings *catalog.Bindings) (oids []types.OID) {
	objects := slices.Collect(maps.Values(bindings.Relations))
	for _, function := range bindings.Calls {
		objects = append(objects, function)
	}
	for _, t := range bindings.Types {
		objects = append(objects, schema.GetTypeOwner(t))
	}
	for _, literal := range bindings.Literals {
		objects = append(objects, listNamedObjects(schema, literal)...)
	}
	for _, key := range bindings.ListIndexes() {
		objects = append(objects, key)
	}
	for _, object := range objects {
		if object != nil {
			oids = append(oids, object.GetHeader().OID)
		}
	}
	slices.Sort(oids)
	return slices.Compact(oids)
}

// dependsOn reports whether definition uses target.
func (c *change) dependsOn(definition catalog.Definition, target catalog.Object) bool {
	header := target.GetHeader()
	isListed := slices.Contains(definition.Dependencies, header.OID)
	if definition.HasExactDependencies {
		return isListed
	}
	index, isIndex := target.(*catalog.Index)
	if isListed || strings.Contains(strings.ToLower(definition.Text), strings.ToLower(header.Name)) || isIndex && slices.Contains(definition.Dependencies, index.Table.OID) {
		if _, bindings, err := bindText(c.host, c.schema, definition); err == nil {
			return slices.Contains(listDependencies(c.schema, bindings), header.OID)
		}
	}
	return isListed
}

// listExpressionsUsing returns the expressions of user that depend on target.
func (c *change) listExpressionsUsing(user, target catalog.Object) (expressions []*catalog.Expression) {
	for _, definition := range catalog.ListDefinitions(user) {
		if c.dependsOn(definition, target) {
			expressions = append(expressions, definition.Expression)
		}
	}
	return expressions
}

// boundDefinition is the entry at index in catalog.ListDefinitions of user, as it was compiled before a rename.
type boundDefinition struct {
	user     catalog.Object
	index    int
	root     *ast.Node
	bindings *catalog.Bindings
}

// renameInDefinitions runs rename, which changes the names of objects or of enum labels, and keeps the meaning of the
// definitions that isAffected selects.
func (c *change) renameInDefinitions(isAffected func(catalog.Definition) bool, rename func() error) error {
	var affected []boundDefinition
	for _, user := range catalog.List[catalog.Object](c.schema) {
		for index, definition := range catalog.ListDefinitions(user) {
			if !isAffected(definition) {
				continue
			}
			// Formats up to 3 can hold a definition that does not compile, and that this rename may repair.
			if root, bindings, err := bindText(c.host, c.schema, definition); err == nil {
				affected = append(affected, boundDefinition{user, index, root, bindings})
			} else if definition.HasExactDependencies {
				return sqlerr.Convert(err).WithContext("definition of %s", c.describeObject(user))
			}
		}
	}
	if err := rename(); err != nil {
		return err
	}
	for _, bound := range affected {
		if err := updateObject(c, bound.user.GetHeader().OID, func(user catalog.Object) error {
			return c.setText(catalog.ListDefinitions(user)[bound.index], bound.root, bound.bindings)
		}); err != nil {
			return err
		}
	}
	for _, bound := range affected {
		definition := catalog.ListDefinitions(c.schema.GetObject(bound.user.GetHeader().OID))[bound.index]
		if err := c.checkMeaning(definition, bound.root, bound.bindings); err != nil {
			return sqlerr.Convert(err).WithContext("definition of %s", c.describeObject(bound.user))
		}
	}
	return nil
}

// checkMeaning fails unless root, the syntax tree of a stored definition, resolves as expected.
func (c *change) checkMeaning(definition catalog.Definition, root *ast.Node, expected *catalog.Bindings) error {
	actual, err := c.host.BindDefinition(c.schema, definition, root)
	switch {
	case err != nil:
		return sqlerr.NewUnsupported("storing this definition").WithDetail("%v", err)
	case !maps.EqualFunc(expected.Calls, actual.Calls, func(a, b *catalog.Function) bool { return a.OID == b.OID }),
		!slices.Equal(listDependencies(c.schema, actual), definition.Dependencies):
		return sqlerr.NewUnsupported("storing this definition").WithDetail("A name in it would resolve to another object.")
	}
	return nil
}

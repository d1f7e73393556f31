package ddl

import (
	"maps"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
)

// No projection covers the target of a data change, or the result of a function. So a body can still compile after a change of
// columns, with a name that resolves to another column, a whole row or an argument. This file refuses such a change.

// bodyResolutions is the meaning of the column names of a body.
type bodyResolutions struct {
	// references is indexed by the order of the references in the syntax tree. It omits those to output columns.
	references map[int]catalog.Resolution
	// mergedNames holds the columns that each join merges.
	mergedNames [][]string
}

func newBodyResolutions(root *ast.Node, bindings *catalog.Bindings) bodyResolutions {
	result := bodyResolutions{references: map[int]catalog.Resolution{}}
	for index, reference := range listNodes[*ast.ColumnRef](root) {
		if resolution, isBound := bindings.References[reference]; isBound {
			result.references[index] = resolution
		}
	}
	for _, join := range listNodes[*ast.JoinExpr](root) {
		result.mergedNames = append(result.mergedNames, bindings.Joins[join].Merged)
	}
	return result
}

// recordResolutions sets what checkResolutions expects of the query, if it is a body that compiles. The relation's column oldName,
// which is empty for a new column, is about to be called newName. The caller must not add or remove a reference afterwards.
func (q *storedQuery) recordResolutions(oldName, newName string) {
	if q.definition.Function == nil {
		return
	}
	bindings, err := q.host.BindDefinition(q.schema, q.definition, q.root)
	if err != nil {
		return
	}
	expected := newBodyResolutions(q.root, bindings)
	for index, resolution := range expected.references {
		if resolution.Origin == (catalog.ColumnUse{Table: q.relation.GetHeader().OID, Name: oldName}) {
			resolution.Origin.Name = newName
			expected.references[index] = resolution
		}
	}
	q.expectedResolutions[q.definition.Function.OID] = expected
}

// checkResolutions compares the bodies with the results of recordResolutions, which it discards. It ignores a body that does not
// compile: see checkAdaptedBodies.
func (c *change) checkResolutions() error {
	defer clear(c.expectedResolutions)
	for _, oid := range slices.Sorted(maps.Keys(c.expectedResolutions)) {
		function, exists := c.schema.GetObject(oid).(*catalog.Function)
		if !exists {
			continue
		}
		root, bindings, err := bindText(c.host, c.schema, function.GetStandardBody())
		if err != nil {
			continue
		}
		expected, actual := c.expectedResolutions[oid], newBodyResolutions(root, bindings)
		if !maps.Equal(expected.references, actual.references) || !slices.EqualFunc(expected.mergedNames, actual.mergedNames, slices.Equal) {
			return c.newInvalidatedBodyError(function, "A column reference or a join condition in it would resolve differently.")
		}
	}
	return nil
}

package catalog

import (
	"strings"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/parser"
	"spate/internal/sql/types"
)

// DefinitionKind selects the grammar of stored text, and the columns that it can read.
type DefinitionKind uint8

// Kinds of definition.
const (
	// ScalarDefinition is an expression over a row of Table, or over no row if Table is nil.
	ScalarDefinition DefinitionKind = iota
	// ConditionDefinition is the WHEN clause of a trigger, over the rows new and old of Table.
	ConditionDefinition
	// QueryDefinition is the query of a view.
	QueryDefinition
	// BodyDefinition is the RETURN or BEGIN ATOMIC body of Function.
	BodyDefinition
)

// Definition is an Expression together with the context in which it is compiled.
type Definition struct {
	*Expression
	Kind     DefinitionKind
	Table    *Table
	Function *Function
	// Type, if not nil, is the type to which an expression is assigned.
	Type *types.Type
}

// ListDefinitions returns every Expression of object. Those of an index belong to its table.
func ListDefinitions(object Object) (definitions []Definition) {
	add := func(definition Definition) {
		if definition.Expression != nil {
			definitions = append(definitions, definition)
		}
	}
	switch object := object.(type) {
	case *Table:
		for _, column := range object.Columns {
			add(Definition{Expression: column.Default, Type: column.Type})
			add(Definition{Expression: column.Generated, Table: object, Type: column.Type})
		}
		for _, check := range object.Checks {
			add(Definition{Expression: &check.Expression, Table: object, Type: types.Bool})
		}
		for _, index := range object.Indexes {
			for _, key := range index.Keys {
				add(Definition{Expression: key.Expression, Table: object})
			}
			add(Definition{Expression: index.Predicate, Table: object, Type: types.Bool})
		}
		for _, trigger := range object.Triggers {
			add(trigger.GetCondition(object))
		}
	case *Domain:
		add(Definition{Expression: object.Default, Type: object.Base.Type})
		for _, check := range object.Checks {
			add(Definition{Expression: &check.Expression, Table: object.GetValueTable(), Type: types.Bool})
		}
	case *View:
		add(object.GetQuery())
	case *Function:
		for _, argument := range object.Arguments {
			add(Definition{Expression: argument.Default, Type: argument.Type})
		}
		add(object.GetStandardBody())
	}
	return definitions
}

// GetCondition returns the definition of t.Condition. owner is the table of t.
func (t *RowTrigger) GetCondition(owner *Table) Definition {
	return Definition{Expression: t.Condition, Kind: ConditionDefinition, Table: owner, Type: types.Bool}
}

// GetQuery returns the definition of v.Query.
func (v *View) GetQuery() Definition { return Definition{Expression: &v.Query, Kind: QueryDefinition} }

// GetStandardBody returns the definition of f.StandardBody.
func (f *Function) GetStandardBody() Definition {
	return Definition{Expression: f.StandardBody, Kind: BodyDefinition, Function: f}
}

// ParseText returns the syntax tree of d. That of a body is a list of statements.
func (d Definition) ParseText() (*ast.Node, error) {
	switch d.Kind {
	case QueryDefinition:
		return parser.ParseOne(d.Text)
	case BodyDefinition:
		statements, err := parser.Parse(d.Text)
		nodes := make([]*ast.Node, len(statements))
		for index, statement := range statements {
			nodes[index] = statement.Node
		}
		return oliphant.MakeListNode(nodes), err
	}
	return parser.ParseExpression(d.Text)
}

// DeparseTree reverses ParseText.
func (d Definition) DeparseTree(root *ast.Node) (string, error) {
	switch d.Kind {
	case QueryDefinition:
		return DeparseStatement(root)
	case BodyDefinition:
		var body strings.Builder
		for _, statement := range root.GetList().GetItems() {
			text, err := DeparseStatement(statement)
			if err != nil {
				return "", err
			}
			body.WriteString(text + ";\n")
		}
		return body.String(), nil
	}
	return DeparseExpression(root)
}

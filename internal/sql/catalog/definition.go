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
	// Part is set by ListDefinitions, and so is Name for a constraint or a trigger.
	Part DefinitionPart
	Name string
}

// DefinitionPart identifies a definition among those of its object, in every catalog version.
type DefinitionPart struct {
	Kind string
	// OID is that of a constraint, an index or a trigger.
	OID types.OID
	// Number is the ID of a column, or counts the arguments of a routine or the keys of an index from 1.
	Number int
}

// Meaning holds digests that are equal in two catalog versions if a definition means the same in both.
type Meaning struct {
	Statements string
	// Result covers the columns that a view or a body returns. It is empty if they do not match the result type of the routine.
	// UnconvertedResult covers them before their conversion to that type.
	Result, UnconvertedResult string
}

// ListDefinitions returns every Expression of object. Those of an index belong to its table.
func ListDefinitions(object Object) (definitions []Definition) {
	add := func(definition Definition, part DefinitionPart) {
		if definition.Part = part; definition.Expression != nil {
			definitions = append(definitions, definition)
		}
	}
	addChecks := func(checks []*Check, owner *Table) {
		for _, check := range checks {
			add(Definition{Expression: &check.Expression, Table: owner, Type: types.Bool, Name: check.Name}, DefinitionPart{Kind: "constraint", OID: check.OID})
		}
	}
	switch object := object.(type) {
	case *Table:
		for _, column := range object.Columns {
			add(Definition{Expression: column.Default, Type: column.Type}, DefinitionPart{Kind: "default", Number: int(column.ID)})
			add(Definition{Expression: column.Generated, Table: object, Type: column.Type}, DefinitionPart{Kind: "generated", Number: int(column.ID)})
		}
		addChecks(object.Checks, object)
		for _, index := range object.Indexes {
			for position, key := range index.Keys {
				add(Definition{Expression: key.Expression, Table: object}, DefinitionPart{Kind: "index", OID: index.OID, Number: position + 1})
			}
			add(Definition{Expression: index.Predicate, Table: object, Type: types.Bool}, DefinitionPart{Kind: "index", OID: index.OID})
		}
		for _, trigger := range object.Triggers {
			condition := trigger.GetCondition(object)
			condition.Name = trigger.Name
			add(condition, DefinitionPart{Kind: "trigger", OID: trigger.OID})
		}
	case *Domain:
		add(Definition{Expression: object.Default, Type: object.Base.Type}, DefinitionPart{Kind: "domain default"})
		addChecks(object.Checks, object.GetValueTable())
	case *View:
		add(object.GetQuery(), DefinitionPart{Kind: "body"})
	case *Function:
		for position, argument := range object.Arguments {
			add(Definition{Expression: argument.Default, Type: argument.Type}, DefinitionPart{Kind: "argument", Number: position + 1})
		}
		add(object.GetStandardBody(), DefinitionPart{Kind: "body"})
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

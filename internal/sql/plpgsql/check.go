package plpgsql

import (
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// CompileEmbedded compiles the SQL in the body, except the texts of EXECUTE, and returns the errors.
func (r *Routine) CompileEmbedded(host Host) (failures []error) {
	stack := host.GetCallStack()
	f := stack.pushFrame(r, host)
	defer stack.popFrame()
	for _, embedded := range r.embedded {
		var err error
		if scope := (untypedFieldScope{&variableScope{frame: f, names: embedded.names}}); embedded.isStatement {
			_, err = host.CompileStatement(embedded.text, scope, embedded.usage)
		} else {
			_, err = host.CompileExpression(embedded.text, scope)
		}
		if err != nil {
			failures = append(failures, err)
		}
	}
	return failures
}

// ParseEmbedded returns the syntax of what CompileEmbedded compiles. An expression becomes a SELECT.
func (r *Routine) ParseEmbedded() (nodes []*ast.Node, err error) {
	for _, embedded := range r.embedded {
		text := embedded.text
		if !embedded.isStatement {
			text = "SELECT " + text
		}
		node, err := parser.ParseOne(text)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, node)
	}
	return nodes, nil
}

// untypedFieldScope treats a field of an unassigned record like a quoted literal.
type untypedFieldScope struct{ *variableScope }

func (s untypedFieldScope) ResolveName(names []string) (Parameter, bool, error) {
	parameter, found, err := s.variableScope.ResolveName(names)
	if sqlerr.GetCode(err) == sqlerr.ObjectNotInPrerequisiteState {
		return Parameter{Type: types.Unknown}, true, nil
	}
	return parameter, found, err
}

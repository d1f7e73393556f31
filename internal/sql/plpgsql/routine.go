package plpgsql

import (
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// Routine is a compiled body. It is safe for concurrent use.
type Routine struct{}

// TypeResolver is the part of Host that Compile needs.
type TypeResolver interface {
	ResolveType(text string) (*types.Type, error)
}

// Compile parses a body and resolves its declarations. CREATE FUNCTION calls it to validate the body.
// Cache the result per catalog version.
func Compile(definition Definition, resolver TypeResolver) (*Routine, error) {
	return nil, sqlerr.NewUnsupported("PL/pgSQL")
}

// Call runs a routine that does not return a set. arguments holds the In and InOut arguments, already
// cast to their declared types. Several output arguments, or a composite result, give a record value.
func (r *Routine) Call(host Host, arguments []types.Value) (types.Value, error) {
	return types.Null, sqlerr.NewUnsupported("PL/pgSQL")
}

// CallSet runs any routine and passes its rows to emit, after the routine has finished. A row has one
// value per output argument or per field of a composite result, otherwise one value.
func (r *Routine) CallSet(host Host, arguments []types.Value, emit func(row []types.Value) error) error {
	return sqlerr.NewUnsupported("PL/pgSQL")
}

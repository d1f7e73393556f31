package builtin

import "spate/internal/sql/types"

// The declarations in this file are the final API; their implementations are being written.

// ResolveFunction chooses among the built-in functions and aggregates called name and the additional
// candidates (user-defined or catalog functions), and returns a copy with concrete types. Pass
// types.Unknown for a quoted literal, NULL or an untyped parameter. Errors are 42883 and 42725.
func ResolveFunction(name string, arguments []*types.Type, candidates ...*Function) (*Function, error) {
	return nil, nil
}

// ResolveOperator is ResolveFunction for an operator. left is nil for a prefix operator.
// LIKE is ~~, ILIKE is ~~*, and their negations start with !.
func ResolveOperator(name string, left, right *types.Type) (*Function, error) { return nil, nil }

// IsAggregate reports whether name is a built-in aggregate.
func IsAggregate(name string) bool { return false }

// IsSetReturning reports whether name is a built-in set-returning function.
func IsSetReturning(name string) bool { return false }

// ListFunctions returns the unresolved overloads of all built-in functions, ordered by name.
func ListFunctions() []*Function { return nil }

// CanCast reports whether context allows a cast from source to target.
func CanCast(source, target *types.Type, context CastContext) bool { return false }

// ResolveCast returns the conversion from source to target, the modifier of target included. A value of
// types.Unknown is its text, which the cast parses. The error is 42846.
func ResolveCast(source, target *types.Type, context CastContext) (Cast, error) { return Cast{}, nil }

// ResolveCommonType returns the type of a CASE, UNION, VALUES, COALESCE, ARRAY or IN list with the given
// inputs. construct names it in the error. All-unknown inputs give text.
func ResolveCommonType(construct string, inputs []*types.Type) (*types.Type, error) { return nil, nil }

// Package builtin holds the built-in functions, operators, casts and aggregates, and PostgreSQL's rules
// for choosing among overloads.
//
// A planner resolves a call once (ResolveFunction, ResolveOperator), casts each argument to the type in
// Function.Arguments (ResolveCast), and keeps the plain Go function that results.
package builtin

import (
	"context"
	"time"

	"spate/internal/sql/types"
)

// Session is the state that functions can reach. Immutable functions accept nil. An implementation
// should also be a types.ObjectResolver, which turns the name in nextval('name') into an OID.
type Session interface {
	types.Environment
	// GetContext returns the context of the running statement.
	GetContext() context.Context
	// Yield lets other statements run. It fails if the statement is canceled, or runs on inconsistent reads.
	Yield() error
	// GetStatementTime returns the start of the client's current statement.
	GetStatementTime() time.Time
	// GetSetting returns the value that SHOW prints. Besides the usual settings, functions read
	// server_version (version) and search_path.
	GetSetting(name string) (value string, found bool)
	// SetSetting is SET, or SET LOCAL if isLocal.
	SetSetting(name, value string, isLocal bool) error
	// GetDatabaseName returns the database that the client connected to.
	GetDatabaseName() string

	// AdvanceSequence is nextval.
	AdvanceSequence(sequence types.OID) (int64, error)
	// GetSequenceValue is currval, or lastval if sequence is 0.
	GetSequenceValue(sequence types.OID) (int64, error)
	// SetSequenceValue is setval.
	SetSequenceValue(sequence types.OID, value int64, isCalled bool) error
}

// Volatility says when two calls with equal arguments have equal results.
type Volatility uint8

// Volatilities, from the strongest promise to none.
const (
	Immutable Volatility = iota
	Stable               // within one statement
	Volatile
)

// Forms of an implementation. None retains or modifies the arguments slice.
type (
	// Unary is a function of one argument.
	Unary = func(session Session, argument types.Value) (types.Value, error)
	// Binary is a function of two arguments.
	Binary = func(session Session, left, right types.Value) (types.Value, error)
	// Nary is a function of any number of arguments.
	Nary = func(session Session, arguments []types.Value) (types.Value, error)
	// SetFunction calls emit for each result row and stops at its first error. A row has one value per
	// entry of Function.Columns, or one value if there are none, and is valid only during emit. It is empty for a NULL
	// of a composite type.
	SetFunction = func(session Session, arguments []types.Value, emit func(row []types.Value) error) error
)

// Aggregator accumulates one group.
type Aggregator interface {
	// Add accumulates one row. If the function is Strict, the caller skips rows with a NULL argument.
	Add(session Session, arguments []types.Value) error
	// GetResult returns the aggregate of the rows so far. Add may follow, as in a window frame.
	GetResult() (types.Value, error)
}

// Function is one overload of a function, operator or aggregate. In a resolved Function, Arguments has
// one concrete type per argument of the call, and exactly one of Call, CallSet and NewAggregator is set
// (for built-in functions).
type Function struct {
	Name      string
	Arguments []*types.Type
	// Variadic makes the last entry of Arguments the type of one or more trailing arguments.
	Variadic bool
	// DefaultCount is the number of trailing arguments that a call may omit. The caller supplies them.
	DefaultCount int
	// Result is the type of the value, or of each row of a set. It is a record type if Columns is set.
	Result *types.Type
	// Columns names the output parameters of a set function, if it has any.
	Columns []types.Field
	// Strict means that the caller must not call the function with a NULL argument: the result is NULL,
	// or the empty set.
	Strict     bool
	Volatility Volatility
	// WasImmutable is that of the casts that the function applies.
	WasImmutable bool
	// IsRandom marks a Volatile function that has no side effects, and whose result does not depend on the time of the call.
	IsRandom bool

	// Call evaluates a scalar function. Call1 or Call2 is also set where it avoids the arguments slice.
	Call  Nary
	Call1 Unary
	Call2 Binary
	// CallSet evaluates a set-returning function.
	CallSet SetFunction
	// NewAggregator starts a group of an aggregate. count(*) is count with no arguments.
	NewAggregator func() Aggregator

	// Accepted is nonzero if this is a comparison operator whose result follows from
	// types.Compare(left, right), and hence from the order of types.AppendKey.
	Accepted Ordering
	// Definition is free for the owner of a candidate passed to ResolveFunction.
	Definition any
	// HidesBuiltin is set for a user-defined function whose schema precedes pg_catalog in the search path.
	HidesBuiltin bool

	// IgnoresDomains makes a candidate match as if it took the base types of its arguments, as releases up to 0.5.0 did.
	IgnoresDomains bool
	// bind is set if the implementation depends on the concrete types.
	bind               binder
	isSet, isAggregate bool
	// needsOrder is set if the first argument must be of a type that has equality and order.
	needsOrder bool
}

// Ordering is a set of comparison results. The bits equal those of row.Ordering.
type Ordering uint8

// Comparison results. For example, Less|Equal is <= and Less|Greater is <>.
const (
	Less Ordering = 1 << iota
	Equal
	Greater
)

// Accepts reports whether the result of types.Compare is in o.
func (o Ordering) Accepts(comparison int) bool { return o&(Less<<(1+comparison)) != 0 }

// CastContext says which casts are allowed. Each context allows those of the preceding ones.
type CastContext uint8

// Cast contexts.
const (
	Implicit CastContext = iota
	Assignment
	// Procedural is PL/pgSQL assignment: Assignment, or else conversion through text.
	Procedural
	Explicit
)

// Cast converts values between two types.
type Cast struct {
	// Convert must not be called with NULL. It is nil if the value needs no change.
	Convert    Unary
	Volatility Volatility
	// WasImmutable marks a Stable conversion through text that releases up to 0.5.0 accepted in indexes and generated columns. It
	// depends on nothing but IntervalStyle.
	WasImmutable bool
}

// Apply converts value, which may be NULL.
func (c Cast) Apply(session Session, value types.Value) (types.Value, error) {
	if c.Convert == nil || value.IsNull() {
		return value, nil
	}
	return c.Convert(session, value)
}

// DomainChecker is a Session that knows the constraints of domains.
type DomainChecker interface {
	CheckDomain(t *types.Type, value types.Value) error
}

// CheckDomainFields is CheckDomain for the fields of the rows in a value that has been converted to t.
func CheckDomainFields(session Session, t *types.Type, value types.Value) error {
	if !t.HasDomainField() {
		return nil
	}
	for index, part := range value.Elements() {
		partType := t.Element
		if partType == nil {
			partType = t.Fields[index].Type
		}
		if err := CheckDomain(session, partType, part); err != nil {
			return err
		}
		if err := CheckDomainFields(session, partType, part); err != nil {
			return err
		}
	}
	return nil
}

// CheckDomain fails if t has a domain whose constraints value, which may be NULL, violates.
func CheckDomain(session Session, t *types.Type, value types.Value) error {
	if !t.HasDomain() {
		return nil
	}
	return session.(DomainChecker).CheckDomain(t, value)
}

// Package sqlerr defines the errors that SQL clients see.
package sqlerr

import (
	"context"
	"errors"
	"fmt"

	"spate/internal/base/quota"
	"spate/internal/kv"
)

// Error is a PostgreSQL error or notice. The With methods modify and return the receiver.
type Error struct {
	// Severity is empty for ERROR; otherwise FATAL, WARNING, NOTICE, INFO, LOG or DEBUG.
	Severity string
	Code     Code
	Message  string
	Detail   string
	Hint     string
	// Position is the 1-based character index in the statement, or 0.
	Position int
	// Context is the call stack, one line per frame, innermost first.
	Context    string
	Schema     string
	Table      string
	Column     string
	DataType   string
	Constraint string
	Routine    string

	cause error
}

// RaiseRoutine is the Routine of exactly the errors of RAISE, whose codes say nothing about the state of the server.
const RaiseRoutine = "exec_stmt_raise"

// NameLimitRoutine is the Routine of the errors of bind.NameLimits. No handler catches them, since it would change a stored result.
const NameLimitRoutine = "check_name_limits"

// New returns an error with a formatted message.
func New(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewWarning is New for a notice of severity WARNING.
func NewWarning(code Code, format string, arguments ...any) *Error {
	warning := New(code, format, arguments...)
	warning.Severity = "WARNING"
	return warning
}

// NewUnsupported returns the 0A000 error "<construct> is not supported".
func NewUnsupported(format string, arguments ...any) *Error {
	return New(FeatureNotSupported, format+" is not supported", arguments...)
}

func (e *Error) Error() string { return fmt.Sprintf("%s (SQLSTATE %s)", e.Message, e.Code) }

// Unwrap returns the error that Convert converted, if any.
func (e *Error) Unwrap() error { return e.cause }

// WithDetail sets Detail.
func (e *Error) WithDetail(format string, arguments ...any) *Error {
	e.Detail = fmt.Sprintf(format, arguments...)
	return e
}

// WithHint sets Hint.
func (e *Error) WithHint(format string, arguments ...any) *Error {
	e.Hint = fmt.Sprintf(format, arguments...)
	return e
}

// WithPosition sets Position unless it is already set.
func (e *Error) WithPosition(position int) *Error {
	if e.Position == 0 {
		e.Position = position
	}
	return e
}

// WithContext appends an outer frame to Context.
func (e *Error) WithContext(format string, arguments ...any) *Error {
	if e.Context != "" {
		e.Context += "\n"
	}
	e.Context += fmt.Sprintf(format, arguments...)
	return e
}

// Convert returns the client's view of err, or nil for nil. The result is a copy that the caller may
// modify, and errors.As still finds a converted kv error through it.
func Convert(err error) *Error {
	if err == nil {
		return nil
	}
	if existing, ok := errors.AsType[*Error](err); ok {
		duplicate := *existing
		return &duplicate
	}
	converted := classifyError(err)
	converted.cause = err
	return converted
}

func classifyError(err error) *Error {
	if retry, ok := errors.AsType[*kv.RetryError](err); ok && retry.Reason == kv.FullStore {
		err = kv.ErrStoreFull
	} else if ok {
		return newRetryError(retry.Error())
	}
	if redirect, ok := errors.AsType[*kv.RedirectError](err); ok {
		return newRetryError(kv.Move.String() + ": " + redirect.Error())
	}
	if limit, ok := errors.AsType[*kv.LimitError](err); ok {
		return New(ProgramLimitExceeded, "%s", limit)
	}
	if _, ok := errors.AsType[*kv.KeyExistsError](err); ok {
		return New(UniqueViolation, "duplicate key value violates unique constraint")
	}
	switch {
	case errors.Is(err, kv.ErrInDoubt):
		return New(StatementCompletionUnknown, "%s", kv.ErrInDoubt).
			WithHint("Check whether the transaction committed before running it again.")
	case errors.Is(err, kv.ErrUnknownSnapshot):
		return New(UndefinedObject, "%s", err)
	case errors.Is(err, kv.ErrStoreFull):
		return New(DiskFull, "%s", kv.ErrStoreFull)
	case errors.Is(err, kv.ErrLockUnavailable):
		return New(LockNotAvailable, "could not obtain lock on row")
	case errors.Is(err, quota.ErrExhausted):
		return New(OutOfMemory, "out of memory").WithDetail("Other statements hold the memory that statements share, and make no progress.")
	case errors.Is(err, context.Canceled):
		return New(QueryCanceled, "canceling statement due to user request")
	case errors.Is(err, context.DeadlineExceeded):
		return New(QueryCanceled, "canceling statement due to statement timeout")
	}
	return New(InternalError, "%s", err)
}

func newRetryError(detail string) *Error {
	return New(SerializationFailure, "could not serialize access").
		WithDetail("%s", detail).WithHint("The transaction might succeed if retried.")
}

// IsCausedByValues reports whether err stems from the values of an expression or from RAISE, and not from the transaction
// layer, a limit or a cancellation. The transaction is then intact, so the statement may go on to find an earlier error.
func IsCausedByValues(err error) bool {
	switch GetCode(err)[:2] {
	case SerializationFailure[:2], OutOfMemory[:2], ProgramLimitExceeded[:2], LockNotAvailable[:2], QueryCanceled[:2], InternalError[:2]:
		return false
	}
	return true
}

// GetCode returns the SQLSTATE of err, or "" for nil.
func GetCode(err error) Code {
	if err == nil {
		return ""
	}
	return Convert(err).Code
}

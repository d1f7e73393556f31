package sqlerr

import (
	"log/slog"
	"runtime/debug"
)

// RecoverPanic must be deferred. It turns a bug in the engine into an error of one statement, so that the node keeps serving.
// Formatting has no error result, and reports its limit by panicking with an *Error.
func RecoverPanic(err *error) {
	switch recovered := recover().(type) {
	case nil:
	case *Error:
		*err = recovered
	default:
		slog.Error("SQL statement panicked", "panic", recovered, "stack", string(debug.Stack()))
		*err = New(InternalError, "internal error: %v", recovered)
	}
}

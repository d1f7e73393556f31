package pgclient

import (
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"spate/internal/check"
)

// SQLSTATEs that the benchmarks handle.
const (
	SerializationFailure = "40001"
	CompletionUnknown    = "40003"
	DeadlockDetected     = "40P01"
	UniqueViolation      = "23505"
	UndefinedTable       = "42P01"
	DuplicateTable       = "42P07"
	DuplicateFunction    = "42723"
)

var (
	// ErrMalformedRow means that a result column does not have the expected type.
	ErrMalformedRow = errors.New("a result column does not have the expected type")
	// ErrRetry makes a transaction body roll back and run again.
	ErrRetry = errors.New("the application asked for a retry")
)

// notCommittedError wraps an error that occurred before COMMIT was sent.
type notCommittedError struct{ error }

func (e notCommittedError) Unwrap() error { return e.error }

// GetSQLState returns the code of the statement error in err, or "" if err is not one. FATAL
// errors and connection exceptions are not statement errors: they say nothing about the outcome.
func GetSQLState(err error) string {
	pgError, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || pgError.Severity == "FATAL" || pgError.Severity == "PANIC" || strings.HasPrefix(pgError.Code, "08") {
		return ""
	}
	return pgError.Code
}

// GetOutcome returns what err, the result of a transaction, says about its commit.
func GetOutcome(err error) check.Outcome {
	if err == nil {
		return check.Committed
	}
	if _, ok := errors.AsType[notCommittedError](err); ok {
		return check.Aborted
	}
	if code := GetSQLState(err); code == "" || code == CompletionUnknown {
		return check.Unknown
	}
	return check.Aborted
}

// IsRetryable reports whether the transaction did not commit and may succeed if it runs again.
func IsRetryable(err error) bool {
	code := GetSQLState(err)
	return code == SerializationFailure || code == DeadlockDetected || errors.Is(err, ErrRetry)
}

// GetBackoff returns a random delay before the retry that follows retryCount earlier ones.
func GetBackoff(retryCount int) time.Duration {
	const maxExponent = 8
	return rand.N(time.Millisecond << min(retryCount, maxExponent))
}

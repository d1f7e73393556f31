package sqlerr

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
)

func TestConvertKeepsTheCause(t *testing.T) {
	for cause, expected := range map[error]Code{
		&kv.RetryError{Cause: kv.Overload}: SerializationFailure,
		&kv.RedirectError{}:                SerializationFailure,
		&kv.LimitError{}:                   ProgramLimitExceeded,
		&kv.KeyExistsError{}:               UniqueViolation,
		kv.ErrInDoubt:                      StatementCompletionUnknown,
		kv.ErrLockUnavailable:              LockNotAvailable,
		context.Canceled:                   QueryCanceled,
		context.DeadlineExceeded:           QueryCanceled,
		errors.New("disk failure"):         InternalError,
	} {
		converted := Convert(Convert(fmt.Errorf("wrapped: %w", cause)))
		require.Equal(t, expected, converted.Code, cause)
		require.ErrorIs(t, converted, cause)
	}
	require.Nil(t, Convert(nil))
}

func TestConvertReturnsACopy(t *testing.T) {
	shared := New(SyntaxError, "message")
	require.Equal(t, "inner\nouter", Convert(shared).WithContext("inner").WithContext("outer").Context)
	require.Empty(t, shared.Context)
}

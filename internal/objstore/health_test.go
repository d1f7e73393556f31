package objstore

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"spate/internal/base/priority"

	"github.com/stretchr/testify/require"
)

// The third PUT of a quorum is abandoned at the end of its back-off, after the other two have succeeded.
func TestAbandonedRequestIsReportedOnlyWithoutAResponseSinceItsFailure(t *testing.T) {
	for hasLaterResponse, expected := range map[bool]error{false: ErrFull, true: nil} {
		synctest.Test(t, func(t *testing.T) {
			failures := &NewReliable(nil).failures
			failures.recordResponse(OpPut, nil, priority.NoReserve)
			time.Sleep(time.Millisecond)
			request := failures.recordFailure(OpPut, "name", nil, time.Now(), priority.NoReserve, &ResponseError{StatusCode: http.StatusInsufficientStorage})
			time.Sleep(time.Millisecond)
			if hasLaterResponse {
				failures.recordResponse(OpPut, nil, priority.NoReserve)
			}
			failures.recordAbandonment(OpPut, request)
			require.ErrorIs(t, failures.getError(), expected)
		})
	}
}

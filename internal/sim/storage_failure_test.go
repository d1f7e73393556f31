package sim

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
	"spate/internal/objstore/memstore"
	"spate/internal/ops/admin"
)

func TestStorageFailureIsReportedWithinSeconds(t *testing.T) {
	markParallel(t)
	const maxDelay = 5 * time.Second
	for expectedMessage, test := range map[string]struct {
		putErr, otherErr error
		expectedCode     string
	}{
		"object storage is full":        {&objstore.ResponseError{StatusCode: http.StatusInsufficientStorage}, nil, "53100"},
		"object storage is unavailable": {errors.New("no route to host"), errors.New("no route to host"), "40001"},
	} {
		t.Run(expectedMessage, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				operator := s.NewProcess("operator")
				server := admin.NewServer(s.ctx, objstore.NewReliable(operator.Store), operator, "token")
				status, err := server.GetStatus(s.ctx)
				require.NoError(t, err)
				require.NoError(t, status.CheckServing(1))
				writer, err := operator.Connect(s.ctx, s.proxy)
				require.NoError(t, err)
				_, err = writer.Prepare(s.ctx, "update", "UPDATE counters SET total = 1 WHERE id = 0", nil)
				require.NoError(t, err)
				var hasRecovered atomic.Bool
				s.AddStoreHook(func(_ *Process, request memstore.Request) error {
					if hasRecovered.Load() {
						return nil
					} else if request.Operation == objstore.OpPut {
						return test.putErr
					}
					return test.otherErr
				})

				start := time.Now()
				for _, message := range []pgproto3.FrontendMessage{&pgproto3.Bind{PreparedStatement: "update"}, &pgproto3.Execute{}, &pgproto3.Sync{}} {
					writer.Frontend().Send(message)
				}
				require.NoError(t, errors.Join(writer.Frontend().Flush(), writer.Conn().SetReadDeadline(start.Add(maxDelay))))
				warning, err := writer.Frontend().Receive()
				require.NoError(t, err)
				require.IsType(t, &pgproto3.NoticeResponse{}, warning)
				require.Contains(t, warning.(*pgproto3.NoticeResponse).Message, expectedMessage)

				for range 2 { // the second time, the controllers have stepped down
					start = time.Now()
					reader, err := operator.Connect(s.ctx, s.proxy)
					require.NoError(t, err)
					var failure *pgconn.PgError
					require.ErrorAs(t, reader.Exec(s.ctx, "SELECT 1").Close(), &failure)
					require.Equal(t, test.expectedCode, failure.Code)
					require.Contains(t, failure.Message+failure.Detail, expectedMessage)
					if status, err = server.GetStatus(s.ctx); err == nil {
						err = status.CheckServing(1)
					}
					require.ErrorContains(t, err, expectedMessage)
					require.Less(t, time.Since(start), maxDelay)
					time.Sleep(10 * time.Second)
				}

				hasRecovered.Store(true)
				time.Sleep(maxDelay)
				require.NoError(t, writer.Conn().SetReadDeadline(time.Now().Add(maxDelay)))
				for _, expected := range []any{&pgproto3.BindComplete{}, &pgproto3.CommandComplete{}, &pgproto3.ReadyForQuery{}} {
					message, err := writer.Frontend().Receive()
					require.NoError(t, err)
					require.IsType(t, expected, message)
				}
				require.Equal(t, []string{"[1]"}, formatRows(s.client.mustRunScript("SELECT total FROM counters WHERE id = 0")[0]))
				require.Zero(t, s.getView().Counters.Seals)
			})
		})
	}
}

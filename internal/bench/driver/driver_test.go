package driver

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"spate/internal/bench/pgclient"
	"spate/internal/check"
)

// Special values of a testServer's getCode.
const (
	succeed    = ""
	disconnect = "disconnect"
	hang       = "hang"
)

var testStatement = &pgclient.Statement{Name: "test", SQL: "SELECT $1", ParameterTypes: []uint32{pgclient.Int8}}

// testServer speaks enough of the PostgreSQL protocol for the driver. It echoes the parameter.
type testServer struct {
	address         string
	connectionCount atomic.Int64
	maxLoginCount   atomic.Int64 // 0 for no limit
	// getCode returns the SQLSTATE that follows the result row, as when a commit fails.
	getCode func(statement string, parameter int64) string
}

func startTestServer(t *testing.T, getCode func(statement string, parameter int64) string) *testServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	server := &testServer{address: listener.Addr().String(), getCode: getCode}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go server.serve(conn)
		}
	}()
	return server
}

func (s *testServer) serve(conn net.Conn) {
	defer conn.Close()
	backend := pgproto3.NewBackend(conn, conn)
	startup, _ := backend.ReceiveStartupMessage()
	if _, ok := startup.(*pgproto3.StartupMessage); !ok {
		return
	}
	if limit := s.maxLoginCount.Load(); s.connectionCount.Add(1) > limit && limit > 0 {
		return
	}
	backend.Send(&pgproto3.AuthenticationOk{})
	backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
	for code := succeed; code == hang || backend.Flush() == nil; {
		message, err := backend.Receive()
		if err != nil {
			return
		}
		switch message := message.(type) {
		case *pgproto3.Describe:
			backend.Send(&pgproto3.RowDescription{Fields: []pgproto3.FieldDescription{{Name: []byte("value")}}})
		case *pgproto3.Bind:
			parameter := append(message.Parameters, make([]byte, 8))[0]
			if code = s.getCode(message.PreparedStatement, int64(binary.BigEndian.Uint64(parameter))); code == disconnect {
				return
			}
			backend.Send(&pgproto3.DataRow{Values: [][]byte{parameter}})
			backend.Send(&pgproto3.CommandComplete{CommandTag: []byte("COMMIT")})
			if code != succeed {
				backend.Send(&pgproto3.ErrorResponse{Severity: "ERROR", Code: code})
			}
		case *pgproto3.Query: // SyncConn sends a ping after a write that took over 15 ms.
			backend.Send(&pgproto3.EmptyQueryResponse{})
			backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
		case *pgproto3.Sync:
			backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
		}
	}
}

// runAgainst returns one record per arrival, with its sequence number as the request.
func runAgainst(ctx context.Context, t *testing.T, hosts string, options Options, isInteractive bool) ([]Record[int64], *Summary) {
	endpoints, err := pgclient.ParseEndpoints(fmt.Sprintf("postgres://user@%s/database?sslmode=disable", hosts))
	require.NoError(t, err)
	records, summary, err := Collect(ctx, endpoints, options, []*pgclient.Statement{testStatement}, func(session *Session, arrival Arrival) Record[int64] {
		return Record[int64]{session.Execute(arrival, func(conn *pgclient.Conn) error {
			send := func() error { return conn.Bind(testStatement).Int8(arrival.Sequence).Exec() }
			if isInteractive {
				return conn.RunTransaction(send)
			}
			return send()
		}), arrival.Sequence}
	})
	require.NoError(t, err)
	return records, summary
}

func newTestOptions() Options {
	return Options{Profile: NewSteadyProfile(500, 100*time.Millisecond), ConnectionCount: 4, Seed: 1, QueueTimeout: time.Minute}
}

func TestOutcomes(t *testing.T) {
	codes := map[int64]string{1: "40001", 2: "40P01", 3: "40003", 4: disconnect, 5: "23505", 6: "08006"}
	for _, isInteractive := range []bool{false, true} {
		var attempted sync.Map
		server := startTestServer(t, func(_ string, sequence int64) string {
			if _, isRetry := attempted.LoadOrStore(sequence, true); isRetry {
				return succeed
			}
			return codes[sequence]
		})
		records, summary := runAgainst(t.Context(), t, server.address, newTestOptions(), isInteractive)
		// Before COMMIT is sent, no failure leaves the outcome in doubt.
		inDoubt := map[bool]check.Outcome{false: check.Unknown, true: check.Aborted}[isInteractive]
		expected := map[int64]check.Outcome{3: inDoubt, 4: inDoubt, 5: check.Aborted, 6: inDoubt}
		for _, record := range records {
			outcome, isFailure := expected[record.Request]
			if !isFailure {
				outcome = check.Committed
			}
			require.Equal(t, outcome, record.Outcome, "sequence=%d", record.Request)
			require.LessOrEqual(t, record.ScheduledAt, record.SentAt)
		}
		require.Equal(t, 2, summary.RetryCount)
		require.Equal(t, 2, summary.DroppedConnectionCount)
		require.ErrorContains(t, summary.Err(), "23505")
	}
}

func TestRetryReleasesItsConnection(t *testing.T) {
	// The first requests outnumber the connections, and fail until a later one has been sent.
	const failingCount = 8
	var isLaterSent atomic.Bool
	server := startTestServer(t, func(_ string, sequence int64) string {
		if sequence > 4*failingCount {
			isLaterSent.Store(true)
		}
		if sequence <= failingCount && !isLaterSent.Load() {
			return "40001"
		}
		return succeed
	})
	options := newTestOptions()
	records, summary := runAgainst(t.Context(), t, server.address, options, false)
	require.Len(t, records, summary.All.CompletedCount)
	require.Positive(t, summary.RetryCount)
	require.EqualValues(t, options.ConnectionCount, server.connectionCount.Load())
	slices.SortFunc(records, func(a, b Record[int64]) int { return cmp.Compare(a.Request, b.Request) })
	for i := range records[1:] {
		require.LessOrEqual(t, records[i].ScheduledAt, records[i+1].ScheduledAt, "a retry must keep its scheduled time")
	}
}

func TestRetriesEndWhenNoConnectionRemains(t *testing.T) {
	server := startTestServer(t, func(_ string, sequence int64) string {
		if sequence < 10 {
			return "40001"
		}
		return disconnect
	})
	server.maxLoginCount.Store(1)
	options := newTestOptions()
	options.ConnectionCount, options.QueueTimeout = 1, 3*time.Second
	records, summary := runAgainst(t.Context(), t, server.address, options, false)
	require.Positive(t, summary.AbortedCount)
	require.Len(t, records, summary.AbortedCount+summary.UnknownCount+summary.NotSentCount)
}

func TestDisconnectDuringCommitIsUnknown(t *testing.T) {
	server := startTestServer(t, func(statement string, _ int64) string { return map[string]string{"commit": disconnect}[statement] })
	records, summary := runAgainst(t.Context(), t, server.address, newTestOptions(), true)
	require.Len(t, records, summary.UnknownCount)
}

func TestScheduleIgnoresAnUnresponsiveServer(t *testing.T) {
	options := newTestOptions()
	responsive, _ := runAgainst(t.Context(), t, startTestServer(t, func(string, int64) string { return succeed }).address, options, false)

	options.Timeout, options.QueueTimeout = 200*time.Millisecond, 50*time.Millisecond
	records, summary := runAgainst(t.Context(), t, startTestServer(t, func(string, int64) string { return hang }).address, options, false)
	require.Len(t, records, len(responsive))
	require.Equal(t, len(records), summary.UnknownCount+summary.NotSentCount)
	require.Positive(t, summary.NotSentCount)
	require.Equal(t, "inf", summary.All.P50.String())
}

func TestConnectionsSpreadOverHosts(t *testing.T) {
	getCode := func(string, int64) string { return succeed }
	first, second := startTestServer(t, getCode), startTestServer(t, getCode)
	runAgainst(t.Context(), t, first.address+","+second.address, newTestOptions(), false)
	require.Equal(t, []int64{2, 2}, []int64{first.connectionCount.Load(), second.connectionCount.Load()})
}

func TestCancelEndsTheSchedule(t *testing.T) {
	for _, isClosedLoop := range []bool{false, true} {
		ctx, cancel := context.WithCancel(t.Context())
		server := startTestServer(t, func(string, int64) string {
			cancel()
			return succeed
		})
		options := newTestOptions()
		options.Profile.Hold, options.IsClosedLoop = time.Hour, isClosedLoop
		_, summary := runAgainst(ctx, t, server.address, options, false)
		require.NoError(t, summary.Err())
		require.Equal(t, summary.All.RequestCount, summary.All.CompletedCount)
	}
}

func TestSpikeProfile(t *testing.T) {
	profile, err := GetProfile("spike")
	require.NoError(t, err)
	for second, expected := range map[time.Duration]float64{0: 3000, 55: 51_500, 100: 100_000, 219: 100_000, 220: 3000} {
		require.InDelta(t, expected, profile.GetRate(second*time.Second), 1e-6)
	}
	_, err = Options{Profile: profile, ShardCount: 2}.Resolve()
	require.ErrorContains(t, err, "needs a seed and a start time")
}

func TestProcessTreeCPU(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc")
	}
	for total := time.Duration(0); total == 0; { // the loop itself consumes CPU time
		var err error
		total, err = readProcessTreeCPU([]int{os.Getpid()})
		require.NoError(t, err)
	}
	_, err := readProcessTreeCPU([]int{-1})
	require.ErrorContains(t, err, "no process has pid=-1")
}

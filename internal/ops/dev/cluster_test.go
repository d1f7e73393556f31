package dev

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

// connectToSlowServer returns a connection whose first query gets replies after delay.
func connectToSlowServer(t *testing.T, delay time.Duration, replies ...pgproto3.BackendMessage) (*pgconn.PgConn, error) {
	config, err := pgconn.ParseConfig("host=127.0.0.1 sslmode=disable")
	require.NoError(t, err)
	client, server := net.Pipe()
	go func() { _, _ = io.Copy(io.Discard, server) }()
	timer := time.AfterFunc(delay, func() {
		backend := pgproto3.NewBackend(server, server)
		for _, reply := range replies {
			backend.Send(reply)
		}
		backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
		_ = backend.Flush()
	})
	t.Cleanup(func() { timer.Stop(); _ = server.Close() })
	config.DialFunc = func(context.Context, string, string) (net.Conn, error) { return nil, errors.ErrUnsupported } // for a cancel request
	return pgconn.Construct(&pgconn.HijackedConn{Conn: client, Config: config})
}

func TestStartTimeoutExcludesFirstQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Cluster{logger: slog.New(slog.DiscardHandler)}
		attemptCount := 0
		err := c.waitUntilReady(t.Context(), time.Now().Add(startTimeout), func(ctx context.Context) (*pgconn.PgConn, error) {
			require.NoError(t, ctx.Err())
			if attemptCount++; attemptCount == 1 {
				return connectToSlowServer(t, time.Hour, &pgproto3.ErrorResponse{Severity: "ERROR", Code: "40001"})
			}
			return connectToSlowServer(t, time.Hour)
		})
		require.NoError(t, err)
		require.Equal(t, 2, attemptCount)
	})
}

func TestStartTimeoutAppliesUntilClusterServes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		deadline := time.Now().Add(startTimeout)
		err := new(Cluster).waitUntilReady(t.Context(), deadline, func(context.Context) (*pgconn.PgConn, error) { return nil, io.EOF })
		require.ErrorIs(t, err, io.EOF)
		require.WithinDuration(t, deadline, time.Now(), readyPollDelay)
	})
}

func TestStartTimeoutIncludesShortFailedQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		deadline := time.Now().Add(startTimeout)
		err := new(Cluster).waitUntilReady(t.Context(), deadline, func(context.Context) (*pgconn.PgConn, error) {
			return connectToSlowServer(t, 2*time.Second, &pgproto3.ErrorResponse{Severity: "ERROR", Code: "40001"})
		})
		require.ErrorContains(t, err, "40001")
		require.WithinDuration(t, deadline, time.Now(), queryLogDelay)
	})
}

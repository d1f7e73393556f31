package subscriber

import (
	"net"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"spate/internal/replication"
)

// PostgreSQL's keepalives have the position of its reader, which starts at the slot's restart_lsn.
func TestKeepaliveBeforeTheSlotCountsAsItsPosition(t *testing.T) {
	subscriber, publisher := net.Pipe()
	go func() {
		_, _ = publisher.Write(replication.AppendKeepalive(nil, 40, false))
		_ = publisher.Close()
	}()
	r := &receiver{conn: subscriber, getBatchBytes: func() int { return minBatchBytes }, slotPosition: 100, filled: make(chan struct{}, 1)}
	require.Error(t, r.readMessages(t.Context(), pgproto3.NewFrontend(subscriber, subscriber), nil))
	require.EqualValues(t, 100, r.queued.position)
	require.Zero(t, r.queued.microseconds)
}

package session

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/base/quota"
	"spate/internal/protocol"
	"spate/internal/sql"
)

func TestCompilationOfLargeRequestIsNoStall(t *testing.T) {
	runWithEngineOptions(t, sql.Options{StatementMemoryBytes: 8 << 20}, func(f *fixture) {
		reserveRequest := func() error {
			ctx, cancel := context.WithTimeout(f.Context(), 10*time.Second)
			defer cancel()
			return f.server.requestMemory.Reserve(ctx, &quota.Account{}, 64<<20)
		}
		require.NoError(f, reserveRequest())
		require.NoError(f, reserveRequest(), "the one overcommit")
		release, err := f.server.config.Engine.ReserveCompilationMemory(f.Context(), "SELECT '"+strings.Repeat("x", 3<<20)+"'")
		require.NoError(f, err)
		require.ErrorIs(f, reserveRequest(), context.DeadlineExceeded)
		release()
		require.NoError(f, reserveRequest(), "the holders are stalled")
	})
}

func TestRequestMustFitIntoMemoryOfNode(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		f.server.maxRequestBytes = 1 << 20
		for id, expected := range []int64{0, 1 << 20} {
			result, reservation := &protocol.ReservationResult{}, &protocol.Reservation{Id: uint64(id), ByteCount: 1<<20 + int64(id)}
			require.NoError(f, f.conn.Call(f.Context(), protocol.MethodReserveMemory, reservation, result))
			require.Equal(f, expected, result.MaxByteCount)
			require.Equal(f, expected > 0, result.IsExhausted)
		}
	})
}

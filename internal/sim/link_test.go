package sim

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
)

func TestKillEndsStorageRequestOnDegradedLink(t *testing.T) {
	Run(t, Options{NodeCount: 1}, func(t *testing.T, c *Cluster) {
		process := c.NewProcess("writer")
		process.DegradeLink(time.Minute, 0)
		time.AfterFunc(time.Second, func() { process.Kill(false) })
		start := time.Now()
		_, err := process.Store.Put(t.Context(), "object", nil, objstore.Condition{})
		require.ErrorIs(t, err, errProcessDead)
		require.Less(t, time.Since(start), 2*time.Second)
	})
}

func TestReadOnDegradedLinkEndsWithItsContext(t *testing.T) {
	Run(t, Options{NodeCount: 1}, func(t *testing.T, c *Cluster) {
		process := c.NewProcess("reader")
		process.DegradeLink(time.Minute, 0)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		start := time.Now()
		_, _, err := process.Store.Get(ctx, "object")
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, time.Second, time.Since(start))
	})
}

package sim

import (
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

package controller_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/engine/wal"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

func TestLogsAreCollectedAcrossShortControllerTerms(t *testing.T) {
	runLoadedCluster(t, func(t *testing.T, c *testCluster) {
		dead := c.getOwner(0)
		survivor := dead%3 + 1
		for range 2 * wal.SlotsPerSegment {
			c.writeRows(rowCount, 1)
		}
		require.Positive(t, c.countObjects(layout.Segment, survivor))
		c.getInstance(dead).kill()
		store := objstore.NewReliable(c.store)
		isCollected := func() bool {
			_, err := store.Head(c.ctx, layout.Segment.Name(survivor, 0))
			return errors.Is(err, objstore.ErrNotFound) && c.readState().GetNode(dead) == nil
		}
		for termCount := 0; !isCollected(); termCount++ {
			require.Less(t, termCount, 20, "controller terms without collection")
			c.getActiveController().kill()
			c.startController()
			time.Sleep(logRetention * 3 / 4)
		}
		c.checkRows(rowCount, 1)
	})
}

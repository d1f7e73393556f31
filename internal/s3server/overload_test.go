//go:build faults

package s3server_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"spate/internal/objstore"
	"spate/internal/s3server/s3servertest"
)

const (
	saturatedLinkRate           = 5 << 20
	coldFileCount, coldFileSize = 24, 512 << 10
	coldRangeSize               = 64 << 10
)

// saturatingLoad has more reads in flight than the links carry in seconds, beside one log.
type saturatingLoad struct {
	*s3servertest.Cluster
	readCount, slotCount atomic.Int64
	stop                 func()
}

func startSaturatingLoad(t *testing.T, cluster *s3servertest.Cluster) *saturatingLoad {
	const clientCount, readersPerClient = 6, 160
	getFileName := func(index int) string { return fmt.Sprint("00/file/1/", index) }
	log := objstore.NewReliable(cluster.OpenClient())
	for index := range coldFileCount {
		_, err := objstore.Create(t.Context(), log, getFileName(index), make([]byte, coldFileSize))
		require.NoError(t, err)
	}
	setSendRates := func(limit rate.Limit) {
		for index := range cluster.Configs {
			cluster.Network.SetSendRate(index, limit)
		}
	}
	setSendRates(saturatedLinkRate)
	ctx, cancel := context.WithCancel(t.Context())
	var loops sync.WaitGroup
	load := &saturatingLoad{Cluster: cluster, stop: func() { cancel(); loops.Wait(); setSendRates(rate.Inf) }}
	t.Cleanup(load.stop)
	startLoop := func(successCount *atomic.Int64, send func(context.Context) error) {
		loops.Go(func() {
			for send(ctx) == nil {
				successCount.Add(1)
			}
		})
	}
	startLoop(&load.slotCount, newCreator(log, 2048))
	for range clientCount {
		store := objstore.NewReliable(cluster.OpenClient())
		for range readersPerClient {
			startLoop(&load.readCount, func(ctx context.Context) error {
				_, err := store.GetRange(ctx, getFileName(rand.IntN(coldFileCount)), rand.Int64N(coldFileSize-coldRangeSize), coldRangeSize)
				return err
			})
		}
	}
	return load
}

// requireProgress needs both loads to advance. A log that waits behind the reads writes about one slot a second.
func (l *saturatingLoad) requireProgress(t *testing.T, phase string) {
	const minCount = 25
	start, readCount, slotCount := time.Now(), l.readCount.Load(), l.slotCount.Load()
	l.WaitUntil("slots and reads complete "+phase, func() bool {
		return min(l.readCount.Load()-readCount, l.slotCount.Load()-slotCount) >= minCount
	})
	t.Logf("%s: %d slots and %d reads in %v", phase, l.slotCount.Load()-slotCount, l.readCount.Load()-readCount, time.Since(start).Round(time.Millisecond))
}

func TestZoneIsLostAndReturnsWhileReadsSaturateTheLinks(t *testing.T) {
	cluster := s3servertest.NewCluster(t, 6, nil)
	load := startSaturatingLoad(t, cluster)
	history := startHistory(t, 1, cluster.OpenClient())
	load.requireProgress(t, "without a fault")
	for _, index := range []int{0, 3} {
		cluster.Network.Isolate(index, s3servertest.Client, 1, 2, 4, 5)
	}
	load.requireProgress(t, "without a zone")
	cluster.Network.Heal()
	load.requireProgress(t, "while the zone returns")
	for index := range cluster.Configs {
		cluster.Disks[index].SyncDelay.Store(int64(50 * time.Millisecond))
	}
	load.requireProgress(t, "while all disks are slow")
	for index := range cluster.Configs {
		cluster.Disks[index].SyncDelay.Store(0)
	}
	cluster.WaitUntilRebuilt()
	load.stop()
	require.Empty(t, history.finish(cluster.OpenClient()))
}

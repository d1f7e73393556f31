package sim

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"spate/internal/objstore/memstore"
)

// The check of progress counts attempts from the end of the last fault.
func TestNoRequestIsDelayedAfterTheEndOfAStorageFault(t *testing.T) {
	Run(t, Options{Seed: 1, NodeCount: 1}, func(t *testing.T, c *Cluster) {
		const prefix = "delayed/"
		f, client := c.newFaultInjector(1, nil), c.NewProcess("client")
		degradeReads := func() func() {
			return f.degradeRequests(func(request memstore.Request) bool { return strings.HasPrefix(request.Name, prefix) })
		}
		for _, startFault := range append(slices.Repeat([]func() func(){degradeReads}, 12), f.degradeStorage) {
			endFault := startFault()
			var reads sync.WaitGroup
			for index := range 100 {
				reads.Go(func() { _, _, _ = client.Store.Get(c.ctx, fmt.Sprint(prefix, index)) }) // The objects do not exist.
			}
			time.Sleep(2 * StoreOptions.MaxLatency)
			endFault()
			endedAt := time.Now()
			reads.Wait()
			assert.LessOrEqual(t, time.Since(endedAt), StoreOptions.MaxLatency)
		}
	})
}

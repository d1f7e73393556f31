//go:build faults

package e2e

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/base/ctxtime"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/ops/admin"
)

// openStore returns a client of the cluster's object store. It is valid until the cluster stops.
func (c *Cluster) openStore() objstore.Store {
	store, err := c.Directory.ReadStore()
	require.NoError(c.t, err)
	client, err := c.Directory.OpenStore(c.t.Context(), store)
	require.NoError(c.t, err)
	c.t.Cleanup(client.Close)
	return objstore.NewReliable(client)
}

// logUsage logs the use of memory and storage every interval, until ctx ends.
func (c *Cluster) logUsage(ctx context.Context, store objstore.Store, client *admin.Client, interval time.Duration) {
	for start := time.Now(); ctxtime.Sleep(ctx, interval-time.Since(start)%interval); {
		elapsed := time.Since(start).Round(time.Second)
		if usage, err := c.describeUsage(ctx, store, client); err == nil {
			c.t.Logf("usage at %v: %s", elapsed, usage)
		} else if ctx.Err() == nil {
			c.t.Logf("no usage at %v: %v", elapsed, err)
		}
	}
}

func (c *Cluster) describeUsage(ctx context.Context, store objstore.Store, client *admin.Client) (string, error) {
	processes, processErr := c.ListProcesses()
	objects, objectErr := store.List(ctx, "")
	partitions, partitionErr := client.ListPartitions(ctx)

	text := "largest process (MiB):"
	for _, role := range []string{admin.RoleCompute, admin.RoleController, admin.RoleProxy, admin.RoleStorage} {
		var largest int64
		for _, process := range processes {
			if process.Role == role {
				largest = max(largest, process.ResidentBytes)
			}
		}
		text += fmt.Sprintf(" %s=%d", role, largest>>20)
	}

	counts, sizes := map[layout.Kind]int{}, map[layout.Kind]int64{}
	for _, object := range objects {
		kind := layout.Kind("other")
		for _, candidate := range []layout.Kind{layout.Slot, layout.Segment, layout.Body, layout.Checkpoint, layout.File} {
			if _, _, ok := candidate.ParseName(object.Name); ok {
				kind = candidate
			}
		}
		counts[kind]++
		sizes[kind] += object.Size
	}
	text += "; objects (count/MiB):"
	for _, kind := range []layout.Kind{layout.Slot, layout.Segment, layout.Body, layout.Checkpoint, layout.File, "other"} {
		text += fmt.Sprintf(" %s=%d/%d", kind, counts[kind], sizes[kind]>>20)
	}

	var liveBytes, diskBytes int64
	for _, partition := range partitions {
		liveBytes += partition.SizeBytes
	}
	diskErr := visitFiles(c.Directory.Join("storage"), func(_ string, size int64) error { diskBytes += size; return nil })
	text += fmt.Sprintf("; partitions=%d/%d; disk per replica=%d MiB", len(partitions), liveBytes>>20, diskBytes/replicaCount>>20)
	return text, errors.Join(processErr, objectErr, partitionErr, diskErr)
}

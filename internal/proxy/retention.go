package proxy

import (
	"context"
	"runtime"
	"sync"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/base/spill"
	"spate/internal/sql/sqlerr"
)

const (
	// maxRowFileBytes bounds the file of the rows that wait for a fetch.
	maxRowFileBytes = 8 << 30
	// uncheckedRetainedBytes is the size that checkGrowth always permits.
	uncheckedRetainedBytes = 128 << 10
	// minCollectionInterval separates the garbage collections that precede a refusal.
	minCollectionInterval = time.Second
)

// retainedMemory bounds the sum of what connections keep between their requests.
type retainedMemory struct {
	// texts holds long unnamed statements.
	rows, texts spill.Pool
	getUsage    func() float64

	mu          sync.Mutex
	collectedAt time.Time
}

func newRetainedMemory(config Config, rowBytes int64) *retainedMemory {
	return &retainedMemory{
		rows:     spill.Pool{Directories: config.SpillDirectories, MaxMemoryBytes: int(rowBytes), MaxFileBytes: maxRowFileBytes},
		texts:    spill.Pool{Directories: config.SpillDirectories, MaxFileBytes: maxRowFileBytes},
		getUsage: config.GetMemoryUsage,
	}
}

// checkGrowth returns an error if the heap is too full for more statements, portals, rows or channels of a connection, which take totalBytes.
func (m *retainedMemory) checkGrowth(totalBytes int) error {
	if totalBytes <= uncheckedRetainedBytes || m.isUsageWithin(maxRetentionUsage) {
		return nil
	}
	return sqlerr.New(sqlerr.OutOfMemory, "the proxy has no memory for further prepared statements, portals, cursors or channels").
		WithHint("Close those that are not needed, on this or other connections.")
}

func (m *retainedMemory) isUsageWithin(maxUsage float64) bool {
	if m.getUsage() <= maxUsage {
		return true
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.collectedAt) >= minCollectionInterval {
		runtime.GC() // The last collection may have counted the memory of connections that have since ended.
		m.collectedAt = time.Now()
	}
	return m.getUsage() <= maxUsage
}

// waitForUsage is isUsageWithin for a large parse. The last collection may have counted the tree of the previous parse, and that
// tree is still in use for a moment. Such parses run one at a time, which bounds the rate of collections.
func (m *retainedMemory) waitForUsage(ctx context.Context, maxUsage float64) bool {
	const maxCollectionCount, collectionDelay = 6, 50 * time.Millisecond
	for count := 0; m.getUsage() > maxUsage; count++ {
		if count == maxCollectionCount || count > 0 && !ctxtime.Sleep(ctx, collectionDelay<<(count-1)) {
			return false
		}
		runtime.GC()
	}
	return true
}

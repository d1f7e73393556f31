package statistics

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/sql/sqlerr"
)

const (
	// firstLoadTimeout bounds how long statements wait for the first statistics of a table before they plan without.
	firstLoadTimeout = 100 * time.Millisecond
	// A node reads the stored statistics of a table in use again when they expire, within these bounds.
	minReloadInterval = 2 * time.Second
	maxReloadInterval = 30 * time.Second
	// idleTimeout is the time after which a node drops the statistics of an unused table.
	idleTimeout = time.Hour
)

// Cache holds the statistics that one node uses. It is safe for concurrent use.
type Cache struct {
	ctx context.Context
	db  kv.DB
	// samplingSlot lets one table be sampled at a time.
	samplingSlot chan struct{}
	mutex        sync.Mutex
	tables       map[keys.IndexID]*Table
}

// NewCache returns a cache whose background work ends with ctx.
func NewCache(ctx context.Context, db kv.DB) *Cache {
	return &Cache{ctx: ctx, db: db, samplingSlot: make(chan struct{}, 1), tables: map[keys.IndexID]*Table{}}
}

// Histograms holds a histogram for each index of a table.
type Histograms map[keys.IndexID]*Histogram

// Table is the source of the statistics of one table with one set of indexes.
type Table struct {
	cache *Cache
	spans []keys.Span
	// reloadAt is in Unix nanoseconds.
	reloadAt  atomic.Int64
	isLoading atomic.Bool
	current   atomic.Pointer[record]
	// startFirstLoad returns a context that ends when statements stop waiting for the first load.
	startFirstLoad func() (context.Context, context.CancelFunc)
}

// GetTable returns the table whose indexes have spans, starting with the primary index. It reads nothing.
func (c *Cache) GetTable(spans []keys.Span) *Table {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	id := keys.GetIndex(spans[0].Start)
	hasSameIndex := func(a, b keys.Span) bool { return keys.GetIndex(a.Start) == keys.GetIndex(b.Start) }
	if existing := c.tables[id]; existing != nil && slices.EqualFunc(existing.spans, spans, hasSameIndex) {
		return existing
	}
	now := time.Now()
	maps.DeleteFunc(c.tables, func(_ keys.IndexID, table *Table) bool {
		return table.reloadAt.Load() < now.Add(-idleTimeout).UnixNano()
	})
	table := &Table{cache: c, spans: spans, startFirstLoad: sync.OnceValues(func() (context.Context, context.CancelFunc) {
		return context.WithTimeout(c.ctx, firstLoadTimeout)
	})}
	table.reloadAt.Store(now.UnixNano())
	c.tables[id] = table
	return table
}

// GetHistograms returns the current statistics, or nil if there are none yet. It renews them in the background.
func (t *Table) GetHistograms() Histograms {
	if time.Now().UnixNano() >= t.reloadAt.Load() {
		t.startLoad()
	}
	return t.PeekHistograms()
}

// PeekHistograms is GetHistograms that loads nothing.
func (t *Table) PeekHistograms() Histograms {
	if current := t.current.Load(); current != nil {
		return current.Histograms
	}
	return nil
}

// WaitForHistograms is GetHistograms that briefly waits for the first load.
func (t *Table) WaitForHistograms(ctx context.Context) Histograms {
	if histograms := t.GetHistograms(); histograms != nil {
		return histograms
	}
	firstLoad, _ := t.startFirstLoad()
	select {
	case <-firstLoad.Done():
	case <-ctx.Done():
	}
	return t.GetHistograms()
}

func (t *Table) startLoad() {
	wasLoading := t.isLoading.Swap(true)
	if wasLoading {
		return
	}
	go func() {
		defer t.isLoading.Store(false)
		if err := t.loadWithoutPanic(); err != nil {
			slog.Debug("load table statistics", "index", keys.GetIndex(t.spans[0].Start), "error", err)
			t.reloadAt.Store(time.Now().Add(minReloadInterval).UnixNano())
		}
	}()
}

// loadWithoutPanic keeps a bug, or a limit that is reported by a panic, from ending the node: no statement recovers on this goroutine.
func (t *Table) loadWithoutPanic() (err error) {
	defer sqlerr.RecoverPanic(&err)
	return t.load(t.cache.ctx)
}

// publish makes statements use r, unless it only marks a sampling in progress.
func (t *Table) publish(r record) {
	interval := minReloadInterval
	if r.covers(t.spans) {
		interval = min(max(time.Until(r.ExpiresAt), minReloadInterval), maxReloadInterval)
		if current := t.current.Load(); current == nil || !current.ExpiresAt.Equal(r.ExpiresAt) { // An unchanged sample keeps its corrections.
			t.current.Store(&r)
		}
		_, endFirstLoad := t.startFirstLoad()
		endFirstLoad()
	}
	t.reloadAt.Store(time.Now().Add(interval).UnixNano())
}

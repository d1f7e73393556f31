package sql_test

import (
	"runtime"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"spate/internal/sql"
	"spate/internal/sql/types"
)

// This test passes while its bug shows. See journal/bugs/backup-and-replication/restore-of-wide-rows-exceeds-memory.md.
func TestKnownBugWritersOfWideRowsWaitWithUncountedValues(t *testing.T) {
	if !isInChildProcess(t) { // The second collection would free what earlier tests have left in a sync.Pool.
		return
	}
	synctest.Test(t, func(t *testing.T) {
		const writerCount, valueBytes = 24, 4_000_000
		c := newClient(t, sql.Options{StatementMemoryBytes: valueBytes}, "CREATE TABLE documents (id int PRIMARY KEY, body text)")
		runtime.GC()
		initialBytes := types.GetLiveHeapSize()
		var writers sync.WaitGroup
		for id := range writerCount {
			writers.Go(func() {
				assert.Nil(t, c.newSession().run("INSERT INTO documents VALUES ($1, repeat($2, 4000000)) RETURNING pg_sleep(0.1)", strconv.Itoa(id), "x").err)
			})
		}
		synctest.Wait() // One statement has the memory, and sleeps. The others wait for that memory.
		runtime.GC()
		assert.Greater(t, types.GetLiveHeapSize()-initialBytes, int64(writerCount*valueBytes))
		writers.Wait()
	})
}

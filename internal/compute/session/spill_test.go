package session

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/protocol"
	"spate/internal/sql"
)

func countSpillFiles() (count int) {
	synctest.Wait()
	descriptors, _ := filepath.Glob("/proc/self/fd/*")
	for _, descriptor := range descriptors {
		if path, _ := os.Readlink(descriptor); strings.Contains(path, "spate-spill-") {
			count++
		}
	}
	return count
}

func TestRollbackClosesFileOfDeferredChecks(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("requires /proc/self/fd")
	}
	runWithEngineOptions(t, sql.Options{StatementMemoryBytes: 1 << 20, SpillDirectories: []string{t.TempDir()}}, func(f *fixture) {
		const insertOrphans = "INSERT INTO children SELECT generate_series(1, 20000)"
		f.run(f.newRequest("CREATE TABLE children (k int REFERENCES t INITIALLY DEFERRED)"))

		failing := f.open(insertOrphans, "SELECT 1 / 0")
		require.Equal(f, 1, countSpillFiles())
		require.Equal(f, protocol.Reply_ABORTED, f.run(failing).State)
		assert.Zero(f, countSpillFiles(), "after an error")

		idle := f.open(insertOrphans)
		require.NoError(f, f.conn.Call(f.Context(), protocol.MethodRollback, &protocol.TransactionID{Transaction: idle.Transaction}, nil))
		assert.Zero(f, countSpillFiles(), "after a rollback")
	})
}

package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
	"spate/internal/objstore/objstoretest"
)

func TestBackupWithoutControllerStartsAtLatestCheckpoints(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		user := s.openSession("ALTER TABLE counters ADD body text")
		for _, controller := range s.ListControllers() {
			controller.Kill(false)
		}
		const update = "UPDATE counters SET total = total + 1, body = repeat(md5(total::text), 1000)"
		for range 20 {
			user.requireRows(update)
			time.Sleep(s.GetCheckpointInterval() / 2)
		}
		store := memstore.New(StoreOptions)
		_, err := newBackupClient(s.Cluster, store).Create(t.Context())
		require.NoError(t, err)
		unflushedBytes := 0
		for name, data := range objstoretest.ReadObjects(t, store) {
			if strings.HasPrefix(name, "snapshots/") {
				unflushedBytes += len(data)
			}
		}
		require.Less(t, unflushedBytes, 600_000, "the log has 1.9 MB")
		s.runRestoredCluster(t, store, time.Time{}, func(t *testing.T, restored *Cluster) {
			require.Equal(t, "3\n", queryText(startSQLClient(t, restored), "SELECT count(*) FROM counters WHERE total = 20 AND body = repeat(md5('19'), 1000)"))
		})
	})
}

// The later checkpoint of the source lacks the range, and the target has none with it.
func TestBackupIgnoresCheckpointsAfterLaterMove(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.move(encodeRoute(2), s.nodes[0])
		time.Sleep(3 * s.GetCheckpointInterval())
		store := memstore.New(StoreOptions)
		creator := newBackupClient(s.Cluster, store)
		process := creator.Network.(*Process)
		lookups := s.holdRequests(matchObjects(process, objstore.OpHead, layout.Checkpoint, memstore.BeforeEffect))
		created := startCall(func() error {
			_, err := creator.Create(t.Context())
			return err
		})
		lookups.waitForHit(nil)
		s.write(0, 7)
		targetCheckpoints := s.holdRequests(matchObjects(s.nodes[1].Process, objstore.OpPut, layout.Checkpoint, memstore.BeforeEffect))
		s.move(encodeRoute(0), s.nodes[1])
		s.writeForDuration(2, 4*time.Second)
		lookups.release()
		require.NoError(t, <-created)
		targetCheckpoints.release()
		expected := s.readSnapshot().rows
		s.runRestoredCluster(t, store, time.Time{}, func(t *testing.T, restored *Cluster) {
			require.Equal(t, expected, (&scenario{Cluster: restored, t: t, nodes: restored.ListNodes()}).readSnapshot().rows)
		})
	})
}

// The stream starts from a base after which no range has moved, and each node has written several checkpoints.
func TestStreamReplaysTheLogBeforeLaterCheckpoints(t *testing.T) {
	const historyPeriod = 4 * time.Minute
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: historyPeriod, IsPlacementManual: true}, func(f *streamFixture) {
		insertRows := func(firstID, endID int) {
			for id := firstID; id < endID; id++ {
				f.admin.mustRunScript(fmt.Sprintf("INSERT INTO loads VALUES (%d, 1)", id))
				time.Sleep(f.cluster.GetCheckpointInterval() / 2)
			}
		}
		insertRows(0, int(historyPeriod/4/time.Second)) // spans a new base
		require.NoError(f, f.catchUp(f.T, f.admin))
		for _, controller := range f.cluster.ListControllers() { // so that no checkpoint is collected
			controller.Kill(false)
		}
		insertRows(1000, 1020)
		require.NoError(f, f.catchUp(f.T, f.admin))
		f.requireEqualTables(f.T, f.admin)
	})
}

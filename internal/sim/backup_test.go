package sim

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/compute/restore"
	"spate/internal/engine/lsm"
	"spate/internal/history/backup"
	"spate/internal/kv/keys"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
	"spate/internal/objstore/objstoretest"
	"spate/internal/rpc"
)

// The ledger fills several chunks. Transfers keep the sum of its balances at 0.
const (
	ledgerAccountCount = 8000
	ledgerQuery        = "SELECT count(*), sum(balance), sum(length(padding)) FROM ledger"
	ledgerResult       = "8000|0|8000000\n"
)

func newBackupClient(c *Cluster, store objstore.Store) *backup.Client {
	p := c.NewProcess("backup")
	return &backup.Client{
		ClusterStore: objstore.NewReliable(p.Store), Network: p, Store: store,
		ReportProgress: func(backup.Progress) {}, ReportRestart: func(error) {},
	}
}

// runWithTransfers loads the ledger, and calls test while transfers run.
func runWithTransfers(t *testing.T, seed uint64, test func(*testing.T, *Cluster)) {
	Run(t, Options{Seed: seed, NodeCount: 2}, func(t *testing.T, c *Cluster) {
		client := startSQLClient(t, c)
		client.mustRunScript("CREATE TABLE ledger (id int PRIMARY KEY, balance bigint, padding text)")
		client.mustRunScript("SELECT spate_split('ledger', n::text) FROM generate_series(500, 7500, 500) n")
		client.mustRunScript(fmt.Sprintf("INSERT INTO ledger SELECT n, 0, repeat('x', 1000) FROM generate_series(1, %d) n", ledgerAccountCount))
		ctx, stopTransfers := context.WithCancel(t.Context())
		var transfers sync.WaitGroup
		defer transfers.Wait()
		defer stopTransfers()
		for index := range uint64(4) {
			random := rand.New(rand.NewPCG(seed, index))
			client := newSQLClient(t, c, random)
			transfers.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
					_, _ = client.runScript(fmt.Sprintf( // any outcome keeps the sum
						"UPDATE ledger SET balance = balance - %[1]d WHERE id = %[2]d; UPDATE ledger SET balance = balance + %[1]d WHERE id = %[3]d",
						1+random.IntN(1e6), 1+random.IntN(ledgerAccountCount), 1+random.IntN(ledgerAccountCount)))
				}
			})
		}
		time.Sleep(3 * time.Second) // for a flush of the ledger
		test(t, c)
	})
}

// backUpLedger calls disturb after the first file of a backup. It returns the backup and the number of restarts.
func backUpLedger(t *testing.T, disturb func(*testing.T, *Cluster)) (objects map[string][]byte, restartCount int) {
	runWithTransfers(t, 1, func(t *testing.T, c *Cluster) {
		store := memstore.New(StoreOptions)
		creator, disturbOnce := newBackupClient(c, store), sync.OnceFunc(func() { disturb(t, c) })
		creator.ReportProgress = func(backup.Progress) { disturbOnce() }
		creator.ReportRestart = func(cause error) { restartCount++; t.Log(cause) }
		_, err := creator.Create(t.Context())
		require.NoError(t, err)
		objects = objstoretest.ReadObjects(t, store)
		_, err = creator.Create(t.Context())
		require.ErrorIs(t, err, backup.ErrExists)
	})
	return objects, restartCount
}

func runWithBackup(t *testing.T, objects map[string][]byte, test func(*testing.T, *Cluster, *backup.Client)) {
	Run(t, Options{Seed: 2, NodeCount: 2}, func(t *testing.T, c *Cluster) {
		store := memstore.New(StoreOptions)
		putObjects(t, store, objects)
		test(t, c, newBackupClient(c, store))
	})
}

func requireRestoredLedger(t *testing.T, c *Cluster, restorer *backup.Client) {
	_, err := restorer.Restore(t.Context())
	require.NoError(t, err)
	client := startSQLClient(t, c)
	require.Equal(t, ledgerResult, queryText(client, ledgerQuery))
	require.Equal(t, "t\n", queryText(client, "SELECT bool_or(balance <> 0) FROM ledger"))
	require.GreaterOrEqual(t, len(c.State.GetView().Ranges), 16)
}

func TestBackupKeepsItsSnapshotWhileTheClusterGrows(t *testing.T) {
	objects, restartCount := backUpLedger(t, func(t *testing.T, c *Cluster) {
		require.NoError(t, c.Admin.Scale(t.Context(), 4))
		WaitUntil(t, "the new nodes are ready", func() bool { return len(c.ListNodes()) == 4 })
		time.Sleep(time.Second)
		target := c.ListNodes()[3].ID
		for _, moved := range c.State.GetView().Ranges {
			if moved.IsPinned && moved.Owner != target {
				require.NoError(t, c.Admin.MovePartition(t.Context(), moved.Id, target))
			}
		}
		time.Sleep(8 * time.Second) // for compactions, which replace the files of the snapshot
	})
	require.Zero(t, restartCount)
	runWithBackup(t, objects, requireRestoredLedger)
}

func TestBackupAndRestoreSurviveTheDeathOfEveryNode(t *testing.T) {
	objects, restartCount := backUpLedger(t, func(_ *testing.T, c *Cluster) { c.KillNodes() })
	require.Zero(t, restartCount)
	runWithBackup(t, objects, func(t *testing.T, c *Cluster, restorer *backup.Client) {
		killOnce := sync.OnceFunc(c.KillNodes)
		restorer.ReportProgress = func(backup.Progress) { killOnce() }
		requireRestoredLedger(t, c, restorer)
	})
}

var backupSeedCount = flag.Uint64("backup-seeds", 1, "number of seeds of TestBackupsUnderRandomFaultsAreConsistent")

func TestBackupsUnderRandomFaultsAreConsistent(t *testing.T) {
	for seed := range *backupSeedCount {
		var backups []map[string][]byte
		runWithTransfers(t, seed, func(t *testing.T, c *Cluster) {
			var faults sync.WaitGroup
			defer faults.Wait()
			faults.Go(func() {
				c.InjectFaults(seed, 10*time.Second, func(random *rand.Rand) []byte {
					return keys.AppendInteger(keys.AppendGroup(nil, keys.FirstUserID), random.Int64N(ledgerAccountCount))
				})
			})
			for len(backups) < 3 {
				store := memstore.New(StoreOptions)
				creator := newBackupClient(c, store)
				creator.ReportProgress = func(backup.Progress) { time.Sleep(500 * time.Millisecond) }
				_, err := creator.Create(t.Context())
				require.NoError(t, err, "seed %d", seed)
				backups = append(backups, objstoretest.ReadObjects(t, store))
			}
		})
		for _, objects := range backups {
			runWithBackup(t, objects, func(t *testing.T, c *Cluster, restorer *backup.Client) {
				_, err := restorer.Restore(t.Context())
				require.NoError(t, err)
				require.Equal(t, ledgerResult, queryText(startSQLClient(t, c), ledgerQuery), "seed %d", seed)
			})
		}
	}
}

func TestRestoreShowsNothingUntilItIsComplete(t *testing.T) {
	objects, _ := backUpLedger(t, func(*testing.T, *Cluster) {})
	other, _ := backUpLedger(t, func(*testing.T, *Cluster) {})
	runWithBackup(t, objects, func(t *testing.T, c *Cluster, restorer *backup.Client) {
		requireRestoreError := func(store objstore.Store, message string) {
			_, err := newBackupClient(c, store).Restore(t.Context())
			require.ErrorContains(t, err, message)
		}
		otherStore := memstore.New(StoreOptions)
		requireRestoreError(otherStore, "no complete backup")
		putObjects(t, otherStore, other)
		var largestName string
		for name, data := range objects {
			if strings.HasPrefix(name, "files/") && len(data) > len(objects[largestName]) {
				largestName = name
			}
		}
		require.NoError(t, restorer.Store.Delete(t.Context(), []string{largestName}))
		requireRestoreError(restorer.Store, "missing or corrupt object: "+largestName)
		corrupt := slices.Clone(objects[largestName])
		corrupt[len(corrupt)/2] ^= 1
		putObjects(t, restorer.Store, map[string][]byte{largestName: corrupt})
		requireRestoreError(restorer.Store, "checksum mismatch")
		requireRestoreError(restorer.Store, largestName)
		require.Equal(t, "0\n", queryText(startSQLClient(t, c), "SELECT count(*) FROM pg_class WHERE relname = 'ledger'"))
		requireRestoreError(otherStore, "not new")

		putObjects(t, restorer.Store, objects)
		requireRestoredLedger(t, c, restorer)
		requireRestoreError(restorer.Store, "not new")
	})
	runWithBackup(t, objects, func(t *testing.T, c *Cluster, restorer *backup.Client) {
		startSQLClient(t, c).mustRunScript("CREATE TABLE existing (id int)")
		_, err := restorer.Restore(t.Context())
		require.ErrorContains(t, err, "not new")
	})
}

func TestBackupReportsACorruptFileAndKeepsEarlierSnapshots(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		store := memstore.New(StoreOptions)
		creator := newBackupClient(s.Cluster, store)
		creator.IsIncremental, creator.Retention = true, time.Second
		first, err := creator.Create(s.ctx)
		require.NoError(t, err)
		s.writePadding(false)
		var largest objstore.Object
		require.NoError(t, objstore.VisitObjects(s.ctx, s.Store, layout.File, func(_, _ uint64, file objstore.Object) {
			if file.Size > largest.Size {
				largest = file
			}
		}))
		original, _, err := s.Store.Get(s.ctx, largest.Name)
		require.NoError(t, err)
		corrupt := slices.Clone(original)
		corrupt[len(corrupt)/2] ^= 1
		putObjects(t, s.Store, map[string][]byte{largest.Name: corrupt})
		for range 2 {
			_, err = creator.Create(s.ctx)
			require.ErrorIs(t, err, backup.ErrCorruptFile)
			require.ErrorContains(t, err, largest.Name)
		}
		listSnapshotFiles := func() []string {
			return slices.DeleteFunc(slices.Collect(maps.Keys(objstoretest.ReadObjects(t, store))), func(name string) bool { return !strings.HasSuffix(name, "/files") })
		}
		require.Len(t, listSnapshotFiles(), 3)
		target := memstore.New(StoreOptions)
		_, err = newRestorer(store, target).RestoreFiles(s.ctx, nil)
		require.ErrorIs(t, err, backup.ErrCorruptFile)
		require.ErrorContains(t, err, largest.Name)
		require.Contains(t, objstoretest.ReadObjects(t, target), cluster.RootName, "the other rows are restored")

		putObjects(t, s.Store, map[string][]byte{largest.Name: original})
		_, err = creator.Create(s.ctx)
		require.NoError(t, err)
		require.NotContains(t, listSnapshotFiles(), "snapshots/"+first.Id+"/files")
	})
}

func TestBackupReportsAFileThatLacksItsLastBlocks(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.writePadding(false)
		s.waitForLastFileWrite()
		truncatedCount, complete := 0, memstore.New(StoreOptions)
		_, err := newBackupClient(s.Cluster, complete).Create(s.ctx)
		require.NoError(t, err)
		for _, name := range listFileNames(t, complete) {
			var tag uint64
			var file lsm.FileID
			_, err := fmt.Sscanf(name, "files/%x-%d-%d", &tag, &file.Node, &file.Sequence)
			require.NoError(t, err)
			name = layout.FileName(file.Node, file.Sequence)
			original, _, err := s.Store.Get(s.ctx, name)
			require.NoError(t, err)
			if firstBlock := findFirstBlock(original, file); firstBlock != nil {
				putObjects(t, s.Store, map[string][]byte{name: firstBlock})
				_, err = newBackupClient(s.Cluster, memstore.New(StoreOptions)).Create(s.ctx)
				require.ErrorContains(t, err, name+" ("+lsm.ErrCorrupt.Error()+": it has")
				putObjects(t, s.Store, map[string][]byte{name: original})
				truncatedCount++
			}
		}
		require.Positive(t, truncatedCount)
	})
}

// waitForLastFileWrite returns when no node has written a sorted file for five checkpoint intervals. Without further
// commits, no flush or compaction then replaces a file.
func (s *scenario) waitForLastFileWrite() {
	writes := s.recordRequests(matchObjects(nil, objstore.OpPut, layout.File, memstore.BeforeEffect))
	WaitUntil(s.t, "the last flush and compaction have ended", func() bool {
		writeCount := len(writes.listHits())
		time.Sleep(5 * s.GetCheckpointInterval())
		return len(writes.listHits()) == writeCount
	})
}

// findFirstBlock returns the shortest valid proper prefix of a sorted file, or nil unless that is small.
func findFirstBlock(data []byte, file lsm.FileID) []byte {
	for length := range min(len(data), 4<<10) {
		if lsm.VerifyFile(data[:length], file) == nil {
			return data[:length]
		}
	}
	return nil
}

func TestAbandonedRestoreHidesUnusedGroupsOnlyUntilATableExists(t *testing.T) {
	markParallel(t)
	Run(t, Options{Seed: 1, NodeCount: 1}, func(t *testing.T, c *Cluster) {
		operator := c.NewProcess("operator")
		source := &restore.Source{ID: "abandoned", PartCount: 1, ReadPart: func(context.Context, int, func(*restore.Chunk) error) error { return errProcessDead }}
		require.ErrorIs(t, restore.Import(t.Context(), objstore.NewReliable(operator.Store), operator, source, func(int) {}), errProcessDead)
		getNextGroupID := func() uint32 {
			groups, peer := &cluster.PartitionGroups{}, c.State.GetView().GetNode(c.PickNode().ID).GetPeer()
			require.NoError(t, rpc.NewPool(t.Context(), operator, nil).Call(t.Context(), peer, cluster.MethodListGroups, &cluster.Empty{}, groups))
			return groups.NextId
		}
		require.Zero(t, getNextGroupID())
		startSQLClient(t, c).mustRunScript("CREATE TABLE seats (id int)")
		require.Positive(t, getNextGroupID())
	})
}

func TestFirstBackupRefusesADestinationWithACluster(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		for prefix, isRefused := range map[string]bool{"": true, "live/production/": true, "my": false} {
			store := memstore.New(StoreOptions)
			putObjects(t, store, map[string][]byte{prefix + cluster.RootName: {1}})
			_, err := newBackupClient(s.Cluster, store).Create(s.ctx)
			require.Equal(t, isRefused, err != nil, "%s: %v", prefix, err)
		}
	})
}

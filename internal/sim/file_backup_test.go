package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/history"
	"spate/internal/history/backup"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
	"spate/internal/objstore/objstoretest"
)

// newRestorer returns a client that restores from store into target.
func newRestorer(store, target objstore.Store) *backup.Client {
	return &backup.Client{Store: store, ClusterStore: target, ReportProgress: func(backup.Progress) {}}
}

// runRestoredCluster restores the files of the last snapshot up to at into a store of their own, and runs that cluster.
func (c *Cluster) runRestoredCluster(t *testing.T, store objstore.Store, at time.Time, test func(*testing.T, *Cluster)) {
	target, options := memstore.New(StoreOptions), c.options
	restorer := newRestorer(store, target)
	restorer.At, options.NodeCount = at, 2
	_, err := restorer.RestoreFiles(t.Context(), nil)
	require.NoError(t, err)
	runCluster(t, target, "", options, test)
}

func listFileNames(t *testing.T, store *memstore.Store) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(objstoretest.ReadObjects(t, store))), func(name string) bool { return !strings.HasPrefix(name, "files/") })
}

func TestIncrementalBackupCopiesNewFilesAndDeletesExpiredOnes(t *testing.T) {
	runScenarioWithHistory(t, time.Minute, func(t *testing.T, s *scenario) {
		store := memstore.New(StoreOptions)
		creator := newBackupClient(s.Cluster, store)
		creator.IsIncremental, creator.Retention = true, 25*time.Second
		putObjects(t, store, map[string][]byte{"files/foreign": {1}})
		var amounts []int64
		var times []time.Time
		var fileNames [][]string
		for range 4 {
			amounts = append(amounts, s.writeForDuration(0, 10*time.Second))
			snapshot, err := creator.Create(t.Context())
			require.NoError(t, err)
			times, fileNames = append(times, time.Unix(0, snapshot.UnixNanos)), append(fileNames, listFileNames(t, store))
		}
		require.Subset(t, fileNames[2], fileNames[0])
		require.NotSubset(t, fileNames[3], fileNames[0], "the first snapshot has expired")
		require.Contains(t, fileNames[3], "files/foreign")

		time.Sleep(10 * time.Second)
		creator.Retention = 0
		_, err := creator.Create(t.Context())
		require.NoError(t, err)
		creator.ReportProgress = func(backup.Progress) { t.Error("a file was copied twice") }
		_, err = creator.Create(t.Context())
		require.NoError(t, err)
		require.Empty(t, s.listNames(layout.BranchDirectory))

		restorer := newRestorer(store, memstore.New(StoreOptions))
		restorer.At = times[0]
		_, err = restorer.RestoreFiles(t.Context(), nil)
		require.ErrorContains(t, err, "no snapshot is that old")
		s.runRestoredCluster(t, store, times[1].Add(time.Second), func(t *testing.T, c *Cluster) {
			restored := &scenario{Cluster: c, t: t}
			restored.requireAmounts(amounts[1], 0, 0)
			restored.requireDurableAmounts(amounts[1], restored.writeForDuration(1, 10*time.Second), 0)
			snapshot := restored.readSnapshot()
			restored.requireBranchRows(restored.mustCreateBranch("copy", snapshot.instant), snapshot)
		})
	})
}

func TestBackupPinsItsFilesUntilItEndsOrExpires(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		amount, store := s.writeForDuration(0, 3*time.Second), memstore.New(StoreOptions)
		time.Sleep(3 * time.Second)
		creator := newBackupClient(s.Cluster, store)
		creator.ReportRestart = func(cause error) { t.Error(cause) }
		reads := s.holdRequests(func(p *Process, request memstore.Request) bool {
			return p.Name == "backup" && request.Operation == objstore.OpGet && strings.Contains(request.Name, "/file/") && request.Phase == memstore.BeforeEffect
		})
		creation := startCall(func() error { _, err := creator.Create(t.Context()); return err })
		reads.waitForHit(nil)
		s.writeForDuration(0, 20*time.Second)
		reads.release()
		require.NoError(t, creation.wait(t))
		s.runRestoredCluster(t, store, time.Time{}, func(t *testing.T, c *Cluster) { (&scenario{Cluster: c, t: t}).requireAmounts(amount, 0, 0) })

		killed := newBackupClient(s.Cluster, memstore.New(StoreOptions))
		process := killed.Network.(*Process)
		killed.ReportProgress = func(backup.Progress) { process.Kill(true) }
		_, err := killed.Create(process.Context())
		require.Error(t, err)
		require.NotEmpty(t, s.listNames(layout.BranchDirectory))
		time.Sleep(history.CreationTimeout + time.Minute)
		require.Empty(t, s.listNames(layout.BranchDirectory))
	})
}

func TestBackupStartsAgainAfterLosingAFileAndLeavesNoUnusedObject(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.writeForDuration(0, 3*time.Second)
		store, restartCount := memstore.New(StoreOptions), 0
		// These are the objects of an abandoned snapshot.
		putObjects(t, store, map[string][]byte{"files/0123456789abcdef-99-1": {1}, "snapshots/" + strings.Repeat("A", 26) + "/0": {1}})
		creator := newBackupClient(s.Cluster, store)
		creator.ReportRestart = func(error) { restartCount++ }
		reads := s.holdRequests(func(p *Process, request memstore.Request) bool {
			return p.Name == "backup" && request.Operation == objstore.OpGet && strings.Contains(request.Name, "/file/") && request.Phase == memstore.BeforeEffect
		})
		var snapshot *backup.Snapshot
		creation := startCall(func() (err error) { snapshot, err = creator.Create(t.Context()); return err })
		reads.waitForHit(nil)
		require.NoError(t, history.UpdateRegistry(t.Context(), s.Store, func(registry *history.Registry) error {
			registry.Branches[0].SetState(history.Branch_DELETED) // as at the expiry of the pin
			return nil
		}))
		amount := s.writeForDuration(0, 40*time.Second)
		reads.release()
		require.NoError(t, creation.wait(t))
		require.Equal(t, 1, restartCount)

		list := &backup.FileList{}
		require.NoError(t, cluster.ReadObject(t.Context(), store, "snapshots/"+snapshot.Id+"/files", list))
		const manifestAndListCount = 2
		require.Len(t, objstoretest.ReadObjects(t, store), manifestAndListCount+len(list.Files)+int(snapshot.CheckpointCount))
		s.runRestoredCluster(t, store, time.Time{}, func(t *testing.T, c *Cluster) { (&scenario{Cluster: c, t: t}).requireAmounts(amount, 0, 0) })
	})
}

func TestOnlyOneOfTwoConcurrentBackupsAddsItsSnapshot(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.writeForDuration(0, 3*time.Second)
		store := memstore.New(StoreOptions)
		slow, fast := newBackupClient(s.Cluster, store), newBackupClient(s.Cluster, store)
		var amount int64
		runConcurrentBackup := sync.OnceFunc(func() {
			amount = s.writeForDuration(0, 3*time.Second)
			_, err := fast.Create(t.Context())
			require.NoError(t, err)
		})
		slow.IsIncremental, slow.ReportProgress = true, func(progress backup.Progress) {
			if progress.Done == progress.Total {
				runConcurrentBackup()
			}
		}
		_, err := slow.Create(t.Context())
		require.ErrorContains(t, err, "another command has added a snapshot")
		s.runRestoredCluster(t, store, time.Time{}, func(t *testing.T, c *Cluster) { (&scenario{Cluster: c, t: t}).requireAmounts(amount, 0, 0) })
	})
}

func TestRestoreOfFilesReportsDamageAndContinuesAfterEachCrash(t *testing.T) {
	objects, _ := backUpLedger(t, func(*testing.T, *Cluster) {})
	Run(t, Options{Seed: 2, NodeCount: 1}, func(t *testing.T, c *Cluster) {
		store, target := memstore.New(StoreOptions), memstore.New(StoreOptions)
		putObjects(t, store, objects)
		for name, data := range objects {
			require.NoError(t, store.Delete(t.Context(), []string{name}))
			_, err := newRestorer(store, memstore.New(StoreOptions)).RestoreFiles(t.Context(), nil)
			require.Regexp(t, "no complete backup|missing or corrupt object: read "+name, err)
			putObjects(t, store, map[string][]byte{name: slices.Concat([]byte{^data[0]}, data[1:])})
			_, err = newRestorer(store, memstore.New(StoreOptions)).RestoreFiles(t.Context(), nil)
			require.ErrorContains(t, err, "checksum mismatch in "+name)
			putObjects(t, store, map[string][]byte{name: data})
		}
		_, err := newRestorer(store, c.Store).RestoreFiles(t.Context(), nil)
		require.ErrorContains(t, err, "holds a cluster or other objects")

		// Each round kills the command before one more write.
		for writeLimit := int32(1); err != nil; writeLimit++ {
			require.Less(t, writeLimit, int32(100), err)
			operator := c.NewProcess("operator")
			var writeCount atomic.Int32
			client := target.NewClient(func(_ context.Context, request memstore.Request) error {
				if request.Operation == objstore.OpPut && request.Phase == memstore.BeforeEffect && writeCount.Add(1) >= writeLimit {
					operator.Kill(true)
					return errProcessDead
				}
				return nil
			})
			_, err = newRestorer(store, client).RestoreFiles(operator.Context(), nil)
		}
		_, err = newRestorer(store, target).RestoreFiles(t.Context(), nil)
		require.NoError(t, err, "a command that was killed after its last write must continue")
		_, err = newRestorer(store, target).RestoreFiles(t.Context(), cluster.NewIdentity("s3://simulated", []byte("other authority")))
		require.ErrorContains(t, err, "holds a cluster or other objects")
		runCluster(t, target, "", Options{Seed: 3, NodeCount: 2}, func(t *testing.T, restored *Cluster) {
			require.Equal(t, ledgerResult, queryText(startSQLClient(t, restored), ledgerQuery))
			pinned := slices.DeleteFunc(slices.Clone(restored.State.GetView().Ranges), func(current *cluster.Range) bool { return !current.IsPinned })
			require.GreaterOrEqual(t, len(pinned), 15, "the boundaries of spate_split")
		})
		_, err = newRestorer(store, target).RestoreFiles(t.Context(), nil)
		require.ErrorContains(t, err, "holds a cluster or other objects")
	})
}

func TestRestoreOfRowsContinuesAfterALaterSnapshot(t *testing.T) {
	var objects [2]map[string][]byte
	var times [2]time.Time
	Run(t, Options{Seed: 1, NodeCount: 1}, func(t *testing.T, c *Cluster) {
		client, store := startSQLClient(t, c), memstore.New(StoreOptions)
		creator := newBackupClient(c, store)
		creator.IsIncremental = true
		for index, statement := range []string{"CREATE TABLE probe AS SELECT 1 AS total", "UPDATE probe SET total = 2"} {
			client.mustRunScript(statement)
			snapshot, err := creator.Create(t.Context())
			require.NoError(t, err)
			objects[index], times[index] = objstoretest.ReadObjects(t, store), time.Unix(0, snapshot.UnixNanos)
		}
	})
	runWithBackup(t, objects[0], func(t *testing.T, c *Cluster, restorer *backup.Client) {
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		restorer.ReportProgress = func(backup.Progress) { interrupt() }
		_, err := restorer.Restore(ctx)
		require.ErrorIs(t, err, context.Canceled)

		putObjects(t, restorer.Store, objects[1])
		restorer.At = times[1]
		_, err = restorer.Restore(t.Context())
		require.ErrorContains(t, err, "holds part of another backup")
		restorer.At = time.Time{}
		snapshot, err := restorer.Restore(t.Context())
		require.NoError(t, err)
		require.Equal(t, times[0].UnixNano(), snapshot.UnixNanos)
		require.Equal(t, "1\n", queryText(startSQLClient(t, c), "SELECT total FROM probe"))
	})
}

// backUpTwice returns a backup with two snapshots, in which probe.total is 1 and 2.
func backUpTwice(t *testing.T) (objects map[string][]byte, snapshots []*backup.Snapshot) {
	Run(t, Options{Seed: 1, NodeCount: 1}, func(t *testing.T, c *Cluster) {
		client, store := startSQLClient(t, c), memstore.New(StoreOptions)
		creator := newBackupClient(c, store)
		creator.IsIncremental = true
		for _, statement := range []string{"CREATE TABLE probe AS SELECT 1 AS total", "UPDATE probe SET total = 2"} {
			client.mustRunScript(statement)
			time.Sleep(5 * time.Second) // The row is then in a file.
			snapshot, err := creator.Create(t.Context())
			require.NoError(t, err)
			snapshots = append(snapshots, snapshot)
		}
		objects = objstoretest.ReadObjects(t, store)
	})
	return objects, snapshots
}

func TestRestoreOfLastSnapshotDoesNotContinueEarlierOne(t *testing.T) {
	objects, snapshots := backUpTwice(t)
	runWithBackup(t, objects, func(t *testing.T, _ *Cluster, rowRestorer *backup.Client) {
		fileRestorer := newRestorer(rowRestorer.Store, memstore.New(StoreOptions))
		for restorer, restore := range map[*backup.Client]func(context.Context) (*backup.Snapshot, error){
			rowRestorer:  rowRestorer.Restore,
			fileRestorer: func(ctx context.Context) (*backup.Snapshot, error) { return fileRestorer.RestoreFiles(ctx, nil) },
		} {
			ctx, interrupt := context.WithCancel(t.Context())
			defer interrupt()
			restorer.At, restorer.ReportProgress = time.Unix(0, snapshots[0].UnixNanos), func(backup.Progress) { interrupt() }
			_, err := restore(ctx)
			require.ErrorIs(t, err, context.Canceled)
			restorer.At = time.Time{}
			_, err = restore(t.Context())
			require.ErrorContains(t, err, "part of another")
			restorer.At = time.Unix(0, snapshots[0].UnixNanos)
			snapshot, err := restore(t.Context())
			require.NoError(t, err)
			require.Equal(t, snapshots[0].Id, snapshot.Id)
		}
	})
}

func TestRestoreAtSkipsSnapshotThatWasStillBeingRead(t *testing.T) {
	objects, snapshots := backUpTwice(t)
	runWithBackup(t, objects, func(t *testing.T, _ *Cluster, client *backup.Client) {
		last := snapshots[1]
		for nanos, expected := range map[int64]*backup.Snapshot{
			last.UnixNanos: last, last.UnixNanos + int64(2*time.Millisecond): snapshots[0], last.UnixNanos + int64(5*time.Second): last,
		} {
			restorer := newRestorer(client.Store, memstore.New(StoreOptions))
			restorer.At = time.Unix(0, nanos)
			snapshot, err := restorer.RestoreFiles(t.Context(), nil)
			require.NoError(t, err)
			require.Equal(t, expected.Id, snapshot.Id)
		}
	})
}

func TestRestoreOfRowsKeepsNotificationsOfTarget(t *testing.T) {
	store := memstore.New(StoreOptions)
	var objects map[string][]byte
	Run(t, Options{Seed: 1, NodeCount: 1}, func(t *testing.T, c *Cluster) {
		listener := startListener(t, c, c.StartProxy(), "CREATE TABLE probe (id int); LISTEN jobs")
		listener.mustRun(t, "NOTIFY jobs, 'source'")
		listener.requirePayloads(t, "source")
		_, err := newBackupClient(c, store).Create(t.Context())
		require.NoError(t, err)
		objects = objstoretest.ReadObjects(t, store)
	})
	runWithBackup(t, objects, func(t *testing.T, c *Cluster, restorer *backup.Client) {
		listener := startListener(t, c, c.StartProxy(), "LISTEN jobs")
		notify := func(payload string) {
			listener.mustRun(t, "NOTIFY jobs, '"+payload+"'")
			listener.requirePayloads(t, payload)
		}
		for index := range 3 {
			notify(fmt.Sprint("before ", index))
		}
		_, err := restorer.Restore(t.Context())
		require.NoError(t, err)
		notify("after")
	})
}

// 0.5.0 reads format version 6. It must open the manifest, for its own snapshots, and refuse the objects of later ones.
func TestOnlyTheManifestOfABackupKeepsFormatVersion6(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		store := memstore.New(StoreOptions)
		s.write(0, 1)
		_, err := newBackupClient(s.Cluster, store).Create(t.Context())
		require.NoError(t, err)
		objects := objstoretest.ReadObjects(t, store)
		require.Contains(t, objects, "manifest")
		for name, object := range objects {
			expected := layout.FormatVersion
			if name == "manifest" {
				expected = 6
			}
			require.EqualValues(t, expected, object[len(object)-layout.TrailerLength], name)
		}
	})
}

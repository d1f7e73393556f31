package sim

import (
	"crypto/rand"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/base/priority"
	"spate/internal/cluster"
	"spate/internal/history"
	"spate/internal/history/branch"
	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
	"spate/internal/sql/sqlerr"
)

// The built-in store has a reserve, and a bucket with a quota has none.
const (
	storeReserveBytes = 1 << 20
	noReserveBytes    = -1 << 40
)

// limitStore refuses PUTs while the store holds more than maxByteCount, and those into the reserve beyond reserveBytes more.
func (s *scenario) limitStore(maxByteCount, reserveBytes int64) {
	s.AddStoreHook(func(_ *Process, request memstore.Request) error {
		if request.Operation != objstore.OpPut || request.Phase != memstore.BeforeEffect {
			return nil
		}
		if excessBytes := s.Store.GetStats().ByteCount - maxByteCount; excessBytes <= 0 ||
			request.Reserve == priority.DeletionReserve && excessBytes <= reserveBytes || request.Reserve == priority.CompactionReserve && excessBytes <= reserveBytes*3/4 {
			return nil
		}
		return &objstore.ResponseError{StatusCode: http.StatusInsufficientStorage}
	})
}

// fillStore makes the store full until 2 MiB are deleted.
func (s *scenario) fillStore(hasReserve bool) {
	const excessBytes = 2 << 20
	reserveBytes := int64(noReserveBytes)
	if hasReserve {
		reserveBytes = excessBytes + storeReserveBytes
	}
	s.limitStore(s.Store.GetStats().ByteCount-excessBytes, reserveBytes)
}

// writePadding stores 6 MiB in files. With isDeleted it deletes those rows, and waits until no partition needs the files.
func (s *scenario) writePadding(isDeleted bool) {
	for id := range int64(15) {
		mutation := kv.Mutation{Key: encodeKey(ledgerIndex, 0, id)}
		if !isDeleted {
			padding := make([]byte, 400<<10)
			_, _ = rand.Read(padding)
			mutation.Value = row.AppendBytes(nil, paddingColumn, padding)
		}
		s.runAtOwner(0, func(txn kv.Txn) error { return txn.Write(s.ctx, []kv.Mutation{mutation}) })
	}
	s.writeForDuration(0, 30*time.Second)
}

func (s *scenario) requireWriteWithin(timeout time.Duration) {
	s.t.Helper()
	write := startCall(func() error { s.write(1, 1); return nil })
	time.Sleep(timeout)
	require.Len(s.t, write, 1, "the write must have committed")
}

func TestBranchDeletionFreesFullStore(t *testing.T) {
	for _, hasReserve := range []bool{true, false} {
		runScenario(t, func(t *testing.T, s *scenario) {
			s.writePadding(false)
			s.mustCreateBranch("copy", history.Latest)
			s.writePadding(true)
			s.fillStore(hasReserve)
			operator := s.NewProcess("operator")
			_, err := s.createBranch(operator, "second", history.Latest)
			require.ErrorIs(t, err, objstore.ErrFull)
			require.NoError(t, branch.Delete(s.ctx, objstore.NewReliable(operator.Store), "copy"))
			require.Empty(t, s.listNames(layout.BranchDirectory))
			s.requireWriteWithin(20 * time.Second)
			time.Sleep(20 * time.Second)
			branches, err := branch.List(s.ctx, s.Store)
			require.NoError(t, err)
			require.Empty(t, branches)
		})
	}
}

// createStoppedBranch creates the branch "copy", runs it, and deletes the padding of which it keeps the files.
func (s *scenario) createStoppedBranch() (prefix string) {
	s.writePadding(false)
	prefix = s.mustCreateBranch("copy", history.Latest)
	s.runBranch(s.t, prefix, func(*testing.T, *Cluster) {})
	s.writePadding(true)
	return prefix
}

// This test passes while its bug shows. See journal/bugs/object-storage/branch-delete-cannot-free-full-store.md.
func TestKnownBugStoppedBranchIsNotDeletedFromFullStore(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.createStoppedBranch()
		s.fillStore(false)
		require.ErrorIs(t, branch.Delete(s.ctx, objstore.NewReliable(s.NewProcess("operator").Store), "copy"), objstore.ErrFull)
	})
}

func TestBranchIsNotDeletedWithoutChallenge(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		prefix := s.createStoppedBranch()
		names := s.listNames(layout.BranchDirectory)
		s.fillStore(false)
		err := branch.Delete(s.ctx, objstore.NewReliable(s.NewProcess("operator").Store), "copy")
		require.ErrorIs(t, err, objstore.ErrFull)
		require.ElementsMatch(t, names, s.listNames(layout.BranchDirectory))

		require.ErrorContains(t, err, "delete the objects under "+prefix)
		require.NoError(t, s.Store.Delete(s.ctx, names))
		s.requireWriteWithin(20 * time.Second)
	})
}

func TestRefusedDeletionLeavesBranchIntact(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.mustCreateBranch("copy", history.Latest)
		names, operator := s.listNames(layout.BranchDirectory), s.NewProcess("operator")
		s.AddStoreHook(func(p *Process, request memstore.Request) error {
			if p == operator && request.Operation == objstore.OpDelete && request.Phase == memstore.BeforeEffect {
				return &objstore.ResponseError{StatusCode: http.StatusForbidden, Code: "AccessDenied"}
			}
			return nil
		})
		require.ErrorContains(t, branch.Delete(s.ctx, objstore.NewReliable(operator.Store), "copy"), "AccessDenied")
		time.Sleep(40 * time.Second) // two cycles of the collector
		require.Subset(t, s.listNames(layout.BranchDirectory), names)
		require.NoError(t, branch.Delete(s.ctx, s.Store, "copy"))
	})
}

func TestOverlappingDeletionsRefuseRunningBranch(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.runBranch(t, s.mustCreateBranch("copy", history.Latest), func(t *testing.T, _ *Cluster) {
			for delay := time.Duration(0); delay < 1600*time.Millisecond; delay += 100 * time.Millisecond {
				first := startCall(func() error { return branch.Delete(s.ctx, s.Store, "copy") })
				time.Sleep(delay)
				require.ErrorContains(t, branch.Delete(s.ctx, s.Store, "copy"), "is running")
				require.ErrorContains(t, first.wait(t), "is running")
			}
		})
	})
}

func TestPinOfBackupDoesNotKeepStoreFull(t *testing.T) {
	for _, hasReserve := range []bool{true, false} {
		runScenario(t, func(t *testing.T, s *scenario) {
			require.NoError(t, history.UpdateRegistry(s.ctx, s.Store, func(registry *history.Registry) error {
				registry.Branches = []*history.Branch{{Id: "backup-1", State: history.Branch_CREATING, ChangedUnixNanos: time.Now().UnixNano()}}
				return nil
			}))
			s.writePadding(false)
			s.writePadding(true)
			s.fillStore(hasReserve)
			s.requireWriteWithin(20 * time.Second)
		})
	}
}

func TestRingRetirementDoesNotBlockCollectorInFullStore(t *testing.T) {
	runScenarioWithHistory(t, history.DefaultPeriod, func(t *testing.T, s *scenario) {
		s.writePadding(false)
		s.writePadding(true)
		var isRetiring atomic.Bool
		ended, active := s.nodes[2], s.getActiveController()
		ended.Process.Kill(false)
		s.waitForOwner(2, ended)
		s.AddStoreHook(func(p *Process, request memstore.Request) error {
			_, _, isEntry := layout.Slot.ParseName(request.Name)
			if p == active && request.Operation == objstore.OpHead && isEntry && !isRetiring.Swap(true) {
				s.fillStore(false)
			}
			return nil
		})
		WaitUntil(t, "the collector reads the ring", isRetiring.Load)
		s.requireWriteWithin(20 * time.Second)
	})
}

func TestFilesOfFailedLoadDoNotKeepStoreFull(t *testing.T) {
	for name, endLoad := range map[string]func(*testing.T, *scenario, *scriptedTxn, error){
		"rolled back": func(t *testing.T, _ *scenario, load *scriptedTxn, err error) {
			require.ErrorIs(t, err, kv.ErrStoreFull)
			load.Rollback()
		},
		"owner killed": func(_ *testing.T, s *scenario, _ *scriptedTxn, _ error) { s.nodes[0].Process.Kill(false) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				s.limitStore(s.Store.GetStats().ByteCount+8<<20, 8<<20)
				load, padding := s.begin(s.nodes[2]), make([]byte, 64<<10)
				var err error
				for id := int64(0); err == nil && id < 1000; id++ {
					_, _ = rand.Read(padding)
					err = load.Write(load.ctx, []kv.Mutation{{Key: encodeKey(ledgerIndex, 0, id), Value: row.AppendBytes(nil, paddingColumn, padding)}})
				}
				endLoad(t, s, load, err)
				s.requireWriteWithin(30 * time.Second)
				s.requireDurableAmounts(0, 1, 0)
			})
		})
	}
}

func TestPauseOfStorageDoesNotLetRunningBranchBeDeleted(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		operator := s.NewProcess("operator")
		s.runBranch(t, s.mustCreateBranch("copy", history.Latest), func(t *testing.T, created *Cluster) {
			pauseChallenge := func(start, end time.Time) StoreHook {
				return func(_ *Process, request memstore.Request) error {
					if strings.HasSuffix(request.Name, cluster.ChallengeName) && !time.Now().Before(start) {
						time.Sleep(time.Until(end))
					}
					return nil
				}
			}
			// The command writes its challenge just before the pause, and its requests resume before the controller's.
			now := time.Now()
			s.AddStoreHook(pauseChallenge(now.Add(200*time.Millisecond), now.Add(6*time.Second)))
			created.AddStoreHook(pauseChallenge(now, now.Add(7*time.Second)))
			require.ErrorContains(t, branch.Delete(s.ctx, objstore.NewReliable(operator.Store), "copy"), "is running")
		})
	})
}

func TestCompactionUsesReserveAndNeverWaitsForSpace(t *testing.T) {
	for reserveBytes, expectedErr := range map[int64]error{16 << 20: nil, noReserveBytes: objstore.ErrFull} {
		runScenario(t, func(t *testing.T, s *scenario) {
			s.writePadding(false)
			s.limitStore(s.Store.GetStats().ByteCount-2<<20, reserveBytes)
			s.nodes[0].Engine.Log.StartProof()
			time.Sleep(time.Second)
			require.ErrorIs(t, s.nodes[0].Engine.CompactAll(s.ctx), expectedErr)
		})
	}
}

func TestCommitWhoseFilesFoundNoSpaceIsNoConflict(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		end := time.Now().Add(80 * time.Second)
		s.AddStoreHook(func(_ *Process, request memstore.Request) error {
			if _, _, isFile := layout.File.ParseName(request.Name); isFile && request.Operation == objstore.OpPut && time.Now().Before(end) {
				return &objstore.ResponseError{StatusCode: http.StatusInsufficientStorage}
			}
			return nil
		})
		// The last write starts an upload, and does not wait for it.
		load := s.begin(s.nodes[2]).put(2, 1)
		for id := int64(0); !objstore.NewReliable(s.nodes[0].Store).IsFull(); id++ {
			value := row.AppendBytes(nil, paddingColumn, make([]byte, 64<<10))
			require.NoError(t, load.Write(load.ctx, []kv.Mutation{{Key: encodeKey(ledgerIndex, 0, id), Value: value}}))
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(65 * time.Second)
		require.Equal(t, sqlerr.DiskFull, sqlerr.GetCode(load.commit()))
	})
}

// This test passes while its bug shows. See journal/bugs/object-storage/concurrent-index-keeps-store-full.md.
func TestKnownBugConcurrentIndexWaitsOnABucketAtItsQuota(t *testing.T) {
	markParallel(t)
	Run(t, Options{Seed: 1, NodeCount: 1}, func(t *testing.T, c *Cluster) {
		builder := startSQLClient(t, c)
		builder.mustRunScript("CREATE TABLE seats AS SELECT id, md5(id::text) label FROM generate_series(1, 2000) id")
		time.Sleep(5 * time.Second)
		(&scenario{Cluster: c}).limitStore(c.Store.GetStats().ByteCount+16<<10, noReserveBytes)
		build := sqlSession{builder}.startScript("CREATE INDEX CONCURRENTLY ON seats (label)")
		time.Sleep(100 * time.Second)
		require.True(t, objstore.NewReliable(c.PickNode().Store).IsFull())
		require.Empty(t, build, "the built-in store gives 53100 after 90 s")
	})
}

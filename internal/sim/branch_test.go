package sim

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/wal"
	"spate/internal/history"
	"spate/internal/history/branch"
	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

func runScenarioWithHistory(t *testing.T, period time.Duration, test func(*testing.T, *scenario)) {
	options := getScenarioOptions()
	options.HistoryPeriod = period
	runScenarioWithOptions(t, options, test)
}

func (s *scenario) mustCreateBranch(name string, instant hlc.Timestamp) (prefix string) {
	s.t.Helper()
	prefix, err := s.createBranch(s.NewProcess("operator"), name, instant)
	require.NoError(s.t, err)
	return prefix
}

func (s *scenario) requireBranchRows(prefix string, expected snapshotRows) {
	s.runBranch(s.t, prefix, func(t *testing.T, created *Cluster) {
		actual := created.readSnapshot().rows
		require.Equal(t, len(expected.rows), len(actual))
		for key, value := range expected.rows {
			require.Equal(t, value, actual[key], "key %x", key)
		}
	})
}

func (s *scenario) listNames(prefix string) (names []string) {
	objects, err := s.Store.List(s.ctx, prefix)
	require.NoError(s.t, err)
	for _, object := range objects {
		names = append(names, object.Name)
	}
	return names
}

func TestBranchHasBulkLoadThatNoBaseRefersTo(t *testing.T) {
	runScenarioWithHistory(t, history.DefaultPeriod, func(t *testing.T, s *scenario) {
		ingests := s.recordRequests(matchRecords(nil, memstore.AfterEffect, func(record *nodestate.Record) bool { return len(record.Ingests) > 0 }))
		before := s.readSnapshot()
		require.NoError(t, s.begin(s.nodes[0]).writeLedger(0, spilledRowCount, newAmountUpdate(1, 200)).put(1, 7).commit())
		ingests.waitForHit(nil)
		loaded := s.readSnapshot()
		s.Split(t, encodeRoute(0, spilledRowCount/2))
		s.move(encodeRoute(0), s.nodes[1])
		require.NoError(t, s.begin(s.nodes[0]).writeLedger(0, spilledRowCount, kv.Mutation{}).commit())
		s.KillNodes()
		s.writeForDuration(0, 30*time.Second)
		s.requireBranchRows(s.mustCreateBranch("before", before.instant), before)
		s.requireBranchRows(s.mustCreateBranch("loaded", loaded.instant), loaded)
	})
}

func TestBranchAndParentAreIndependent(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		amount := s.writeForDuration(0, time.Second)
		time.Sleep(3 * time.Second) // The amount is now only in a file.
		prefix := s.mustCreateBranch("copy", history.Latest)
		parentAmount := s.writeForDuration(0, 15*time.Second)
		getPinnedBytes := func() int64 {
			status, err := s.Admin.GetStatus(s.ctx)
			require.NoError(t, err)
			return status.History.BranchByteCount
		}
		require.Positive(t, getPinnedBytes())
		s.runBranch(t, prefix, func(t *testing.T, c *Cluster) {
			created := &scenario{Cluster: c, t: t}
			created.requireAmounts(amount, 0, 0)
			require.ErrorContains(t, branch.Delete(s.ctx, s.Store, "copy"), "is running")
			created.requireDurableAmounts(amount, created.writeForDuration(1, 15*time.Second), 0)
			_, err := c.createBranch(c.NewProcess("operator"), "nested", history.Latest)
			require.ErrorContains(t, err, "a branch cannot have branches")
		})
		require.Zero(t, s.getView().Counters.Seals)
		require.NoError(t, branch.Delete(s.ctx, s.Store, "copy"))
		require.Empty(t, s.listNames(layout.BranchDirectory))
		WaitUntil(t, "the pins have ended", func() bool { time.Sleep(time.Second); return getPinnedBytes() == 0 })
		s.requireDurableAmounts(parentAmount, 0, 0)
	})
}

func TestCollectionWaitsForBranchCreation(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.writeForDuration(0, time.Second)
		time.Sleep(3 * time.Second)
		expected, operator := s.readSnapshot(), s.NewProcess("operator")
		lastWrite := s.holdRequests(func(p *Process, request memstore.Request) bool {
			return p == operator && strings.HasSuffix(request.Name, "inherited-files")
		})
		var prefix string
		creation := startCall(func() (err error) { prefix, err = s.createBranch(operator, "slow", history.Latest); return err })
		lastWrite.waitForHit(nil)
		s.writeForDuration(0, 20*time.Second)
		lastWrite.release()
		require.NoError(t, creation.wait(t))
		s.requireBranchRows(prefix, expected)
	})
}

func TestInterruptedBranchCommandsLeakNothing(t *testing.T) {
	Run(t, Options{Seed: *firstSeed, NodeCount: 1, LogRetention: time.Minute, OmitsWitnesses: true}, func(t *testing.T, c *Cluster) {
		s := &scenario{Cluster: c, t: t}
		s.write(0, 1)
		// Each round kills the operator after one more write of a creation and a deletion.
		for writeLimit, isKilled := int32(1), true; isKilled; writeLimit++ {
			operator, name := s.NewProcess("operator"), fmt.Sprint("branch", writeLimit)
			var writeCount atomic.Int32
			s.AddStoreHook(func(p *Process, request memstore.Request) error {
				isWrite := request.Operation == objstore.OpPut || request.Operation == objstore.OpDelete
				if p == operator && isWrite && request.Phase == memstore.AfterEffect && writeCount.Add(1) == writeLimit {
					operator.Kill(true)
				}
				return nil
			})
			_, err := s.createBranch(operator, name, history.Latest)
			if err == nil {
				err = branch.Delete(operator.Context(), objstore.NewReliable(operator.Store), name)
			}
			isKilled = operator.IsDead()
			require.True(t, isKilled || err == nil, err)
		}
		time.Sleep(history.CreationTimeout + time.Minute)
		descriptions, err := branch.List(s.ctx, s.Store)
		require.NoError(t, err)
		expected, stateCounts := s.readSnapshot(), map[string]int{}
		for _, description := range descriptions {
			if stateCounts[description.State]++; description.State == "ready" {
				s.requireBranchRows(description.Prefix, expected)
			}
			require.Contains(t, s.listNames(description.Prefix), description.Prefix+"cluster/inherited-files", "an earlier crash leaves no entry")
			require.NoError(t, branch.Delete(s.ctx, s.Store, description.Name))
		}
		require.Positive(t, stateCounts["ready"])
		require.Empty(t, s.listNames(layout.BranchDirectory))
	})
}

func TestBranchDeletionEndsAlthoughOnlyItsCommandFoundTheStoreFull(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.mustCreateBranch("copy", history.Latest)
		time.Sleep(20 * time.Second)
		operator := s.NewProcess("operator")
		s.AddStoreHook(func(process *Process, request memstore.Request) error {
			if process == operator && request.Operation == objstore.OpPut && request.Phase == memstore.BeforeEffect {
				return &objstore.ResponseError{StatusCode: http.StatusInsufficientStorage}
			}
			return nil
		})
		require.NoError(t, branch.Delete(s.ctx, objstore.NewReliable(operator.Store), "copy"))
		time.Sleep(20 * time.Second)
		branches, err := branch.List(s.ctx, s.Store)
		require.NoError(t, err)
		require.Empty(t, branches)
	})
}

func TestBranchCreationReportsItsCause(t *testing.T) {
	runScenarioWithHistory(t, 2*time.Minute, func(t *testing.T, s *scenario) {
		s.writeForDuration(0, 12*time.Second)
		snapshot := s.readSnapshot()
		s.writeForDuration(0, 15*time.Second)
		requireFailure := func(instant hlc.Timestamp, cause string) {
			t.Helper()
			_, err := s.createBranch(s.NewProcess("operator"), fmt.Sprint("failed", time.Now().UnixNano()), instant)
			require.ErrorContains(t, err, cause)
			require.Empty(t, s.listNames(layout.BranchDirectory))
		}
		requireFailure(snapshot.instant-hlc.Timestamp(time.Minute), "outside the history, which starts at 2000-01-01T00:00:00")
		for cause, directory := range map[string]string{"holds slot": "_history/log/", "storage has lost": "/file/"} {
			objects := map[string][]byte{}
			for _, name := range s.listNames("") {
				if strings.Contains(name, fmt.Sprint(directory, s.nodes[0].ID, "/")) {
					objects[name], _, _ = s.Store.Get(s.ctx, name)
					require.NoError(t, s.Store.Delete(s.ctx, []string{name}))
				}
			}
			requireFailure(snapshot.instant, cause)
			putObjects(t, s.Store, objects)
		}
		prefix := s.mustCreateBranch("first", snapshot.instant)
		err := branch.Create(s.ctx, s.Store, branch.Request{ID: "other", Name: "first"})
		require.ErrorContains(t, err, `branch "first" already exists`)
		require.ErrorIs(t, branch.Delete(s.ctx, s.Store, "second"), branch.ErrNotFound)
		s.requireBranchRows(prefix, snapshot)
	})
}

func TestBranchReissuesNoSequenceValueAndHasNoCredentialsOrSessionLocks(t *testing.T) {
	runScenarioWithHistory(t, history.DefaultPeriod, func(t *testing.T, s *scenario) {
		logIn := func(c *Cluster) error {
			config, err := pgconn.ParseConfig("host=proxy user=clerk password=secret dbname=spate sslmode=disable")
			require.NoError(t, err)
			c.NewProcess("clerk").configureDialing(config, c.ListProxies()[0])
			_, err = pgconn.ConnectConfig(c.ctx, config)
			return err
		}
		client := startSQLClient(t, s.Cluster)
		client.mustRunScript("CREATE SEQUENCE numbers; CREATE USER clerk PASSWORD 'secret'")
		client.mustRunScript("SELECT pg_advisory_lock(5)")
		instant := s.readSnapshot().instant
		// On a node with a slow clock, a row with this value could still commit below the instant.
		taken := parseInteger(client.mustRunScript("SELECT nextval('numbers')")[0].Rows[0][0])
		client.mustRunScript("DROP SEQUENCE numbers")
		s.runBranch(t, s.mustCreateBranch("copy", instant), func(t *testing.T, c *Cluster) {
			require.Equal(t, "t|t\n", queryText(startSQLClient(t, c), fmt.Sprint("SELECT pg_try_advisory_lock(5), nextval('numbers') > ", taken)))
			require.Equal(t, "28P01", getSQLState(logIn(c)))
		})
		require.NoError(t, logIn(s.Cluster))
	})
}

func TestBranchOfEarlierInstantNeedsNoCurrentCheckpoint(t *testing.T) {
	runScenarioWithHistory(t, history.DefaultPeriod, func(t *testing.T, s *scenario) {
		client := startSQLClient(t, s.Cluster)
		client.mustRunScript("CREATE SEQUENCE numbers; CREATE TABLE orders AS SELECT 1 AS id")
		instant := s.readSnapshot().instant
		taken := parseInteger(client.mustRunScript("INSERT INTO orders VALUES (2) RETURNING nextval('numbers')")[0].Rows[0][0])
		for account := range int64(len(s.nodes)) {
			s.write(account, 1)
		}
		time.Sleep(5 * time.Second)
		s.pauseAllControllers()
		for _, node := range s.getView().Nodes {
			s.findNode(node.Id).Process.Kill(true)
			s.loseObjects(layout.Checkpoint.Name(node.Id, node.Checkpoint.GetSequence()))
		}
		s.runBranch(t, s.mustCreateBranch("rescue", instant), func(t *testing.T, c *Cluster) {
			query := fmt.Sprint("SELECT id, now() < '2000-01-02', nextval('numbers') > ", taken, " FROM orders")
			require.Equal(t, "1|t|t\n", queryText(startSQLClient(t, c), query))
		})
	})
}

func TestHistoryLevelsOffAtItsPeriod(t *testing.T) {
	const period = 20 * time.Second
	runScenarioWithHistory(t, period, func(t *testing.T, s *scenario) {
		expired := s.readSnapshot()
		s.writeForDuration(0, 2*period)
		earlyCount := s.Store.GetStats().ObjectCount
		s.writeForDuration(0, 4*period)
		recent := s.readSnapshot()
		s.writeForDuration(0, period*3/4)
		require.Less(t, s.Store.GetStats().ObjectCount, earlyCount*5/4)
		s.requireBranchRows(s.mustCreateBranch("recent", recent.instant), recent)
		_, err := s.createBranch(s.NewProcess("operator"), "expired", expired.instant)
		require.ErrorIs(t, err, history.ErrOutsideHistory)
	})
}

func TestFullStoreDiscardsHistory(t *testing.T) {
	runScenarioWithHistory(t, history.DefaultPeriod, func(t *testing.T, s *scenario) {
		for range 10 {
			padding := make([]byte, 400<<10)
			_, _ = rand.Read(padding)
			s.runAtOwner(0, func(txn kv.Txn) error {
				return txn.Write(s.ctx, []kv.Mutation{{Key: getAccountKey(0), Value: row.AppendBytes(nil, paddingColumn, padding)}})
			})
			s.writeForDuration(0, time.Second)
		}
		s.writeForDuration(0, 20*time.Second)
		maxByteCount := s.Store.GetStats().ByteCount - 2<<20
		s.AddStoreHook(func(_ *Process, request memstore.Request) error {
			if request.Operation == objstore.OpPut && request.Phase == memstore.BeforeEffect && s.Store.GetStats().ByteCount > maxByteCount {
				return &objstore.ResponseError{StatusCode: http.StatusInsufficientStorage}
			}
			return nil
		})
		write := startCall(func() error { s.write(0, 1); return nil })
		time.Sleep(15 * time.Second)
		require.Len(t, write, 1, "the write must have committed")
		s.requireAmounts(1, 0, 0)
	})
}

func TestPausedCollectorDoesNotEndArchivedLogEarly(t *testing.T) {
	runScenarioWithHistory(t, history.DefaultPeriod, func(t *testing.T, s *scenario) {
		resumed := make(chan struct{})
		paused := history.NewKeeper(history.Config{
			Store: objstore.NewReliable(s.Store), Period: history.DefaultPeriod,
			RefreshView: func(ctx context.Context) (*cluster.View, error) { <-resumed; return s.State.Refresh(ctx) },
		})
		update := startCall(func() error { _, err := paused.Update(s.ctx, nil, false); return err })
		time.Sleep(time.Second)
		s.writeForDuration(0, 2*time.Second)
		expected := s.readSnapshot()
		s.nodes[0].Process.Kill(false)
		s.waitForRemoval(s.nodes[0])
		close(resumed)
		require.ErrorIs(t, update.wait(t), objstore.ErrPreconditionFailed)
		lastPacks := slices.DeleteFunc(s.listNames(fmt.Sprintf("_history/log/%d/", s.nodes[0].ID)), func(name string) bool {
			return !strings.Contains(name, fmt.Sprint(uint64(math.MaxUint64)))
		})
		require.Len(t, lastPacks, 1)
		s.requireBranchRows(s.mustCreateBranch("copy", expected.instant), expected)
	})
}

func TestHistoryContinuesAfterLostSegment(t *testing.T) {
	runScenarioWithHistory(t, history.DefaultPeriod, func(t *testing.T, s *scenario) {
		s.writeForDuration(0, 3*time.Second)
		before := s.readSnapshot()
		s.writeForDuration(0, 10*time.Second)
		archiving := s.holdRequests(func(_ *Process, request memstore.Request) bool { return request.Name == "_history/index" })
		archiving.waitForHit(nil)
		sequence := s.nodes[0].GetDurableSlot()/wal.SlotsPerSegment + 1
		s.writeForDuration(0, 25*time.Second)
		lost := s.readSnapshot()
		s.writeForDuration(0, 3*time.Second)
		require.NoError(t, s.Store.Delete(s.ctx, wal.ListObjectNames(s.nodes[0].ID, sequence)))
		archiving.release()
		s.writeForDuration(0, 10*time.Second)
		after := s.readSnapshot()
		s.waitForTruncation(s.nodes[0])
		_, err := s.createBranch(s.NewProcess("operator"), "lost", lost.instant)
		require.ErrorIs(t, err, objstore.ErrNotFound)
		s.requireBranchRows(s.mustCreateBranch("before", before.instant), before)
		s.requireBranchRows(s.mustCreateBranch("after", after.instant), after)
	})
}

func TestBranchSkipsEmptyLogThatWasRemovedBeforeItWasArchived(t *testing.T) {
	runScenarioWithHistory(t, history.DefaultPeriod, func(t *testing.T, s *scenario) {
		expected, active := s.readSnapshot(), s.getActiveController()
		s.holdRequests(func(p *Process, request memstore.Request) bool {
			return p == active && request.Name == "_history/index"
		}).waitForHit(nil)
		registered := &cluster.RegisterResponse{}
		require.NoError(t, s.State.CallController(s.ctx, cluster.MethodRegister, &cluster.RegisterRequest{Address: "absent:rpc", Token: []byte{1}}, registered))
		WaitUntil(t, "the node is removed", func() bool { return s.getView().GetNode(registered.Node) == nil })
		s.requireBranchRows(s.mustCreateBranch("copy", expected.instant), expected)
	})
}

func TestBranchOfLatestInstantRestartsWhenItsLogsAreCollected(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		expected, operator := s.readSnapshot(), s.NewProcess("operator")
		reads := s.holdRequests(matchObjects(operator, objstore.OpGet, layout.Slot, memstore.BeforeEffect))
		var prefix string
		creation := startCall(func() (err error) { prefix, err = s.createBranch(operator, "slow", history.Latest); return err })
		reads.waitForHit(nil)
		s.nodes[0].Process.Kill(false)
		s.waitForRemoval(s.nodes[0])
		reads.release()
		require.NoError(t, creation.wait(t))
		s.requireBranchRows(prefix, expected)
	})
}

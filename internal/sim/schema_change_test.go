package sim

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/objstore/memstore"
	"spate/internal/txn/catalog"
)

const changedObject kv.ObjectID = 20000

func (s *scenario) beginSchemaChange() *scriptedTxn {
	change := s.begin(s.nodes[0])
	require.NoError(s.t, change.LockCatalog(s.ctx))
	require.NoError(s.t, change.WriteCatalog(s.ctx, changedObject, []byte("changed")))
	return change
}

func (s *scenario) requireChangeOnNodes(nodeCount int) {
	WaitUntil(s.t, "every node is ready", func() bool { return len(s.ListNodes()) == nodeCount })
	for _, node := range s.ListNodes() {
		require.Equal(s.t, "changed", string(s.begin(node).GetCatalog().Objects[changedObject]))
	}
}

func TestNodeJoinsDuringOpenSchemaChange(t *testing.T) {
	options := getScenarioOptions()
	options.IsPlacementManual = true
	runScenarioWithOptions(t, options, func(t *testing.T, s *scenario) {
		change := s.beginSchemaChange()
		require.NoError(t, s.Admin.Scale(s.ctx, 4))
		WaitUntil(t, "the new node is ready", func() bool { return len(s.ListNodes()) == 4 })
		joined := s.ListNodes()[3]
		require.NotContains(t, s.begin(joined).GetCatalog().Objects, changedObject)
		s.move(encodeRoute(1), joined)
		s.write(1, 1)
		require.NoError(t, change.commit())
		s.requireChangeOnNodes(4)
	})
}

func TestNodeThatJoinsDuringCommitOfSchemaChangeLoadsIt(t *testing.T) {
	options := getScenarioOptions()
	options.IsPlacementManual = true
	runScenarioWithOptions(t, options, func(t *testing.T, s *scenario) {
		// The range lock stops the commit after it has listed the nodes.
		change, reader := s.beginSchemaChange().put(0, 1), s.begin(s.nodes[0])
		_, err := scanAll(s.ctx, reader, kv.ScanRequest{Span: getIndexSpan(accountIndex), ReadOptions: kv.ReadOptions{Mode: kv.Shared}})
		require.NoError(t, err)
		commit := startCall(change.commit)
		commit.requireBlocked(t)
		require.NoError(t, s.Admin.Scale(s.ctx, 4))
		WaitUntil(t, "the new node has registered", func() bool { return len(s.ListAllNodes()) == 4 })
		time.Sleep(time.Second)
		reader.Rollback()
		require.NoError(t, commit.wait(t))
		s.requireChangeOnNodes(4)
	})
}

func TestWaitForEarlierWritersFollowsLostOutcome(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		writer := s.begin(s.nodes[1]).put(1, 1)
		writer.UseCatalog([]kv.ObjectID{changedObject})
		require.NoError(t, writer.confirm())
		writer.CompleteStatements(false)
		change := s.begin(s.nodes[0])
		require.NoError(t, change.LockCatalog(s.ctx))
		require.NoError(t, change.ExtendCatalog(s.ctx, changedObject, []byte("changed")))
		prepare := s.holdRequests(matchRecords(s.nodes[1].Process, memstore.AfterEffect, isPrepare))
		commit := startCall(change.commit)
		prepare.waitForHit(nil)
		s.nodes[0].Process.SetCut(s.nodes[1].Process, true)
		prepare.release()
		WaitUntil(t, "the change has committed", func() bool { return s.begin(s.nodes[2]).GetCatalog().Objects[changedObject] != nil })
		wait := startCall(func() error { return s.begin(s.nodes[2]).WaitForEarlierWriters(s.ctx, changedObject) })
		wait.requireBlocked(t)
		s.nodes[0].Process.SetCut(s.nodes[1].Process, false)
		require.NoError(t, writer.commit())
		require.NoError(t, wait.wait(t))
		require.NoError(t, commit.wait(t))
	})
}

func TestSchemaChangeWaitsBrieflyForOpenWriters(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		const archiveRows = "INSERT INTO archive SELECT to_jsonb(counters) FROM counters"
		active := s.openSession("CREATE TABLE archive (document jsonb)", "BEGIN", archiveRows)
		idle := s.openSession("BEGIN", archiveRows)
		migration := s.openSession().startScript("CREATE INDEX ON counters (total)")
		time.Sleep(time.Second)
		migration.requireBlocked(t)
		active.requireRows("COMMIT")
		require.NoError(t, migration.wait(t))
		idle.requireSQLState("40001", "COMMIT")
	})
}

func TestRepeatedCatalogReadOfCommitBlocksNoOtherDatabase(t *testing.T) {
	const readObject, unreadObject = changedObject + 1, changedObject + 2
	for _, laterObject := range []kv.ObjectID{unreadObject, readObject} {
		runScenarioWithOptions(t, getScenarioOptions(), func(t *testing.T, s *scenario) {
			beginChange := func(database, object kv.ObjectID) *scriptedTxn {
				change := s.begin(s.nodes[0])
				require.NoError(t, change.LockDatabaseCatalog(s.ctx, database))
				require.NoError(t, change.WriteCatalog(s.ctx, object, []byte("changed")))
				return change
			}
			migration := beginChange(1, changedObject)
			readContext, finishRead := context.WithCancel(s.ctx)
			defer finishRead()
			migration.UseCatalogResult([]kv.ObjectID{readObject}, func(context.Context, *kv.Catalog) bool {
				<-readContext.Done()
				return true
			})
			require.NoError(t, beginChange(2, readObject).commit())
			commit := startCall(migration.commit)
			commit.requireBlocked(t)
			require.NoError(t, startCall(beginChange(2, laterObject).commit).wait(t))
			time.Sleep(convergenceDelay) // The read must outlast coordinator.commitRecheckTimeout, or the commit repeats it and accepts laterObject too.
			finishRead()
			if err := commit.wait(t); laterObject == readObject {
				require.ErrorAs(t, err, new(*kv.RetryError))
			} else {
				require.NoError(t, err)
			}
		})
	}
}

func TestCommitRepeatsCatalogReadsAfterWaitForJoinLock(t *testing.T) {
	const readObject, resultCount = changedObject + 1, 3
	for _, test := range []struct {
		isUnchanged, expectsCommit bool
		checkDuration              time.Duration
		expectedCheckCount         int
	}{{true, true, 0, resultCount}, {false, false, 0, resultCount}, {true, false, time.Second, 1}} {
		runScenarioWithOptions(t, getScenarioOptions(), func(t *testing.T, s *scenario) {
			migration, other, checkCount := s.begin(s.nodes[0]), s.begin(s.nodes[0]), 0
			require.NoError(t, migration.LockDatabaseCatalog(s.ctx, 1))
			require.NoError(t, migration.WriteCatalog(s.ctx, changedObject, []byte("changed")))
			for range resultCount {
				migration.UseCatalogResult([]kv.ObjectID{readObject}, func(context.Context, *kv.Catalog) bool {
					checkCount++
					time.Sleep(test.checkDuration)
					return test.isUnchanged
				})
			}
			require.NoError(t, other.LockDatabaseCatalog(s.ctx, 2))
			require.NoError(t, other.WriteCatalog(s.ctx, readObject, []byte("changed")))
			_, err := other.Get(s.ctx, catalog.EncodeKey(catalog.JoinLockEntryID), kv.ReadOptions{Mode: kv.Exclusive})
			require.NoError(t, err)
			commit := startCall(migration.commit)
			commit.requireBlocked(t)
			require.NoError(t, other.commit())
			if err := commit.wait(t); test.expectsCommit {
				require.NoError(t, err)
			} else {
				require.ErrorAs(t, err, new(*kv.RetryError))
			}
			require.Equal(t, test.expectedCheckCount, checkCount)
		})
	}
}

package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/objstore/memstore"
)

// These transactions use one node and have met no other, so they would end without the central mutex.

func TestLocalWriterFollowsPreparedReader(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		prepare := s.holdRequests(matchRecords(s.nodes[1].Process, memstore.BeforeEffect, isPrepare))
		writer, reader := s.begin(s.nodes[0]).put(0, 5), s.begin(s.nodes[0]).put(1, 1)
		reader.read(0, kv.Snapshot)
		readerCommit := startCall(reader.commit)
		prepare.waitForHit(nil)
		writerCommit := startCall(writer.commit)
		writerCommit.requireBlocked(t)
		prepare.release()
		require.NoError(t, readerCommit.wait(t))
		require.NoError(t, writerCommit.wait(t))
		s.requireDurableAmounts(5, 1)
	})
}

func TestSnapshotWithoutReadsDoesNotPassSchemaChange(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		const object kv.ObjectID = 1000
		txn := s.begin(s.nodes[0])
		defer txn.Rollback()
		txn.UseCatalog([]kv.ObjectID{object})
		s.runAtOwner(0, func(change kv.Txn) error {
			if err := change.LockCatalog(s.ctx); err != nil {
				return err
			}
			return change.WriteCatalog(s.ctx, object, []byte{})
		})
		s.write(0, 1)
		_, err := txn.Get(s.ctx, getAccountKey(0), kv.ReadOptions{Mode: kv.Exclusive})
		requireRetryable(t, kv.SchemaChange, err)
	})
}

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/objstore/memstore"
)

// trainReadSite returns a site whose reads take adaptive locks on node 0 for the next second.
func (s *scenario) trainReadSite() kv.ReadSite {
	site, key := kv.NewReadSite(), encodeKey(counterIndex, 0)
	for range 9 {
		loser := s.begin(s.nodes[0])
		_, err := loser.Get(s.ctx, key, kv.ReadOptions{Site: site})
		require.NoError(s.t, err)
		s.runAtOwner(0, func(txn kv.Txn) error { return putAmount(s.ctx, txn, key, 1) })
		_, err = loser.Get(s.ctx, key, kv.ReadOptions{Mode: kv.Exclusive})
		requireRetryable(s.t, kv.Conflict, err)
		loser.Rollback()
	}
	return site
}

func (x *scriptedTxn) readFirstAccount(options kv.ReadOptions) ([]byte, error) {
	x.AllowAdaptiveLocks(true)
	return x.Get(x.ctx, getAccountKey(0), options)
}

// stayActive reads another account for two seconds.
func (x *scriptedTxn) stayActive(account int64) {
	for range 5 {
		time.Sleep(400 * time.Millisecond)
		_, err := x.Get(x.ctx, encodeKey(ledgerIndex, account), kv.ReadOptions{})
		require.NoError(x.t, err)
	}
}

func TestAdaptiveLockChangesNoResult(t *testing.T) {
	for name, test := range map[string]struct {
		options     kv.ReadOptions
		lockTimeout time.Duration
	}{
		"no wait":      {options: kv.ReadOptions{Mode: kv.Exclusive, Wait: kv.NoWait}},
		"skip locked":  {options: kv.ReadOptions{Mode: kv.Shared, Wait: kv.Skip}},
		"candidate":    {options: kv.ReadOptions{Mode: kv.Unlocked}},
		"lock timeout": {options: kv.ReadOptions{Mode: kv.Exclusive}, lockTimeout: 10 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				site, reader, locker := s.trainReadSite(), s.begin(s.nodes[0]), s.begin(s.nodes[0])
				_, err := reader.readFirstAccount(kv.ReadOptions{Site: site})
				require.NoError(t, err)
				locker.SetLockTimeout(test.lockTimeout)
				value, err := locker.readFirstAccount(test.options)
				require.NoError(t, err)
				require.NotNil(t, value)
				require.NoError(t, locker.put(0, 1).commit())
				requireRetryable(t, kv.Conflict, reader.put(1, 1).commit())
			})
		})
	}
}

func TestAdaptiveLockUnderSharedLockExpires(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		site, reader := s.trainReadSite(), s.begin(s.nodes[0])
		_, err := reader.readFirstAccount(kv.ReadOptions{Site: site})
		require.NoError(t, err)
		reader.read(0, kv.Shared)
		other := s.begin(s.nodes[0])
		read := startCall(func() error {
			_, err := other.readFirstAccount(kv.ReadOptions{Mode: kv.Shared})
			return err
		})
		reader.stayActive(0)
		require.NotEmpty(t, read)
		require.NoError(t, read.wait(t))
		_, err = other.readFirstAccount(kv.ReadOptions{Mode: kv.Exclusive, Wait: kv.NoWait})
		require.ErrorIs(t, err, kv.ErrLockUnavailable)
	})
}

func TestAdaptiveLockWaitsAtMostOneSecondForActiveHolder(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		site, holder := s.trainReadSite(), s.begin(s.nodes[0]).put(0, 1)
		read := startCall(func() error {
			_, err := s.begin(s.nodes[0]).readFirstAccount(kv.ReadOptions{Site: site})
			return err
		})
		read.requireBlocked(t)
		holder.stayActive(0)
		require.NotEmpty(t, read)
		require.NoError(t, read.wait(t))
	})
}

func TestScanOfRetryStopsWaitingForWriterBehindIdleReader(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		key, holder, deleter := getAccountKey(0), s.begin(s.nodes[0]), s.begin(s.nodes[0])
		_, err := holder.Get(s.ctx, key, kv.ReadOptions{Mode: kv.Shared, Columns: row.Existence, LocksKeys: true})
		require.NoError(t, err)
		deletion := startCall(func() error { return deleter.Write(s.ctx, []kv.Mutation{{Key: key}}) })
		deletion.requireBlocked(t)
		retry := s.beginWith(s.nodes[0], kv.Options{LockReads: true})
		scan := startCall(func() error {
			_, err := scanAll(s.ctx, retry, kv.ScanRequest{Span: getIndexSpan(accountIndex)})
			return err
		})
		holder.stayActive(0)
		require.Empty(t, scan, "the scan must stay queued while holder is active")
		time.Sleep(1500 * time.Millisecond)
		require.NotEmpty(t, scan, "the scan must end once holder is idle")
		require.NoError(t, scan.wait(t))

		holder.Rollback()
		require.NoError(t, deletion.wait(t))
		require.NoError(t, deleter.commit())
		requireRetryable(t, kv.Conflict, retry.put(1, 1).commit())
	})
}

func TestRetryLockLastsWhileTransactionIsActiveOnAnotherNode(t *testing.T) {
	for name, coordinator := range map[string]int{"local lock": 0, "remote lock": 1} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				retry := s.beginWith(s.nodes[coordinator], kv.Options{LockReads: true})
				retry.read(0, kv.Snapshot)
				addition := s.startAddition(1, 0)
				retry.stayActive(1)
				require.NoError(t, retry.put(1, 1).commit())
				require.NoError(t, addition.wait(t))
			})
		})
	}
}

func TestRetryWithManyReadsDoesNotConflictWithOtherKeys(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		retry := s.beginWith(s.nodes[0], kv.Options{LockReads: true})
		batch := make([][]byte, s.nodes[0].Engine.MaxTransactionBytes/600)
		for index := range batch {
			batch[index] = encodeKey(ledgerIndex, 0, 2*int64(index))
		}
		_, err := retry.GetBatch(s.ctx, batch, kv.ReadOptions{Columns: row.Existence})
		require.NoError(t, err)
		s.runAtOwner(0, func(txn kv.Txn) error {
			return putAmount(s.ctx, txn, encodeKey(ledgerIndex, 0, 2*int64(len(batch))-3), 1)
		})
		write := startCall(func() error { return putAmount(s.ctx, s.begin(s.nodes[0]), batch[len(batch)-1], 1) })
		write.requireBlocked(t)
		require.NoError(t, retry.put(0, 1).commit())
		require.NoError(t, write.wait(t))
	})
}

func TestSharedLockLastsUntilOutcome(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		holder := s.begin(s.nodes[0])
		holder.read(0, kv.Shared)
		prepare := s.holdRequests(matchRecords(s.nodes[1].Process, memstore.BeforeEffect, isPrepare))
		commit := startCall(holder.put(1, 1).commit)
		prepare.waitForHit(nil)
		var calls []pendingCall
		for _, options := range []kv.Options{{MayTakeOverLocks: true}, {}} {
			call := startCall(func() error {
				return runOnce(s.ctx, s.nodes[0].Engine, options, func(txn kv.Txn) error {
					_, err := txn.Get(s.ctx, getAccountKey(0), kv.ReadOptions{Mode: kv.Exclusive})
					return err
				})
			})
			call.requireBlocked(t)
			calls = append(calls, call)
		}
		prepare.release()
		for _, call := range append(calls, commit) {
			require.NoError(t, call.wait(t))
		}
	})
}

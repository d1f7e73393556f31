package sim

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/engine/nodestate"
	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/kv/tuning"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

// A scenario's nodes spill a statement from 2 MiB, and refuse a lock table of 16 MiB.
const (
	spilledRowCount   = 12_000
	oversizedRowCount = 90_000
)

// visitLedgerBatches passes the keys of the first rowCount ledger rows of account to visit.
func visitLedgerBatches(account, rowCount int64, visit func(batch [][]byte)) {
	const batchSize = 1000
	for first := int64(0); first < rowCount; first += batchSize {
		var batch [][]byte
		for id := first; id < min(first+batchSize, rowCount); id++ {
			batch = append(batch, encodeKey(ledgerIndex, account, id))
		}
		visit(batch)
	}
}

// writeLedger applies each of templates to the first rowCount ledger rows of account.
func (x *scriptedTxn) writeLedger(account, rowCount int64, templates ...kv.Mutation) *scriptedTxn {
	visitLedgerBatches(account, rowCount, func(batch [][]byte) {
		var mutations []kv.Mutation
		for _, key := range batch {
			for _, mutation := range templates {
				mutation.Key = key
				mutations = append(mutations, mutation)
			}
		}
		require.NoError(x.t, x.Write(x.ctx, mutations))
	})
	return x
}

func (x *scriptedTxn) lockLedger(account, rowCount int64) *scriptedTxn {
	visitLedgerBatches(account, rowCount, func(batch [][]byte) {
		_, err := x.GetBatch(x.ctx, batch, kv.ReadOptions{Mode: kv.Exclusive})
		require.NoError(x.t, err)
	})
	return x
}

func (x *scriptedTxn) readLedgerRow(account, id int64, columns row.Mask) *scriptedTxn {
	_, err := x.Get(x.ctx, encodeKey(ledgerIndex, account, id), kv.ReadOptions{Columns: columns})
	require.NoError(x.t, err)
	return x
}

func (s *scenario) tryLedgerLock(id int64) error {
	rival := s.begin(s.nodes[1])
	defer rival.Rollback()
	_, err := rival.Get(s.ctx, encodeKey(ledgerIndex, 0, id), kv.ReadOptions{Mode: kv.Exclusive, Wait: kv.NoWait})
	return err
}

func newAmountUpdate(amount int64, paddingBytes int) kv.Mutation {
	return kv.Mutation{Value: row.AppendBytes(encodeAmount(amount), paddingColumn, make([]byte, paddingBytes)), Columns: row.GetMask(amountColumn)}
}

func TestRolledBackSpillIsValidatedOnlyInOwnedPartitions(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.move(encodeRoute(2), s.nodes[0])
		for _, isOverwritten := range []bool{false, true} {
			large := s.begin(s.nodes[0])
			savepoint := large.CreateSavepoint()
			large.writeLedger(0, spilledRowCount, newAmountUpdate(1, 0)).writeLedger(2, spilledRowCount, newAmountUpdate(1, 0))
			require.NoError(t, large.RollbackTo(s.ctx, savepoint))
			s.write(0, 1)
			if isOverwritten {
				require.NoError(t, s.begin(s.nodes[0]).writeLedger(2, 1, newAmountUpdate(2, 0)).commit())
				requireRetryable(t, kv.Conflict, large.put(2, 1).commit())
			} else {
				require.NoError(t, large.put(2, 1).commit())
			}
		}
	})
}

func TestRolledBackSpillKeepsEarlierLocks(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		large := s.begin(s.nodes[0]).lockLedger(0, 1)
		defer large.Rollback()
		_, err := large.Get(s.ctx, encodeKey(ledgerIndex, 0, 1), kv.ReadOptions{Mode: kv.Shared})
		require.NoError(t, err)
		savepoint := large.CreateSavepoint()
		large.writeLedger(0, spilledRowCount, newAmountUpdate(1, 0))
		require.NoError(t, large.RollbackTo(s.ctx, savepoint))
		require.ErrorIs(t, s.tryLedgerLock(0), kv.ErrLockUnavailable)
		require.ErrorIs(t, s.tryLedgerLock(1), kv.ErrLockUnavailable)
	})
}

func TestLocksWithoutWritesAndRepeatedWritesSpill(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		large := s.begin(s.nodes[0])
		large.CreateSavepoint()
		large.lockLedger(0, oversizedRowCount)
		large.writeLedger(1, oversizedRowCount, kv.Mutation{}, kv.Mutation{Value: encodeAmount(1), MustNotExist: true})
		for id := int64(0); id < oversizedRowCount; id += 4999 {
			require.ErrorIs(t, s.tryLedgerLock(id), kv.ErrLockUnavailable)
		}
		require.NoError(t, s.begin(s.nodes[0]).startLockAndCommit(encodeKey(ledgerIndex, 0, 5, 5)).wait(t), "a key between locked ones")
		require.NoError(t, large.commit())
		require.NoError(t, s.tryLedgerLock(0))
		s.runAtOwner(0, func(txn kv.Txn) error {
			entries, err := scanAll(s.ctx, txn, kv.ScanRequest{Span: getIndexSpan(ledgerIndex)})
			if err == nil {
				require.Equal(t, 1+oversizedRowCount, len(entries))
			}
			return err
		})
	})
}

func TestIngestedWritesConflictOnlyOnChangedColumns(t *testing.T) {
	const otherColumn = paddingColumn + 1
	for name, write := range map[string]func(*scriptedTxn, kv.Mutation){
		"spilled": func(large *scriptedTxn, update kv.Mutation) { large.writeLedger(0, spilledRowCount, update) },
		"written at commit": func(large *scriptedTxn, update kv.Mutation) {
			update.Value = newAmountUpdate(1, 100_000).Value
			for id := range int64(50) {
				large.CreateSavepoint()
				update.Key = encodeKey(ledgerIndex, 0, id)
				require.NoError(large.t, large.Write(large.ctx, []kv.Mutation{update}))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				var readers []*scriptedTxn
				for _, column := range []row.ColumnID{paddingColumn, amountColumn, otherColumn} {
					readers = append(readers, s.begin(s.nodes[0]).readLedgerRow(0, 5, row.GetMask(column)))
				}
				large := s.begin(s.nodes[0])
				write(large, newAmountUpdate(1, 0))
				write(large, kv.Mutation{Value: encodeAmount(1), Columns: row.GetMask(otherColumn)})
				require.NoError(t, large.commit())
				require.NoError(t, readers[0].put(0, 1).commit())
				requireRetryable(t, kv.Conflict, readers[1].put(1, 1).commit())
				requireRetryable(t, kv.Conflict, readers[2].put(2, 1).commit())
			})
		})
	}
}

func TestRemoteSpillFollowsOnlyPreparedReadersOfItsColumns(t *testing.T) {
	for name, columns := range map[string]row.Mask{"existence": row.Existence, "changed column": row.GetMask(amountColumn)} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				large := s.begin(s.nodes[2]).writeLedger(0, spilledRowCount, newAmountUpdate(1, 0))
				prepare := s.holdRequests(matchRecords(s.nodes[1].Process, memstore.BeforeEffect, isPrepare))
				readerCommit := startCall(s.begin(s.nodes[0]).put(1, 1).readLedgerRow(0, 5, columns).commit)
				prepare.waitForHit(nil)
				commit := startCall(large.commit)
				if columns == row.Existence {
					require.NoError(t, commit.wait(t))
					prepare.release()
				} else {
					commit.requireBlocked(t)
					prepare.release()
					require.NoError(t, commit.wait(t))
				}
				require.NoError(t, readerCommit.wait(t))
			})
		})
	}
}

func TestYoungerReaderYieldsToPreparingSpill(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		large := s.begin(s.nodes[2]).writeLedger(0, spilledRowCount, newAmountUpdate(1, 0))
		reader := s.begin(s.nodes[1]).put(1, 1).readLedgerRow(0, 5, row.GetMask(amountColumn))
		upload := s.holdRequests(matchObjects(s.nodes[0].Process, objstore.OpPut, layout.File, memstore.BeforeEffect))
		commit := startCall(large.commit)
		commit.requireBlocked(t)
		err := reader.commit()
		upload.release()
		requireRetryable(t, kv.Conflict, err)
		require.NoError(t, commit.wait(t))
	})
}

func TestMoveDoesNotAbortTransactionThatItsLastWriteMadeLarge(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		large := s.begin(s.nodes[0]).writeLedger(0, 1, newAmountUpdate(1, 1500_000))
		move := startCall(func() error {
			return s.Admin.MovePartition(s.ctx, s.getView().FindRange(encodeRoute(0)).Id, s.nodes[1].ID)
		})
		time.Sleep(5 * time.Second)
		require.NoError(t, large.commit())
		require.NoError(t, move.wait(t))
	})
}

func TestUnsortedLoadHasFewRunsAndBatchesItsLookups(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		const rowCount, batchSize, stride = 200_000, 4000, 7919
		large, start := s.begin(s.nodes[0]), time.Now()
		random := rand.NewChaCha8([32]byte{})
		insert := func(first, count int64) error {
			var mutations []kv.Mutation
			for id := first; id < first+count; id++ {
				padding := make([]byte, 250) // incompressible, so that the files exceed the cache
				_, _ = random.Read(padding)
				mutations = append(mutations, kv.Mutation{
					Key: encodeKey(ledgerIndex, 0, id*stride%rowCount), Value: row.AppendBytes(nil, paddingColumn, padding), MustNotExist: true,
				})
			}
			return large.Write(s.ctx, mutations)
		}
		for first := int64(0); first < rowCount; first += batchSize {
			require.NoError(t, insert(first, batchSize))
			require.Less(t, time.Since(start), time.Minute, "virtual time, which counts storage rounds")
		}
		require.Equal(t, &kv.KeyExistsError{}, insert(3, 1))
		s.requireFewIngestedRuns(large, rowCount)
	})
}

func TestCommitMergesTheBulksOfManyStatements(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		const statementCount, rowCount = 20, 3
		large := s.begin(s.nodes[0])
		for statement := range int64(statementCount) {
			large.CreateSavepoint()
			mutations := []kv.Mutation{newAmountUpdate(1, 1100_000), newAmountUpdate(1, 1100_000), newAmountUpdate(1, 0)}
			for index, id := range [rowCount]int64{0, 2, 1} { // The last write spills the others.
				mutations[index].Key = encodeKey(ledgerIndex, 0, id*statementCount+statement)
			}
			require.NoError(t, large.Write(s.ctx, mutations))
		}
		s.requireFewIngestedRuns(large, statementCount*rowCount)
	})
}

// requireFewIngestedRuns commits large, which has written the first rowCount ledger rows of account 0.
func (s *scenario) requireFewIngestedRuns(large *scriptedTxn, rowCount int) {
	ingest := s.recordRequests(matchRecords(nil, memstore.AfterEffect, func(record *nodestate.Record) bool { return len(record.Ingests) > 0 }))
	require.NoError(s.t, large.commit())
	middle, runCount := encodeKey(ledgerIndex, 0, int64(rowCount/2)), 0
	for _, record := range decodeRecords(ingest.waitForHit(nil).request) {
		for _, ingested := range record.Ingests {
			for _, table := range ingested.Files {
				if bytes.Compare(table.FirstKey, middle) <= 0 && bytes.Compare(middle, table.LastKey) <= 0 {
					runCount++
				}
			}
		}
	}
	require.LessOrEqual(s.t, runCount, 16)
	reader := s.begin(s.nodes[0])
	defer reader.Rollback()
	entries, err := scanAll(s.ctx, reader, kv.ScanRequest{Span: getIndexSpan(ledgerIndex)})
	require.NoError(s.t, err)
	require.Equal(s.t, rowCount, len(entries))
}

func TestBatchOfWideRowsIsReadInParts(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		const rowCount, rowBytes = 60, 200_000
		var scattered, remote [][]byte
		for id := range int64(rowCount) {
			update := newAmountUpdate(id, rowBytes)
			update.Key = encodeKey(ledgerIndex, id%2, id)
			s.runAtOwner(id%2, func(txn kv.Txn) error { return txn.Write(s.ctx, []kv.Mutation{update}) })
			scattered = append(scattered, update.Key)
			if id%2 == 1 {
				remote = append(remote, update.Key)
			}
		}
		for _, batch := range [][][]byte{scattered, remote} {
			for _, mode := range []kv.ReadMode{kv.Snapshot, kv.Exclusive} {
				reader := s.begin(s.nodes[0])
				prefix, err := reader.GetBatch(s.ctx, batch, kv.ReadOptions{Mode: mode, AllowsPrefix: true})
				require.NoError(t, err)
				require.Less(t, len(prefix)*rowBytes, 4<<20)
				values, err := reader.GetBatch(s.ctx, batch, kv.ReadOptions{Mode: mode})
				require.NoError(t, err)
				visitedCount := 0
				require.NoError(t, kv.VisitRows(s.ctx, reader, batch, kv.ReadOptions{Mode: mode}, func(index int, value []byte) error {
					require.Equal(t, visitedCount, index)
					require.Equal(t, decodeKey(batch[index])[1], decodeAmount(value))
					require.True(t, bytes.Equal(values[index], value))
					visitedCount++
					return nil
				}))
				require.Len(t, batch, visitedCount)
				reader.Rollback()
			}
		}
	})
}

func TestIdleTransactionRetainsBoundedStorageAcrossIngests(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		const rowCount, rowBytes, updateCount = 100, 50_000, 30 // 150 MB, on nodes of 64 MiB
		idle := s.begin(s.nodes[0])
		for id := range int64(rowCount) {
			update := newAmountUpdate(id, rowBytes)
			update.Key = encodeKey(accountIndex, 0, id)
			require.NoError(t, idle.Write(s.ctx, []kv.Mutation{update}))
		}
		padding := make([]byte, rowBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(padding)
		update := kv.Mutation{Value: row.AppendBytes(nil, paddingColumn, padding), Columns: row.GetMask(paddingColumn)}
		for range updateCount {
			require.NoError(t, s.begin(s.nodes[0]).lockLedger(0, rowCount).writeLedger(0, rowCount, update).commit())
			time.Sleep(time.Second)
		}
		WaitUntil(t, "the superseded versions are collected", func() bool {
			s.write(0, 0)
			time.Sleep(time.Second)
			objects, err := s.nodes[0].Store.List(s.ctx, "")
			require.NoError(t, err)
			var byteCount int64
			for _, object := range objects {
				byteCount += object.Size
			}
			return byteCount < 64<<20
		})

		require.NoError(t, idle.commit())
		s.KillNodes()
		s.runAtOwner(0, func(txn kv.Txn) error {
			entries, err := scanAll(s.ctx, txn, kv.ScanRequest{Span: getIndexSpan(accountIndex)})
			if err == nil {
				require.Equal(t, len(s.nodes)+rowCount, len(entries), "the collector has kept the files of the open transaction")
			}
			return err
		})
	})
}

func TestPrefetchOfWideRowsIsBounded(t *testing.T) {
	options := getScenarioOptions()
	options.Switches = tuning.NewSwitches(tuning.Disable(tuning.Blobs)) // A prefetch loads no blobs.
	runScenarioWithOptions(t, options, func(t *testing.T, s *scenario) {
		const rowCount = 300 // twice the cache
		padding := make([]byte, 200_000)
		_, _ = rand.NewChaCha8([32]byte{}).Read(padding)
		require.NoError(t, s.begin(s.nodes[0]).writeLedger(0, rowCount, kv.Mutation{Value: row.AppendBytes(nil, paddingColumn, padding)}).commit())
		reader := s.begin(s.nodes[0])
		defer reader.Rollback()
		reads := s.holdRequests(matchObjects(s.nodes[0].Process, objstore.OpGetRange, layout.File, memstore.BeforeEffect))
		defer reads.release()
		visitLedgerBatches(0, rowCount, reader.Prefetch)
		reads.waitForHit(nil)
		require.Less(t, s.nodes[0].Engine.Files.GetFetchingBytes(), int64(16<<20))
	})
}

func TestScanOfOwnWideRowsReadsOneBatch(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		large := s.begin(s.nodes[0]).writeLedger(0, 100, newAmountUpdate(1, 100_000))
		defer large.Rollback()
		scanned := &s.nodes[0].Engine.Files.Counters.ScannedVersions
		previousCount := scanned.Load()
		entries, err := scanAll(s.ctx, large, kv.ScanRequest{Span: getIndexSpan(ledgerIndex)})
		require.NoError(t, err)
		require.Equal(t, 100, len(entries))
		require.Less(t, int(scanned.Load()-previousCount), 3*len(entries))
	})
}

func TestMergedSpillMatchesModelAcrossSavepoints(t *testing.T) {
	for seed := range uint64(3) {
		runScenario(t, func(t *testing.T, s *scenario) {
			const keyCount, statementCount, maxWriteCount = 3000, 6, 2500
			random, large, expected := rand.New(rand.NewPCG(seed, 0)), s.begin(s.nodes[1]), map[int64]int64{}
			requireRows := func(txn kv.Txn, before kv.Savepoint, expected map[int64]int64) {
				entries, err := scanAll(s.ctx, txn, kv.ScanRequest{Span: getIndexSpan(ledgerIndex), ReadOptions: kv.ReadOptions{Before: before}})
				require.NoError(t, err)
				actual := map[int64]int64{}
				for _, entry := range entries {
					actual[decodeKey(entry.Key)[1]] = decodeAmount(entry.Value)
				}
				require.Equal(t, expected, actual)
			}
			for range statementCount {
				savepoint, previous := large.CreateSavepoint(), maps.Clone(expected)
				mutations := make([]kv.Mutation, random.IntN(maxWriteCount))
				for index := range mutations {
					id := random.Int64N(keyCount)
					delete(expected, id)
					if random.IntN(4) > 0 {
						expected[id] = random.Int64()
						mutations[index] = newAmountUpdate(expected[id], 16_000)
					}
					mutations[index].Key = encodeKey(ledgerIndex, 0, id)
				}
				require.NoError(t, large.Write(s.ctx, mutations))
				requireRows(large, savepoint, previous)
				if random.IntN(3) == 0 {
					require.NoError(t, large.RollbackTo(s.ctx, savepoint))
					expected = previous
				}
			}
			requireRows(large, 0, expected)
			require.NoError(t, large.commit())
			reader := s.begin(s.nodes[0])
			defer reader.Rollback()
			requireRows(reader, 0, expected)
		})
	}
}

func TestRepeatedLockOfOneRowDoesNotRaiseBoundOnAbsentKeys(t *testing.T) {
	Run(t, Options{Seed: 2, NodeCount: 1, MemoryBytes: 32 << 20}, func(t *testing.T, c *Cluster) {
		client := startSQLClient(t, c)
		client.mustRunScript("CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (0)")
		require.Equal(t, "54000", getSQLState(client.conn.Exec(t.Context(), `DO $$ BEGIN FOR n IN 1..400000 LOOP
			PERFORM FROM notes WHERE id = n FOR UPDATE; PERFORM FROM notes WHERE id = 0 FOR UPDATE; END LOOP; END $$`).Close()))
	})
}

func TestRolledBackSpillConflictsOnlyWithItsOwnKeys(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		commitAfterWrite := func(key []byte) error {
			large, rival := s.begin(s.nodes[0]), s.begin(s.nodes[0])
			savepoint := large.CreateSavepoint()
			large.writeLedger(0, spilledRowCount, newAmountUpdate(1, 0))
			require.NoError(t, large.RollbackAndUnlock(s.ctx, savepoint))
			require.NoError(t, rival.Write(s.ctx, []kv.Mutation{{Key: key, Value: encodeAmount(1)}}))
			require.NoError(t, rival.commit())
			return large.put(0, 1).commit()
		}
		require.NoError(t, commitAfterWrite(encodeKey(ledgerIndex, 0, 5, 5)))
		requireRetryable(t, kv.Conflict, commitAfterWrite(encodeKey(ledgerIndex, 0, 5)))
	})
}

func TestRetryKeepsSpilledLocksAtRollbackToSavepoint(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		startRetry := func(rowCount int64) *scriptedTxn {
			retry := s.beginWith(s.nodes[0], kv.Options{LockReads: true})
			savepoint := retry.CreateSavepoint()
			retry.writeLedger(0, rowCount, newAmountUpdate(1, 0))
			require.ErrorIs(t, s.tryLedgerLock(0), kv.ErrLockUnavailable)
			require.NoError(t, retry.RollbackAndUnlock(s.ctx, savepoint))
			return retry
		}
		for _, rowCount := range []int64{10, spilledRowCount} {
			retry := startRetry(rowCount)
			require.NoError(t, s.tryLedgerLock(0), "nobody has requested the remaining locks")
			write := startCall(func() error { return s.begin(s.nodes[0]).writeLedger(0, 1, newAmountUpdate(2, 0)).commit() })
			write.requireBlocked(t)
			require.NoError(t, retry.put(0, 1).commit())
			require.NoError(t, write.wait(t))
		}
	})
}

func TestKeyShareLockWaitsOnlyForSpilledChangesOfKeys(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		key, amountMask, keyMask := encodeKey(ledgerIndex, 0, 5), row.GetMask(1), row.GetMask(2)
		lockKeys := func(columns row.Mask) error {
			rival := s.begin(s.nodes[0])
			defer rival.Rollback()
			_, err := rival.Get(s.ctx, key, kv.ReadOptions{Mode: kv.Shared, Wait: kv.NoWait, Columns: row.Existence | columns, LocksKeys: true})
			return err
		}
		for isForUpdate, expectedError := range map[bool]error{false: nil, true: kv.ErrLockUnavailable} {
			large := s.begin(s.nodes[0])
			_, err := large.Get(s.ctx, key, kv.ReadOptions{Mode: kv.Exclusive, LocksKeys: isForUpdate})
			require.NoError(t, err)
			large.writeLedger(0, spilledRowCount, kv.Mutation{Value: encodeAmount(1), Columns: amountMask})
			require.ErrorIs(t, lockKeys(keyMask), expectedError)
			require.ErrorIs(t, lockKeys(amountMask), kv.ErrLockUnavailable)
			_, err = large.Get(s.ctx, key, kv.ReadOptions{Mode: kv.Exclusive, LocksKeys: true})
			require.NoError(t, err)
			require.ErrorIs(t, lockKeys(keyMask), kv.ErrLockUnavailable)
			large.Rollback()
		}
	})
}

func TestKeyShareLockIgnoresSpilledChangesOfOtherRows(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		large := s.begin(s.nodes[0])
		large.writeLedger(0, 1, kv.Mutation{Value: encodeAmount(1)})
		large.writeLedger(0, spilledRowCount, kv.Mutation{Value: encodeAmount(1), Columns: row.GetMask(1)})
		for number, expectedError := range []error{kv.ErrLockUnavailable, nil} {
			options := kv.ReadOptions{Mode: kv.Shared, Wait: kv.NoWait, Columns: row.Existence | row.GetMask(2), LocksKeys: true}
			_, err := s.begin(s.nodes[0]).Get(s.ctx, encodeKey(ledgerIndex, 0, int64(number)), options)
			require.ErrorIs(t, err, expectedError)
		}
	})
}

func TestManySpilledForUpdateLocksCoverOnlyTheirRows(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		large := s.begin(s.nodes[0])
		visitLedgerBatches(0, 1100, func(batch [][]byte) {
			_, err := large.GetBatch(s.ctx, batch, kv.ReadOptions{Mode: kv.Exclusive, LocksKeys: true})
			require.NoError(t, err)
		})
		large.writeLedger(0, spilledRowCount, kv.Mutation{Value: encodeAmount(1), Columns: row.GetMask(1)})
		options := kv.ReadOptions{Mode: kv.Shared, Wait: kv.NoWait, Columns: row.Existence | row.GetMask(2), LocksKeys: true}
		for number, expectedError := range map[int64]error{0: kv.ErrLockUnavailable, 1099: kv.ErrLockUnavailable, 1100: nil, 1200: nil} {
			_, err := s.begin(s.nodes[0]).Get(s.ctx, encodeKey(ledgerIndex, 0, number), options)
			require.ErrorIs(t, err, expectedError, number)
		}
	})
}

func TestSpilledForUpdateAndDeletionCoverOnlyTheirRows(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		large := s.begin(s.nodes[0])
		visitLedgerBatches(0, 2, func(batch [][]byte) {
			_, err := large.GetBatch(s.ctx, batch, kv.ReadOptions{Mode: kv.Exclusive, LocksKeys: true})
			require.NoError(t, err)
		})
		large.writeLedger(0, 1, kv.Mutation{})
		large.writeLedger(1, spilledRowCount, kv.Mutation{Value: encodeAmount(1), Columns: row.GetMask(1)})
		_, err := large.Get(s.ctx, encodeKey(ledgerIndex, 0, 3), kv.ReadOptions{Mode: kv.Exclusive, LocksKeys: true})
		require.NoError(t, err)
		for number, expectedError := range []error{kv.ErrLockUnavailable, kv.ErrLockUnavailable, nil, kv.ErrLockUnavailable} {
			options := kv.ReadOptions{Mode: kv.Shared, Wait: kv.NoWait, Columns: row.Existence | row.GetMask(2), LocksKeys: true}
			_, err := s.begin(s.nodes[0]).Get(s.ctx, encodeKey(ledgerIndex, 0, int64(number)), options)
			require.ErrorIs(t, err, expectedError)
		}
	})
}

func TestUnlockOfClaimKeepsEarlierReadProtected(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		key, reader := getAccountKey(0), s.beginWith(s.nodes[0], kv.Options{LockReads: true})
		visitLedgerBatches(0, s.nodes[0].Engine.MaxTransactionBytes/300, func(batch [][]byte) { // Later reads rely on their locks alone.
			_, err := reader.GetBatch(s.ctx, batch, kv.ReadOptions{})
			require.NoError(t, err)
		})
		_, err := reader.Get(s.ctx, key, kv.ReadOptions{})
		require.NoError(t, err)
		claimed, _, err := reader.Claim(s.ctx, &kv.ScanRequest{Limit: 1}, [][]byte{key}, nil)
		require.NoError(t, err)
		require.Len(t, claimed, 1)
		require.NoError(t, reader.Unlock(s.ctx, [][]byte{key}, kv.Exclusive))
		s.write(0, 7)
		err = reader.Write(s.ctx, []kv.Mutation{{Key: getAccountKey(1), Value: encodeAmount(1)}})
		requireRetryable(t, kv.Conflict, cmp.Or(err, reader.commit()))
	})
}

func TestRollbackOfSpilledLocksKeepsCatalogLocked(t *testing.T) {
	for name, rollBack := range map[string]func(kv.Txn, context.Context, kv.Savepoint) error{
		"RollbackTo": kv.Txn.RollbackTo, "RollbackAndUnlock": kv.Txn.RollbackAndUnlock, "RestartFrom": kv.Txn.RestartFrom,
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				large, rival := s.begin(s.nodes[2]), s.begin(s.nodes[0])
				savepoint := large.CreateSavepoint()
				require.NoError(t, large.LockCatalog(s.ctx))
				visitLedgerBatches(2, oversizedRowCount/2, func(batch [][]byte) {
					_, err := large.GetBatch(s.ctx, batch, kv.ReadOptions{Mode: kv.Exclusive})
					require.NoError(t, err)
				})
				require.NoError(t, rollBack(large, s.ctx, savepoint))
				rival.SetLockTimeout(time.Second)
				require.ErrorIs(t, rival.LockCatalog(s.ctx), kv.ErrLockUnavailable)
			})
		})
	}
}

func TestRollbackWeakensSpilledLock(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		key := encodeKey(ledgerIndex, 0, 5)
		lockKeys := func() error {
			rival := s.begin(s.nodes[0])
			defer rival.Rollback()
			_, err := rival.Get(s.ctx, key, kv.ReadOptions{Mode: kv.Shared, Wait: kv.NoWait, Columns: row.Existence, LocksKeys: true})
			return err
		}
		large := s.begin(s.nodes[0])
		defer large.Rollback()
		large.writeLedger(0, spilledRowCount, kv.Mutation{Value: encodeAmount(1), Columns: row.GetMask(1)})
		outer := large.CreateSavepoint()
		_, err := large.Get(s.ctx, key, kv.ReadOptions{Mode: kv.Exclusive, LocksKeys: true})
		require.NoError(t, err)
		require.NoError(t, large.RollbackTo(s.ctx, large.CreateSavepoint()))
		require.ErrorIs(t, lockKeys(), kv.ErrLockUnavailable)
		require.NoError(t, large.RollbackTo(s.ctx, outer))
		require.NoError(t, lockKeys())
		require.ErrorIs(t, s.tryLedgerLock(5), kv.ErrLockUnavailable)
	})
}

package ddl

import (
	"cmp"
	"errors"
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/tuning"
	"spate/internal/sql/table"
)

const (
	// backfillRowCount bounds the rows that one transaction of CREATE INDEX CONCURRENTLY locks.
	backfillRowCount = 2048
	// One listing and one resume token serve up to listedBatchCount such transactions, of which maxCommitCount wait for storage at a time.
	listedBatchCount = 32
	maxCommitCount   = 8
)

// backfillNextRows covers the start of the remaining span. The writer of a row that is inserted after a listing adds its entry.
func (b *indexBuild) backfillNextRows() error {
	var rest keys.Span
	var batchSize int
	rowKeys, err := b.readRowKeys(func(host Host) (listed [][]byte, err error) {
		batchSize = host.GetSwitches().GetThreshold(tuning.BackfillRows, backfillRowCount)
		limit := batchSize
		if host.GetSwitches().IsEnabled(tuning.PipelinedBackfill) {
			limit *= listedBatchCount
		}
		listed, rest, err = table.ListRowKeys(host, b.committed.Remaining, limit)
		return listed, err
	})
	// The last batch commits with the resume token, which a transaction without writes would not store.
	if count := len(rowKeys) - batchSize; err == nil && count > 0 {
		var remaining [][]byte
		remaining, err = b.backfillUnlockedRows(rowKeys[:count], batchSize)
		rowKeys = append(remaining, rowKeys[count:]...)
	}
	for err == nil {
		if err := b.waitForSpace(b.writtenBytes); err != nil {
			return err
		}
		var skipped [][]byte
		count := min(len(rowKeys), batchSize)
		batch, later := rowKeys[:count], rowKeys[count:]
		err = b.commitStep(func(state *buildState, host Host) (err error) {
			skipped, count, err = state.backfillRows(host, batch, kv.Block, &b.writtenBytes)
			if later = rowKeys[count:]; len(skipped)+len(later) == 0 {
				state.Remaining = rest
			}
			return err
		})
		if err != nil || len(skipped)+len(later) == 0 {
			break
		} else if len(skipped) > 0 { // Each deleted row would otherwise take a transaction of its own.
			skipped, err = b.readRowKeys(func(host Host) ([][]byte, error) { return table.FilterRowKeys(host, skipped) })
		}
		rowKeys = slices.Concat(skipped, later)
	}
	return err
}

// backfillUnlockedRows gives each batch of rowKeys one attempt, without waiting for the commit of the previous one. It returns the keys of
// the rows that were locked or absent, and those of failed batches: their next attempt reports a lasting error.
func (b *indexBuild) backfillUnlockedRows(rowKeys [][]byte, batchSize int) (remaining [][]byte, spaceErr error) {
	var pending []func()
	hasFailed := false
	for count := batchSize; len(rowKeys) > 0; {
		if len(pending) == maxCommitCount {
			pending[0]()
			pending = pending[1:]
		}
		if spaceErr = b.waitForSpace(b.writtenBytes); hasFailed || spaceErr != nil {
			remaining = append(remaining, rowKeys...)
			break
		}
		var skipped [][]byte
		batch := rowKeys[:min(count, len(rowKeys))]
		waitForCommit := b.transactions.StartTransaction(func(host Host) (err error) {
			var visitedCount int
			if skipped, visitedCount, err = b.committed.backfillRows(host, batch, kv.Skip, &b.writtenBytes); err == nil {
				batch = batch[:visitedCount]
			}
			return err
		})
		// A batch locks rows before it knows whether their entries fit, so its size follows that of the previous one.
		rowKeys, count = rowKeys[len(batch):], min(len(batch)+len(batch)/4+1, batchSize)
		pending = append(pending, func() {
			if err := waitForCommit(); err != nil {
				skipped, hasFailed = batch, hasFailed || !errors.As(err, new(*kv.RetryError))
			}
			remaining = append(remaining, skipped...)
		})
	}
	for _, finishBatch := range pending {
		finishBatch()
	}
	return remaining, spaceErr
}

// errReadOnlyStep ends a transaction without committing a resume token, so that its reads need no validation.
var errReadOnlyStep = errors.New("the step has nothing to commit")

// readRowKeys runs read in a transaction that commits nothing. It returns no key if the index needs no backfill any more.
func (b *indexBuild) readRowKeys(read func(Host) ([][]byte, error)) (rowKeys [][]byte, err error) {
	err = b.transactions.RunTransaction(func(host Host) ([]byte, error) {
		_, index, err := b.committed.findIndex(host)
		if rowKeys = nil; index == nil {
			return nil, cmp.Or(err, errReadOnlyStep)
		}
		host.GetTransaction().UseCatalog([]kv.ObjectID{index.Table.GetObjectID()})
		if rowKeys, err = read(host); err != nil {
			return nil, err
		}
		return nil, cmp.Or(host.GetTransaction().Confirm(host.GetContext()), errReadOnlyStep)
	})
	if errors.Is(err, errReadOnlyStep) {
		return rowKeys, nil
	}
	return nil, err
}

func (s *buildState) backfillRows(host Host, rowKeys [][]byte, firstWait kv.WaitPolicy, writtenBytes *int64) (skipped [][]byte, visitedCount int, err error) {
	schema, index, err := s.findIndex(host)
	if index == nil || len(rowKeys) == 0 {
		return nil, len(rowKeys), err
	}
	writer, err := table.GetWriter(host, schema, index.Table)
	if err != nil {
		return nil, 0, err
	}
	err = runMaintenance(host, index.Table, func() (err error) {
		skipped, visitedCount, err = table.BackfillIndex(host, writer, s.OID, rowKeys, firstWait, writtenBytes)
		return err
	})
	return skipped, visitedCount, err
}

package statistics

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"spate/internal/admission"
	"spate/internal/base/ctxtime"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

const (
	// RecordIndex holds one row per table. Its only column is a record in JSON.
	RecordIndex  keys.IndexID = 9
	recordColumn row.ColumnID = 1

	// lifetimePerRun makes statistics last in proportion to their cost, so a cluster reads 10 runs per second and table in use.
	lifetimePerRun = 100 * time.Millisecond
	// samplingTimeout is the time after which another node takes over from one that has begun to sample a table.
	samplingTimeout = 5 * time.Minute
	// maxLocalRunCount bounds the runs per index of a table that each node samples itself, which costs less than sharing.
	maxLocalRunCount  = 12
	maxReadAttempts   = 5
	maxParallelTables = 8
)

// record is the stored form of the statistics of a table.
type record struct {
	Histograms Histograms
	ExpiresAt  time.Time
	// SamplingDeadline is in the future while a node samples the table.
	SamplingDeadline time.Time
}

func (r record) covers(spans []keys.Span) bool {
	return !slices.ContainsFunc(spans, func(span keys.Span) bool { return r.Histograms[keys.GetIndex(span.Start)] == nil })
}

func (r record) needsSampling(spans []keys.Span) bool {
	return time.Now().After(r.SamplingDeadline) && (time.Now().After(r.ExpiresAt) || !r.covers(spans))
}

// GetRecordKey returns the key of the statistics of the table with a primary index. Delete it with the index.
func GetRecordKey(primary keys.IndexID) []byte {
	return keys.AppendInteger(keys.AppendPrefix(nil, RecordIndex, keys.SystemGroup), int64(primary))
}

func (t *Table) getRecordKey() []byte { return GetRecordKey(keys.GetIndex(t.spans[0].Start)) }

// readRecord returns the zero record if the stored one is absent or cannot be decoded, so that the table is sampled again.
func (t *Table) readRecord(ctx context.Context, txn kv.Txn, options kv.ReadOptions) (record, error) {
	value, err := txn.Get(ctx, t.getRecordKey(), options)
	var stored record
	decodeErr := json.Unmarshal(row.FindField(value, recordColumn).Bytes, &stored)
	if decodeErr != nil {
		stored = record{}
	}
	return stored, err
}

// updateRecord stores the changes of modify if that returns true.
func (t *Table) updateRecord(ctx context.Context, modify func(stored *record) bool) error {
	return t.cache.runTransaction(ctx, func(txn kv.Txn) error {
		txn.SetLockTimeout(time.Second)
		stored, err := t.readRecord(ctx, txn, kv.ReadOptions{Mode: kv.Exclusive})
		if err != nil {
			return err
		}
		isModified := modify(&stored)
		encoded, err := json.Marshal(stored)
		if err != nil || !isModified {
			return err
		}
		if err := txn.Write(ctx, []kv.Mutation{{Key: t.getRecordKey(), Value: row.AppendBytes(nil, recordColumn, encoded)}}); err != nil {
			return err
		}
		return txn.Commit(ctx, kv.RequestRecord{})
	})
}

// runTransaction calls run with a new transaction, again after a retryable error, and rolls back unless run commits.
func (c *Cache) runTransaction(ctx context.Context, run func(txn kv.Txn) error) error {
	for attempt := 1; ; attempt++ {
		txn, err := c.db.Begin(ctx, kv.Options{IsRerunnable: true})
		if err == nil {
			err = run(txn)
			txn.Rollback()
		}
		if _, isRetryable := errors.AsType[*kv.RetryError](err); !isRetryable || attempt == maxReadAttempts {
			return err
		}
		ctxtime.Sleep(ctx, time.Duration(attempt)*lifetimePerRun)
	}
}

var errTooManyRuns = errors.New("sampling exceeds its limit of runs")

// load publishes the stored statistics. If they have expired and no other node has begun to, it samples the table.
func (t *Table) load(ctx context.Context) error {
	var stored record
	err := t.cache.runTransaction(ctx, func(txn kv.Txn) (err error) {
		stored, err = t.readRecord(ctx, txn, kv.ReadOptions{})
		return err
	})
	if err != nil {
		return err
	}
	t.publish(stored)
	if !stored.needsSampling(t.spans) {
		return nil
	}
	if stored.Histograms == nil {
		sampled, err := t.sampleRows(ctx, nil, maxLocalRunCount*len(t.spans))
		if !errors.Is(err, errTooManyRuns) {
			t.publish(sampled)
			return err
		}
	}
	return t.sampleForCluster(ctx)
}

func (t *Table) sampleForCluster(ctx context.Context) error {
	select {
	case t.cache.samplingSlot <- struct{}{}:
		defer func() { <-t.cache.samplingSlot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	isClaimed := false
	err := t.updateRecord(ctx, func(stored *record) bool {
		isClaimed = stored.needsSampling(t.spans)
		stored.SamplingDeadline = time.Now().Add(samplingTimeout)
		return isClaimed
	})
	if err != nil || !isClaimed {
		return err
	}
	sampled, samplingErr := t.sampleRows(ctx, nil, math.MaxInt)
	t.publish(sampled)
	return errors.Join(samplingErr, t.updateRecord(ctx, func(stored *record) bool {
		stored.SamplingDeadline = time.Time{}
		if samplingErr == nil {
			*stored = sampled
		}
		return true
	}))
}

// Analyze samples tables now, and stores the results for all nodes. It reads in txn only if that has writes to see.
func (c *Cache) Analyze(ctx context.Context, txn kv.Txn, tables []*Table) error {
	if txn.GetStatistics().HasWrites {
		for _, table := range tables {
			if err := table.analyze(ctx, txn); err != nil {
				return err
			}
		}
		return nil
	}
	// Only the calling goroutine may yield the admission task of ctx.
	detached, cancel := context.WithCancel(c.ctx)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	var group errgroup.Group
	group.SetLimit(maxParallelTables)
	for _, table := range tables {
		group.Go(func() error { return table.analyze(detached, nil) })
	}
	return group.Wait()
}

func (t *Table) analyze(ctx context.Context, txn kv.Txn) error {
	sampled, err := t.sampleRows(ctx, txn, math.MaxInt)
	if err != nil {
		return err
	}
	t.publish(sampled)
	err = t.updateRecord(ctx, func(stored *record) bool {
		*stored = sampled
		return true
	})
	// A transaction that has dropped the table's storage holds the record, even after a rollback to a savepoint. That can
	// be txn itself. Other nodes then keep the stored sample until it expires.
	if errors.Is(err, kv.ErrLockUnavailable) {
		return nil
	}
	return err
}

// sampleRows reads the table in txn or, if that is nil, each run in a transaction of its own.
func (t *Table) sampleRows(ctx context.Context, txn kv.Txn, maxRunCount int) (record, error) {
	runCount, histograms := 0, Histograms{}
	read := func(span keys.Span, isReverse bool, limit int) (entries []kv.Entry, err error) {
		scan := func(txn kv.Txn) (err error) {
			request := kv.ScanRequest{ReadOptions: kv.ReadOptions{Mode: kv.Unlocked, Columns: row.Existence}, Span: span, Reverse: isReverse}
			for entries = nil; err == nil && len(entries) < limit && !request.Span.IsEmpty(); {
				request.Limit = limit - len(entries)
				entries, err = txn.Scan(ctx, &request, entries)
			}
			return cmp.Or(err, admission.Yield(ctx))
		}
		runCount++
		switch {
		case runCount > maxRunCount:
			err = errTooManyRuns
		case txn != nil:
			err = scan(txn)
		default:
			err = t.cache.runTransaction(ctx, scan)
		}
		return entries, err
	}
	for _, span := range t.spans {
		histogram, err := sampleIndex(read, span)
		if err != nil {
			return record{}, err
		}
		histograms[keys.GetIndex(span.Start)] = histogram
	}
	return record{Histograms: histograms, ExpiresAt: time.Now().Add(time.Duration(runCount) * lifetimePerRun)}, nil
}

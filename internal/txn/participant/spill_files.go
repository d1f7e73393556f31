package participant

import (
	"bytes"
	"context"
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/txn/wire"
)

// Each bulk of an unsorted load spans every partition. Its commit adds a reference for each pair of them, and each new key is
// searched in every bulk. So mergeFanIn bulks of one level become one of the next, and a commit ingests at most maxIngestedBulks.
const (
	mergeFanIn       = 8
	maxIngestedBulks = 2 * mergeFanIn
)

type spilledBulk struct {
	*lsm.Bulk
	position uint32
	// level counts the merges that its oldest write has passed.
	level int
	// referenceBytes is the size of its tables in a log record.
	referenceBytes int64
}

func newSpilledBulk(bulk *lsm.Bulk, position uint32, level int) spilledBulk {
	return spilledBulk{bulk, position, level, int64((&nodestate.Ingest{Files: bulk.ListWrittenTables()}).SizeVT())}
}

func (s *spill) sumReferenceBytes() (total int64) {
	for index := 0; s != nil && index < len(s.bulks); index++ {
		total += s.bulks[index].referenceBytes
	}
	return total
}

// upload writes one bulk in the background.
type upload struct {
	cancel context.CancelFunc
	done   chan struct{}
	// err is valid once done is closed.
	err error
}

// needsFiles reports whether files must be written before s can commit.
func (s *spill) needsFiles() bool { return s.isInMemory() || s.hasTooManyBulks() }

func (s *spill) hasTooManyBulks() bool { return s != nil && len(s.bulks) > maxIngestedBulks }

func (s *spill) listIngests() []*nodestate.Ingest {
	if s == nil {
		return nil
	}
	ingest := &nodestate.Ingest{}
	for _, bulk := range s.bulks {
		ingest.Files = append(ingest.Files, bulk.ListWrittenTables()...)
	}
	if s.final != nil {
		ingest.Files = append(ingest.Files, s.final.Files...)
	}
	return []*nodestate.Ingest{ingest}
}

// listBulks yields each bulk with its timestamp in s.rows.
func (s *spill) listBulks(yield func(*lsm.Bulk, hlc.Timestamp) bool) {
	for _, bulk := range s.bulks {
		if !yield(bulk.Bulk, hlc.Timestamp(bulk.position)+1) {
			return
		}
	}
}

// spillWrites takes the next step toward having the writes of p in files: it waits for an upload or a merge, starts
// one, or at commit writes the puts and deletes of the lock table. It may release the central mutex meanwhile.
func (p *participant) spillWrites(ctx context.Context, op *request) error {
	switch s, isCommit := p.spill, op.Kind == wire.Operation_PREPARE || op.Kind == wire.Operation_COMMIT; {
	case s != nil && s.upload != nil:
		return p.waitForUpload(ctx, s.upload)
	case s != nil && s.merge != nil && (!isCommit || s.hasTooManyBulks()):
		return p.waitForUpload(ctx, s.merge)
	case s.isInMemory():
		if op.Kind == wire.Operation_SCAN { // Each further scan would need a file for the rows that have bypassed the lock table since.
			s.isBulkInsert = false
		}
		if first, isDue := s.findDueMerge(op.Position); isDue && !isCommit {
			p.startMerge(first)
		}
		p.startUpload(&s.upload, s.rows.FreezeBuffer(), func(bulk *lsm.Bulk) {
			s.bulks = append(s.bulks, newSpilledBulk(bulk, s.position, 0))
			s.rows.AddFiles(bulk.Files, hlc.Timestamp(s.position)+1)
		})
	case isCommit && s.hasTooManyBulks():
		p.startMerge(s.findSmallestMerge())
	case isCommit:
		return p.writeFinalBulk(ctx)
	}
	return nil
}

// findDueMerge returns the first of mergeFanIn bulks of one level that no savepoint separates. position is the latest savepoint in use.
func (s *spill) findDueMerge(position uint32) (first int, isDue bool) {
	for index, bulk := range s.bulks {
		if oldest := s.bulks[first]; bulk.level != oldest.level || oldest.position < min(bulk.position, position) {
			first = index
		} else if index-first+1 == mergeFanIn {
			return first, true
		}
	}
	return 0, false
}

// findSmallestMerge returns the first of the mergeFanIn bulks with the lowest levels. A commit needs no savepoint.
func (s *spill) findSmallestMerge() (first int) {
	for index := range len(s.bulks) - mergeFanIn + 1 {
		if s.getMergedLevel(index) <= s.getMergedLevel(first) {
			first = index
		}
	}
	return first
}

func (s *spill) getMergedLevel(first int) (level int) {
	for _, bulk := range s.bulks[first:][:mergeFanIn] {
		level = max(level, bulk.level+1)
	}
	return level
}

// startMerge replaces mergeFanIn bulks, from the index first, by one.
func (p *participant) startMerge(first int) {
	s, files := p.spill, p.engine.Files
	var inputs []*lsm.Bulk
	for _, bulk := range s.bulks[first:][:mergeFanIn] {
		inputs = append(inputs, bulk.Bulk)
	}
	writeFiles := func(ctx context.Context) (*lsm.Bulk, error) { return files.MergeBulks(ctx, inputs) }
	p.startUpload(&s.merge, writeFiles, func(merged *lsm.Bulk) {
		merged.ReplaceInputs(inputs)
		end := first + mergeFanIn
		s.bulks = slices.Replace(s.bulks, first, end, newSpilledBulk(merged, s.bulks[end-1].position, s.getMergedLevel(first)))
		s.rows.ReplaceFiles(s.listBulks)
	})
}

func (p *participant) waitForUpload(ctx context.Context, running *upload) error {
	p.engine.mu.Unlock()
	defer p.engine.mu.LockCentral()
	select {
	case <-running.done:
		return running.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// startUpload runs writeFiles in the background, and then install under the central mutex unless cancelUpload was called. A failed upload
// stays in *running, so that whatever needs its files fails.
func (p *participant) startUpload(running **upload, writeFiles func(context.Context) (*lsm.Bulk, error), install func(*lsm.Bulk)) {
	e := p.engine
	ctx, cancel := context.WithCancel(e.Context)
	started := &upload{cancel: cancel, done: make(chan struct{})}
	*running = started
	go func() {
		defer close(started.done)
		defer cancel()
		bulk, err := writeFiles(ctx)
		e.mu.LockCentral()
		defer e.mu.Unlock()
		switch isCurrent := *running == started; {
		case isCurrent && err != nil:
			started.err = err
		case isCurrent:
			*running = nil
			bulk.MarkPending()
			install(bulk)
		case err == nil:
			bulk.Finish()
		}
	}()
}

func cancelUpload(running **upload) {
	if *running != nil {
		(*running).cancel()
		*running = nil
	}
}

func (p *participant) writeFinalBulk(ctx context.Context) error {
	e := p.engine
	var writes []nodestate.Write
	for write := range p.listLoggedWrites {
		if write.Kind != lsm.Delta {
			writes = append(writes, write)
		}
	}
	e.mu.Unlock()
	slices.SortFunc(writes, func(a, b nodestate.Write) int { return bytes.Compare(a.Key, b.Key) })
	bulk, err := e.Files.WriteVersions(ctx, func(yield func([]byte, lsm.Version) bool) {
		for _, write := range writes {
			if !yield(write.Key, lsm.Version{Kind: write.Kind, Columns: write.Columns, Value: write.Value}) {
				return
			}
		}
	})
	e.mu.LockCentral()
	if err != nil {
		return err
	} else if p.hasEnded() {
		bulk.Finish()
		return nil
	}
	p.ensureSpill().final = bulk
	return nil
}

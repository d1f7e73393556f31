package partition

import (
	"bytes"
	"context"
	"fmt"
	"iter"

	"spate/internal/hlc"
	"spate/internal/keys"
	"spate/internal/row"
)

// Bulk is a set of uploaded files whose versions have no timestamps yet.
type Bulk struct {
	Files []*FileReference
	store *Store
	files []FileID
}

// Finish lets the upload watermark pass the files. Call it once they are ingested or abandoned.
func (b *Bulk) Finish() { b.store.finishFiles(b.files) }

// WriteBulk writes rows with strictly ascending keys to sorted files, in bounded memory. A nil value
// deletes its key. Keys and values are copied.
func (s *Store) WriteBulk(ctx context.Context, sorted iter.Seq2[[]byte, []byte]) (*Bulk, error) {
	w := s.newWriter(ctx, s.limits.fileBytes, 0)
	w.isBulk = true
	var record []byte
	var err error
	for key, value := range sorted {
		if len(key) < keys.IndexLength || bytes.Compare(key, w.lastKey) <= 0 {
			err = fmt.Errorf("bulk key %x has no index ID or is not above its predecessor %x", key, w.lastKey)
			break
		}
		version := Version{Columns: row.AllColumns, Value: value}
		if value == nil {
			version.Kind = Delete
		}
		record = appendRecord(record[:0], &version, flagIngested)
		w.expectedBytes = 4 * w.writtenBytes
		if err = w.addEntry(key, record, 0, false); err != nil {
			break
		}
	}
	references := w.finishRun()
	if err := w.finish(err); err != nil {
		return nil, err
	}
	return &Bulk{Files: references, store: s, files: w.files}, nil
}

// Ingest makes the part of files within p its newest layer, with the given timestamps. files is the
// Files of one Bulk, or of several in a row, in which case a later one overrides an earlier one.
func (p *Partition) Ingest(files []*FileReference, commit, proposal hlc.Timestamp) {
	for _, run := range splitRuns(files) {
		if len(selectTables(run, p.Span())) == 0 {
			continue
		}
		p.emptyRanges = nil
		p.view = p.Freeze().pushLayer(func(routes keys.Span) (layer, bool) {
			references := selectTables(run, routes)
			if len(references) == 0 {
				return layer{}, false
			}
			var boundedBytes int64
			for index, reference := range references {
				boundedBytes += estimateBulkBytes(reference, routes)
				references[index] = reference.CloneVT()
				references[index].NewestCommit, references[index].IngestProposal, references[index].RouteSamples = commit, proposal, nil
			}
			references[0].LowerKey = nil
			top := newRun(references)
			top.bytes = boundedBytes
			return top, true
		})
	}
}

// selectTables returns the tables of a bulk run that may have keys within routes.
func selectTables(run []*FileReference, routes keys.Span) []*FileReference {
	var selected []*FileReference
	for _, reference := range run {
		samples := reference.RouteSamples
		if len(samples) == 0 || bytes.Compare(samples[0], routes.End) < 0 && bytes.Compare(samples[len(samples)-1], routes.Start) >= 0 {
			selected = append(selected, reference)
		}
	}
	return selected
}

func estimateBulkBytes(reference *FileReference, routes keys.Span) int64 {
	var count int64
	for _, route := range reference.RouteSamples {
		if routes.Contains(route) {
			count++
		}
	}
	return scaleBytes(int64(reference.TableBytes), count, int64(len(reference.RouteSamples)))
}

package backup

import (
	"context"
	"errors"
	"fmt"
	"regexp"

	"spate/internal/compute/restore"
	"spate/internal/engine/lsm"
	"spate/internal/history/branch"
	"spate/internal/kv/keys"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/sql/catalog"
	"spate/internal/sql/statistics"
	storedcatalog "spate/internal/txn/catalog"
)

const chunkBytes = 2 << 20

// Restore loads the rows of a snapshot into a running cluster that has never had a table. After a failure it can be called again.
func (c *Client) Restore(ctx context.Context) (*Snapshot, error) {
	manifest, _, err := c.readManifest(ctx)
	if err != nil {
		return nil, err
	}
	snapshot, err := c.chooseSnapshot(manifest)
	if err != nil {
		return nil, err
	}
	err = c.importSnapshot(ctx, manifest, snapshot, c.newMarker(snapshot))
	if other, isOther := errors.AsType[restore.OtherSourceError](err); isOther {
		if interrupted := c.findInterruptedSnapshot(manifest, snapshot, other.ID); interrupted != nil {
			snapshot, err = interrupted, c.importSnapshot(ctx, manifest, interrupted, other.ID)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("snapshot of %s: %w", snapshot.FormatTime(), explainLoss(err))
	}
	return snapshot, nil
}

func (c *Client) importSnapshot(ctx context.Context, manifest *Manifest, snapshot *Snapshot, marker string) (err error) {
	source := c.newChunkSource(manifest)
	if len(manifest.Snapshots) > 0 {
		var store renamingStore
		defer func() { err = store.renameFilesIn(err) }()
		if store, err = c.openFiles(ctx, snapshot); err != nil {
			return err
		} else if source, err = c.newFileSource(ctx, snapshot, lsm.NewStore(store, 0, cacheBytes)); err != nil {
			return err
		}
	}
	source.ID = marker
	return restore.Import(ctx, c.ClusterStore, c.Network, source, func(doneCount int) { c.ReportProgress(Progress{doneCount, source.PartCount}) })
}

// newChunkSource reads a backup of rows.
func (c *Client) newChunkSource(manifest *Manifest) *restore.Source {
	source := &restore.Source{Catalog: manifest.Catalog, Boundaries: manifest.Boundaries, PartCount: int(manifest.ChunkCount)}
	source.ReadPart = func(ctx context.Context, index int, write func(*restore.Chunk) error) error {
		data, _, err := readPayload(ctx, c.Store, fmt.Sprintf("chunks/%s/%d", manifest.Id, index))
		if err != nil {
			return err
		}
		chunk, err := restore.DecodeChunk(data)
		if err != nil {
			return err
		}
		return write(chunk)
	}
	return source
}

// renamingStore reads the files of a snapshot by the names that they have in a cluster.
type renamingStore struct {
	objstore.Store
	files map[lsm.FileID]*File
}

func (s renamingStore) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	node, sequence, _ := layout.File.ParseName(name)
	return s.Store.GetRange(ctx, s.files[lsm.FileID{Node: node, Sequence: sequence}].getName(), offset, length)
}

var fileNamePattern = regexp.MustCompile(`\w+/` + string(layout.File) + `/\d+/\d+`)

// renamedError is an error whose text has the names of a backup's files.
type renamedError struct {
	error
	text string
}

func (e renamedError) Error() string { return e.text }
func (e renamedError) Unwrap() error { return e.error }

// renameFilesIn makes err name the objects of the backup. The original cluster may still need the files of the other names.
func (s renamingStore) renameFilesIn(err error) error {
	if err == nil {
		return nil
	}
	return renamedError{err, fileNamePattern.ReplaceAllStringFunc(err.Error(), func(name string) string {
		node, sequence, _ := layout.File.ParseName(name)
		if file := s.files[lsm.FileID{Node: node, Sequence: sequence}]; file != nil {
			return file.getName()
		}
		return name
	})}
}

// openFiles fails unless every file of snapshot exists with its size.
func (c *Client) openFiles(ctx context.Context, snapshot *Snapshot) (renamingStore, error) {
	list, store := &FileList{}, renamingStore{c.Store, map[lsm.FileID]*File{}}
	if err := c.readMessage(ctx, snapshot.getFileListName(), list); err != nil {
		return store, err
	}
	sizes, err := listSizes(ctx, c.Store, fileDirectory)
	if err != nil {
		return store, err
	}
	for _, file := range list.Files {
		if size, exists := sizes[file.getName()]; !exists {
			return store, fmt.Errorf("%s: %w", file.getName(), objstore.ErrNotFound)
		} else if expected := file.SizeBytes + layout.TrailerLength; size != expected {
			return store, fmt.Errorf("%w: %s has %d bytes, expected %d", layout.ErrCorrupt, file.getName(), size, expected)
		}
		store.files[file.getID()] = file
	}
	return store, nil
}

// newFileSource reads each partition of snapshot as one part.
func (c *Client) newFileSource(ctx context.Context, snapshot *Snapshot, files *lsm.Store) (*restore.Source, error) {
	cut, err := c.openSnapshot(ctx, snapshot, files)
	if err != nil {
		return nil, err
	}
	source := &restore.Source{Catalog: map[uint32][]byte{}, PartCount: len(cut.Partitions)}
	entries, err := branch.ScanSystemIndex(ctx, files, cut, keys.CatalogIndex)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if id, _ := keys.DecodeInteger(entry.Key[keys.PrefixLength:]); id < storedcatalog.DroppedIndexBase {
			source.Catalog[uint32(id)] = entry.Value
		}
	}
	for _, p := range cut.Partitions {
		if p.Range.IsPinned {
			source.Boundaries = append(source.Boundaries, p.Range.Start)
		}
	}
	spans, err := listSpans(source.Catalog)
	source.ReadPart = func(ctx context.Context, index int, write func(*restore.Chunk) error) error {
		return readChunks(ctx, files, cut.Partitions[index].Partition, spans, write)
	}
	return source, err
}

// listSpans returns the keys of every index that holds data.
func listSpans(objects map[uint32][]byte) (spans []keys.Span, err error) {
	schema, err := catalog.Decode(restore.ConvertCatalog(objects), nil)
	if err != nil {
		return nil, err
	}
	// The other system indexes hold the locks and notifications of the original cluster's sessions, and the marker of its own restore.
	for _, index := range []keys.IndexID{keys.SequenceCounterIndex, statistics.RecordIndex, keys.SubscriptionIndex} {
		spans = append(spans, keys.GetIndexSpan(index, keys.SystemGroup))
	}
	for _, table := range catalog.List[*catalog.Table](schema) {
		for _, index := range table.ListIndexes() {
			for _, group := range index.ListGroups() {
				spans = append(spans, keys.GetIndexSpan(index.ID, group))
			}
		}
	}
	return spans, nil
}

func readChunks(ctx context.Context, files *lsm.Store, p *lsm.Partition, spans []keys.Span, write func(*restore.Chunk) error) error {
	chunk, byteCount := &restore.Chunk{}, 0
	for _, span := range spans {
		err := branch.ScanSpan(ctx, files, p, span, func(key, value []byte) (err error) {
			chunk.Keys, chunk.Values = append(chunk.Keys, key), append(chunk.Values, value)
			if byteCount += len(key) + len(value); byteCount >= chunkBytes {
				err, chunk, byteCount = write(chunk), &restore.Chunk{}, 0
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return write(chunk)
}

// Package partition stores the multi-version rows of route ranges.
package partition

import (
	"context"
	"iter"

	"spate/internal/hlc"
	"spate/internal/keys"
	"spate/internal/objstore"
	"spate/internal/row"
)

const unimplemented = "partition: not implemented"

type FileID struct{ Node, Sequence uint64 }
type Kind uint8

const (
	Put Kind = iota
	Delete
	Delta
)

type Version struct {
	Commit, Proposal hlc.Timestamp
	Kind             Kind
	Columns          row.Mask
	Value            []byte
}
type Read struct {
	Snapshot, Reading                       hlc.Timestamp
	Columns                                 row.Mask
	Uncertain, NewestCommit, NewestProposal hlc.Timestamp
}
type Retention struct {
	Horizon   hlc.Timestamp
	IsDropped func(keys.IndexID) bool
}
type (
	Store      struct{}
	Partition  struct{}
	View       struct{}
	Compaction struct{}
	Rewrite    struct{ Descriptors []*Descriptor }
	Bulk       struct{ Files []*FileReference }
)

func (d *Descriptor) ListFiles() []FileID                                   { panic(unimplemented) }
func NewStore(objects objstore.Store, node uint64, cacheBytes int64) *Store { panic(unimplemented) }
func (s *Store) Open(image *Image) (*Partition, error)                      { panic(unimplemented) }
func (p *Partition) Span() keys.Span                                        { panic(unimplemented) }
func (p *Partition) OldestSnapshot() hlc.Timestamp                          { panic(unimplemented) }
func (p *Partition) MemoryBytes() int64                                     { panic(unimplemented) }
func (p *Partition) SizeBytes() int64                                       { panic(unimplemented) }
func (p *Partition) Apply(key []byte, version Version)                      { panic(unimplemented) }
func (p *Partition) Get(read *Read, key []byte) (value []byte, ok bool)     { panic(unimplemented) }
func (p *Partition) Scan(read *Read, span keys.Span, reverse bool, visit func(key, value []byte) bool) (unread keys.Span, ok bool) {
	panic(unimplemented)
}
func (p *Partition) HasChanged(read *Read, span keys.Span, after, through hlc.Timestamp) (changed, ok bool) {
	panic(unimplemented)
}
func (s *Store) Fetch(ctx context.Context, read *Read) (storageReads int, err error) {
	panic(unimplemented)
}
func (p *Partition) Split(routes [][]byte) []*Partition { panic(unimplemented) }
func Merge(adjacent []*Partition) *Partition            { panic(unimplemented) }
func (p *Partition) Export() *Image                     { panic(unimplemented) }
func (p *Partition) Freeze() *View                      { panic(unimplemented) }
func (s *Store) Flush(ctx context.Context, views []*View, retention Retention) (*Rewrite, error) {
	panic(unimplemented)
}
func (s *Store) PlanCompaction(partitions []*Partition) *Compaction { panic(unimplemented) }
func (s *Store) Compact(ctx context.Context, c *Compaction, retention Retention) (*Rewrite, error) {
	panic(unimplemented)
}
func (p *Partition) Install(rewrite *Rewrite) { panic(unimplemented) }
func (r *Rewrite) Finish()                    { panic(unimplemented) }
func (s *Store) GetUploadWatermark() uint64   { panic(unimplemented) }
func (s *Store) Prefetch(ctx context.Context, descriptors []*Descriptor, hot []*BlockReference, budgetBytes int64) error {
	panic(unimplemented)
}
func (p *Partition) GetDescriptor() *Descriptor { panic(unimplemented) }
func (s *Store) ListHotBlocks(descriptors []*Descriptor, budgetBytes int64) []*BlockReference {
	panic(unimplemented)
}
func (s *Store) SuggestSplit(ctx context.Context, descriptor *Descriptor, pieceCount int) ([][]byte, error) {
	panic(unimplemented)
}
func (s *Store) WriteBulk(ctx context.Context, sorted iter.Seq2[[]byte, []byte]) (*Bulk, error) {
	panic(unimplemented)
}
func (b *Bulk) Finish() { panic(unimplemented) }
func (p *Partition) Ingest(files []*FileReference, commit, proposal hlc.Timestamp) {
	panic(unimplemented)
}

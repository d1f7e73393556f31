package locktable

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"spate/internal/engine/lsm"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

// maxMatchCount is the number of matching rows above which a Predicate ignores its conditions on values.
const maxMatchCount = 4096

// Read describes what a transaction has read.
type Read struct {
	// Span.End is nil for the single key Span.Start.
	Span    keys.Span
	Columns row.Mask
	// Predicate is nil if every row of Span was read.
	Predicate *Predicate
}

// Contains reports whether key lies in the span of r.
func (r *Read) Contains(key []byte) bool {
	if r.Span.End == nil {
		return bytes.Equal(r.Span.Start, key)
	}
	return r.Span.Contains(key)
}

// IsChangedBy reports whether write to key, which r contains, can change the result of r.
func (r *Read) IsChangedBy(key []byte, write *Write) bool {
	changed := write.Columns & r.Columns
	return changed != 0 && (changed != row.HighColumns || r.Predicate.mayChangeHighFields(key, write)) && r.Predicate.isAffectedBy(key, write)
}

// Predicate holds the conditions of a read and the keys that matched them, so that a write is evaluated without the old row.
type Predicate struct {
	conditions    []row.Condition
	keyConditions []kv.KeyCondition
	keyFilter     lsm.KeyFilter
	matchHashes   []uint64
	highFields    *highFields
	// With isForNewMatches, only a write whose new row may match, or whose key is in matchHashes, is a change, unless the ascending
	// excludedHashes has its key.
	isForNewMatches bool
	excludedHashes  []uint64
	bound           kv.OrderBound
	// The buffers save a typical predicate four allocations.
	conditionBuffer [1]row.Condition
	hashBuffer      [8]uint64
}

// NewPredicate copies its arguments. It returns nil if both are empty.
func NewPredicate(conditions []row.Condition, keyConditions []kv.KeyCondition) *Predicate {
	if len(conditions) == 0 && len(keyConditions) == 0 {
		return nil
	}
	p := &Predicate{keyConditions: slices.Clone(keyConditions)}
	p.conditions = append(p.conditionBuffer[:0], conditions...)
	p.matchHashes = p.hashBuffer[:0]
	for index := range p.conditions {
		operand := &p.conditions[index].Operand
		operand.Bytes = bytes.Clone(operand.Bytes)
	}
	for index := range p.keyConditions {
		p.keyConditions[index].Operand = bytes.Clone(p.keyConditions[index].Operand)
	}
	return p
}

// NewKeyPredicate returns a predicate that matches the keys in filter, which it retains.
func NewKeyPredicate(filter lsm.KeyFilter) *Predicate { return &Predicate{keyFilter: filter} }

// NewPhantomPredicate is NewPredicate for a read that a row can change only by matching.
func NewPhantomPredicate(conditions []row.Condition, keyConditions []kv.KeyCondition) *Predicate {
	p := NewPredicate(conditions, keyConditions)
	if p == nil {
		p = &Predicate{}
	}
	p.isForNewMatches = true
	return p
}

// HashKey returns the element of the argument of ExcludeKeys that stands for key.
func HashKey(key []byte) uint64 { return xxhash.Sum64(key) }

// ExcludeKeys sets the keys whose writes a result of NewPhantomPredicate ignores. It retains hashes, which must ascend.
func (p *Predicate) ExcludeKeys(hashes []uint64) { p.excludedHashes = hashes }

// SetBound makes a result of NewPhantomPredicate ignore the rows that do not precede bound, which it retains.
func (p *Predicate) SetBound(bound kv.OrderBound) { p.bound = bound }

// IsExcluded reports whether ExcludeKeys has named key.
func (p *Predicate) IsExcluded(key []byte) bool {
	_, isFound := slices.BinarySearch(p.excludedHashes, HashKey(key))
	return isFound
}

// AddMatch records that the row at key matched. p may be nil.
func (p *Predicate) AddMatch(key []byte) {
	switch {
	case p == nil || len(p.conditions) == 0 || p.isForNewMatches:
	case len(p.matchHashes) == maxMatchCount:
		p.conditions = nil
		p.matchHashes = nil
	default:
		p.matchHashes = append(p.matchHashes, xxhash.Sum64(key))
	}
}

// AddRowWithOwnDelta makes every write of key a change, because the reader has tested or sorted its row with a delta that the
// written rows lack. p may be nil.
func (p *Predicate) AddRowWithOwnDelta(key []byte) {
	if p != nil && p.isForNewMatches {
		p.matchHashes = append(p.matchHashes, HashKey(key))
	} else {
		p.AddMatch(key)
	}
}

// GetSizeBytes estimates the memory of p, which may be nil.
func (p *Predicate) GetSizeBytes() int {
	if p == nil {
		return 0
	}
	const structBytes, conditionBytes, hashBytes = 80, 48, 8
	sizeBytes := structBytes + hashBytes*cap(p.matchHashes)
	if p.highFields != nil {
		sizeBytes += structBytes + hashBytes*(cap(p.highFields.columns)+cap(p.highFields.rowHashes))
	}
	for _, condition := range p.conditions {
		sizeBytes += conditionBytes + len(condition.Operand.Bytes)
	}
	for _, condition := range p.keyConditions {
		sizeBytes += conditionBytes + len(condition.Operand)
	}
	return sizeBytes
}

// MatchesKey reports whether key satisfies the conditions on keys. p may be nil.
func (p *Predicate) MatchesKey(key []byte) bool {
	return p == nil || kv.MatchesKey(key, p.keyConditions) && (p.keyFilter == nil || p.keyFilter.MayContain(key))
}

func (p *Predicate) isAffectedBy(key []byte, write *Write) bool {
	switch {
	case !p.MatchesKey(key):
		return false
	case p != nil && p.isForNewMatches:
		mayMatch := slices.Contains(p.matchHashes, HashKey(key)) || write.Kind == lsm.Delta && p.bound.MayPrecede(key, nil) ||
			write.Kind == lsm.Put && row.Matches(write.Value, p.conditions) && p.bound.MayPrecede(key, write.Value)
		return mayMatch && !p.IsExcluded(key)
	case p == nil || len(p.conditions) == 0 || slices.Contains(p.matchHashes, xxhash.Sum64(key)):
		return true
	case write.Kind == lsm.Delta:
		return slices.ContainsFunc(p.conditions, func(condition row.Condition) bool {
			return write.Columns&row.GetMask(condition.Operand.Column) != 0
		})
	}
	return write.Kind == lsm.Put && row.Matches(write.Value, p.conditions)
}

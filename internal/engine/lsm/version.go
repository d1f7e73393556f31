package lsm

import (
	"encoding/binary"

	"spate/internal/base/hlc"
	"spate/internal/kv/row"
)

// Kind is the effect of a version on its row.
type Kind uint8

// Version kinds. A Delta has no effect on an absent row.
const (
	Put Kind = iota
	Delete
	Delta
)

// Version is one committed change of a row.
type Version struct {
	Commit, Proposal hlc.Timestamp
	Kind             Kind
	// hasBlob is set if Value holds the narrow fields of the row and a blobPointer. No such Version leaves the package.
	hasBlob bool
	// Columns lists the columns that change; 0 means all.
	Columns row.Mask
	Value   []byte
}

// Flags in the first byte of a record, above the kind.
const (
	kindMask     = 3
	flagSummary  = 1 << 2 // stands for all older records of the key in this table
	flagIngested = 1 << 3 // takes its timestamps from the FileReference
	flagColumns  = 1 << 4
	flagOverflow = 1 << 5 // not a version: the extent of the block with the older records, and their lowest proposal
	flagBlob     = 1 << 6
)

func normalizeColumns(columns row.Mask) row.Mask {
	if columns == 0 {
		return row.AllColumns
	}
	return columns
}

func appendPrefixed(buffer, data []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

func cutUvarint(encoded []byte) (value uint64, rest []byte) {
	if encoded[0] < 0x80 {
		return uint64(encoded[0]), encoded[1:]
	}
	value, length := binary.Uvarint(encoded)
	return value, encoded[length:]
}

func cutPrefixed(encoded []byte) (data, rest []byte) {
	length, rest := cutUvarint(encoded)
	return rest[:length:length], rest[length:]
}

func appendRecord(buffer []byte, version *Version, flags byte) []byte {
	if version.Columns != row.AllColumns {
		flags |= flagColumns
	}
	if version.hasBlob {
		flags |= flagBlob
	}
	buffer = append(buffer, flags|byte(version.Kind))
	if flags&flagIngested == 0 {
		buffer = binary.LittleEndian.AppendUint64(buffer, version.Commit)
		buffer = binary.AppendUvarint(buffer, version.Commit-version.Proposal)
	}
	if flags&flagColumns != 0 {
		buffer = binary.AppendUvarint(buffer, version.Columns)
	}
	return appendPrefixed(buffer, version.Value)
}

// decodeRecord decodes the first record of encoded, whose checksum has been verified, and returns
// the remaining bytes. It leaves the timestamps of an ingested record unchanged.
func decodeRecord(encoded []byte, version *Version) []byte {
	flags, rest := encoded[0], encoded[1:]
	version.Kind, version.hasBlob, version.Columns = Kind(flags&kindMask), flags&flagBlob != 0, row.AllColumns
	if flags&flagIngested == 0 {
		var distance uint64
		version.Commit = binary.LittleEndian.Uint64(rest)
		distance, rest = cutUvarint(rest[8:])
		version.Proposal = version.Commit - distance
	}
	if flags&flagColumns != 0 {
		version.Columns, rest = cutUvarint(rest)
	}
	version.Value, rest = cutPrefixed(rest)
	return rest
}

// accumulator combines consecutive versions of one key into one.
type accumulator struct {
	Version
	isSet bool
	// isBuffered is set if Value is one of buffers, which later sums overwrite.
	isBuffered bool
	buffers    [2][]byte
}

func (a *accumulator) reset() { a.isSet, a.isBuffered = false, false }

// isComplete reports whether older versions no longer affect the row.
func (a *accumulator) isComplete() bool { return a.isSet && a.Kind != Delta }

// addOlder adds the version that precedes the accumulated deltas.
func (a *accumulator) addOlder(version *Version) {
	if !a.isSet {
		a.Version, a.isSet = *version, true
		return
	}
	a.Kind, a.hasBlob = version.Kind, version.hasBlob
	a.combineVersion(version, version.Value, a.Value)
}

// addNewer adds the version that follows the accumulated ones.
func (a *accumulator) addNewer(version *Version) {
	if !a.isSet || version.Kind != Delta {
		a.Version, a.isSet, a.isBuffered = *version, true, false
		return
	}
	a.combineVersion(version, a.Value, version.Value)
}

func (a *accumulator) combineVersion(version *Version, base, delta []byte) {
	a.Commit, a.Proposal = max(a.Commit, version.Commit), max(a.Proposal, version.Proposal)
	a.Columns |= version.Columns
	if a.Kind == Delete {
		a.Value = nil
		return
	}
	a.Value, a.isBuffered = row.AppendSum(a.buffers[0][:0], base, delta), true
	a.buffers[0], a.buffers[1] = a.buffers[1], a.Value
}

// history iterates over the versions of one key in one layer, last applied first. Summaries are
// interspersed: each combines the versions that follow it, and has their highest timestamps. A
// reader whose snapshot includes a summary need not visit them.
type history struct {
	Version
	isSummary bool
	// isMissing is set if the iteration ended at a block that must be fetched.
	isMissing bool

	memory  *memtable
	address arenaAddress // of the next version in memory
	// summaryBase is the version below those that the current summary combines.
	summaryBase arenaAddress

	table   *table
	records []byte
}

func (h *history) openMemory(memory *memtable, rowAddress arenaAddress) {
	h.memory, h.address, h.isSummary, h.isMissing = memory, memory.getRow(rowAddress).newest.Load(), false, false
}

func (h *history) openRecords(table *table, records []byte) {
	h.memory, h.table, h.records, h.isMissing = nil, table, records, false
}

// next moves to the next version or summary and reports whether there is one.
func (h *history) next(read *Read) bool {
	if h.memory != nil {
		return h.nextInMemory()
	}
	if len(h.records) == 0 {
		return false
	}
	flags := h.records[0]
	if flags&flagOverflow != 0 {
		overflow := read.findBlock(decodeExtent(h.table.tail.file, h.records[1:]), nil)
		if overflow == nil {
			h.isMissing = true
			return false
		}
		h.records = overflow.payload
		flags = h.records[0]
	}
	if flags&flagIngested != 0 {
		h.Commit, h.Proposal = h.table.reference.NewestCommit, h.table.reference.IngestProposal
	}
	h.isSummary = flags&flagSummary != 0
	h.records = decodeRecord(h.records, &h.Version)
	return true
}

func (h *history) nextInMemory() bool {
	if h.address == 0 {
		return false
	}
	stored, value := h.memory.getVersion(h.address)
	h.Kind, h.hasBlob, h.isSummary = stored.kind, false, stored.kind == Delta && !h.isSummary
	if h.isSummary {
		stored, value = h.memory.getVersion(stored.sum)
		h.summaryBase = stored.previous
	} else {
		h.Columns, h.address = stored.columns, stored.previous
	}
	h.Commit, h.Proposal, h.Value = stored.commit, stored.proposal, value
	return true
}

// skipProposedAfter ends the iteration, and returns true, if all that is left is a history block without a proposal up
// to timestamp. An old snapshot thus loads only the block that holds its version.
func (h *history) skipProposedAfter(timestamp hlc.Timestamp) bool {
	const recordBytes = 1 + extentBytes + 8 // Version 1 has no proposal.
	if len(h.records) != recordBytes || h.memory != nil || h.records[0]&flagOverflow == 0 ||
		binary.LittleEndian.Uint64(h.records[1+extentBytes:]) <= timestamp {
		return false
	}
	h.records = nil
	return true
}

func findLowestProposal(records []byte) hlc.Timestamp {
	lowest := hlc.Max
	for version := (Version{}); len(records) > 0; {
		records = decodeRecord(records, &version)
		lowest = min(lowest, version.Proposal)
	}
	return lowest
}

// skipSummarized skips the versions that the current summary combines.
func (h *history) skipSummarized() {
	if h.memory == nil {
		h.records = nil
		return
	}
	h.address, h.isSummary = h.summaryBase, false
}

package lsm

import "spate/internal/kv/keys"

// minBlobReadAheadBytes is what the first miss of a blob in a scan requests.
const minBlobReadAheadBytes = 256 << 10

// blobReadAhead adds blobs to the misses of read.
type blobReadAhead struct {
	read *Read
	// remainingBytes counts rows before compression.
	remainingBytes int64
}

func (a *blobReadAhead) addBlob(pointer blobPointer) {
	a.remainingBytes -= pointer.rowBytes
	if a.remainingBytes >= 0 && !a.read.hasBlock(pointer.address) {
		a.read.missing = append(a.read.missing, pointer.address)
	}
}

// addSpan adds the blobs that a scan of span will need first, as far as their pointers are in memory. It reports whether it has
// reached the end of span.
func (a *blobReadAhead) addSpan(p *Partition, span keys.Span, reverse bool) bool {
	probe := *a.read
	probe.missing, probe.countedBlocks, probe.blobReadAhead = nil, nil, a
	unread, _ := p.Scan(&probe, span, reverse, func(_, _ []byte) bool { return a.remainingBytes > 0 })
	return unread.IsEmpty()
}

// readBlobsAhead follows the miss of the first blob of span. The more read has fetched, the longer the scan has probably run, and the
// more is requested.
func (p *Partition) readBlobsAhead(read *Read, span keys.Span, reverse bool) {
	ahead := blobReadAhead{new(*read), min(minBlobReadAheadBytes+4*int64(read.pinnedBytes), maxRangeBytes)}
	ahead.addSpan(p, span, reverse)
	read.missing, read.hasMissedBlob = ahead.read.missing, true
}

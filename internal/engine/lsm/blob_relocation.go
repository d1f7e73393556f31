package lsm

import (
	"bytes"
	"iter"
	"slices"

	"spate/internal/base/hlc"
)

// hasGarbage reports whether enough of the blobs between those of e are dead for copying the others.
func (e blobExtent) hasGarbage() bool { return isWorthRewriting(e.spanBytes-e.liveBytes, e.spanBytes) }

func listBlobExtents(runs []layer) iter.Seq[blobExtent] {
	return func(yield func(blobExtent) bool) {
		for _, run := range runs {
			for index := range run.tables {
				for extent := range run.tables[index].reference.listBlobExtents() {
					if !yield(extent) {
						return
					}
				}
			}
		}
	}
}

// relocation is the part of a rewriter that copies blobs. It only refers to the others.
type relocation struct {
	relocatedFiles map[FileID]bool
	// queue holds the entries that wait for queuedBlobs, so that one Fetch loads many.
	queue       []mergedEntry
	queuedBlobs []blockAddress
	queuedBytes int
}

// mergedEntry is a key with the records that a rewrite keeps.
type mergedEntry struct {
	key, records []byte
	newestCommit hlc.Timestamp
	wasCached    bool
}

// selectRelocatedFiles must precede the rewrite of runs. It selects the blob files that have garbage, or for which mustCopy holds. It
// also selects those with small extents, which bounds the size of references and the GETs of a scan.
func (r *rewriter) selectRelocatedFiles(runs []layer, mustCopy func(FileID) bool) {
	r.relocatedFiles = map[FileID]bool{}
	deficits := map[FileID]int64{}
	for extent := range listBlobExtents(runs) {
		r.blobFileBytes[extent.file] = extent.fileBytes
		deficits[extent.file] += r.store.limits.blobExtentBytes - extent.liveBytes
		if extent.hasGarbage() {
			r.relocatedFiles[extent.file] = true
		}
	}
	for file, deficit := range deficits {
		if deficit > 0 || mustCopy(file) {
			r.relocatedFiles[file] = true
		}
	}
}

// enqueueEntry passes entry to write, at the latest in drainQueue, with the pointers to relocated blobs replaced.
func (r *rewriter) enqueueEntry(entry mergedEntry, write func(mergedEntry) error) error {
	var version Version
	for rest := entry.records; len(rest) > 0 && len(r.relocatedFiles) > 0; {
		rest = decodeRecord(rest, &version)
		if !version.hasBlob {
			continue
		}
		if _, pointer := cutPointer(version.Value); r.relocatedFiles[pointer.address.file] {
			r.queuedBlobs, r.queuedBytes = append(r.queuedBlobs, pointer.address), r.queuedBytes+int(pointer.address.length)
		}
	}
	if len(r.queuedBlobs) == 0 {
		return write(entry)
	}
	const entryOverheadBytes = 64
	entry.key, entry.records = bytes.Clone(entry.key), bytes.Clone(entry.records)
	r.queue, r.queuedBytes = append(r.queue, entry), r.queuedBytes+len(entry.key)+len(entry.records)+entryOverheadBytes
	if r.queuedBytes < r.store.limits.pinnedBytes {
		return nil
	}
	return r.drainQueue(write)
}

func (r *rewriter) drainQueue(write func(mergedEntry) error) error {
	if len(r.queue) == 0 {
		return nil
	}
	read, cached := &Read{cache: r.store.cache, isBackground: true}, map[blockAddress]*block{}
	for _, address := range r.queuedBlobs {
		cached[address] = read.findBlock(address, nil)
	}
	if _, err := r.store.Fetch(r.ctx, read); err != nil {
		return err
	}
	copies := map[blockAddress]blockAddress{} // A summary shares the blob of another record.
	copyBlob := func(address blockAddress) blockAddress {
		blob, isRelocated := cached[address]
		if !isRelocated {
			return address
		}
		if _, isCopied := copies[address]; !isCopied {
			if blob == nil {
				blob = read.usePin(address)
			}
			copies[address] = r.storeBlob(blob.payload, blob.kind, cached[address] != nil)
		}
		return copies[address]
	}
	for _, entry := range r.queue {
		entry.records = replacePointers(entry.records, copyBlob)
		if err := write(entry); err != nil {
			return err
		}
	}
	r.queue, r.queuedBlobs, r.queuedBytes = slices.Delete(r.queue, 0, len(r.queue)), r.queuedBlobs[:0], 0
	return nil
}

func replacePointers(records []byte, getAddress func(blockAddress) blockAddress) (replaced []byte) {
	for version := (Version{}); len(records) > 0; {
		flags := records[0] & (flagSummary | flagIngested)
		records = decodeRecord(records, &version)
		if version.hasBlob {
			narrowFields, pointer := cutPointer(version.Value)
			pointer.address = getAddress(pointer.address)
			version.Value = appendPointer(narrowFields, pointer)
		}
		replaced = appendRecord(replaced, &version, flags)
	}
	return replaced
}

package lsm

import (
	"iter"
	"slices"

	"github.com/klauspost/compress/s2"
)

// blobExtent describes the blobs that one index of a table has in one file.
type blobExtent struct {
	file FileID
	// spanBytes is the distance from the start of the first blob to the end of the last, and liveBytes the part that they take.
	fileBytes, spanBytes, liveBytes int64
}

// listBlobExtents decodes r.BlobExtents.
func (r *FileReference) listBlobExtents() iter.Seq[blobExtent] {
	return func(yield func(blobExtent) bool) {
		var v [5]uint64
		for rest := r.BlobExtents; len(rest) > 0; {
			rest = cutUvarints(rest, v[:])
			if !yield(blobExtent{FileID{v[0], v[1]}, int64(v[2]), int64(v[3]), int64(v[4])}) {
				return
			}
		}
	}
}

// blobState is the part of a writer that stores blobs.
type blobState struct {
	blobFile outputFile
	// blobFileBytes holds the size of each finished or existing file that a pointer may name.
	blobFileBytes map[FileID]int64
	// extents are those of all tables, and extentIndexes locates those of the current index of the current table.
	extents       []pendingExtent
	extentIndexes map[FileID]int
	// pointerValues holds the values that separateRow has set for the next entry.
	pointerValues, compressed []byte
}

type pendingExtent struct {
	reference             *FileReference
	file                  FileID
	start, end, liveBytes int64
}

// separateRow stores the row of version as a blob if it is wide. The new value is valid until the end of the next addEntry.
func (w *writer) separateRow(version *Version, wasCached bool) {
	if len(version.Value) < w.store.limits.blobBytes || version.Kind != Put || version.hasBlob {
		return
	}
	start, payload, kind := len(w.pointerValues), version.Value, typeBlob
	pointer := blobPointer{rowBytes: int64(len(payload))}
	w.pointerValues, pointer.wideColumns = appendNarrowFields(w.pointerValues, payload, w.store.limits.blobBytes)
	if pointer.wideColumns == 0 {
		return
	}
	if len(payload) <= maxBlockBytes {
		w.compressed = s2.Encode(w.compressed, payload)
		if isWorthCompressing(len(w.compressed), len(payload)) {
			payload, kind = w.compressed, typeCompressedBlob
		}
	}
	pointer.address = w.storeBlob(payload, kind, wasCached)
	w.pointerValues = appendPointer(w.pointerValues, pointer)
	version.Value, version.hasBlob = slices.Clip(w.pointerValues[start:]), true
	w.unyieldedBytes += int(pointer.rowBytes) - len(payload)
}

func (w *writer) storeBlob(payload []byte, kind blockType, wasCached bool) blockAddress {
	if len(w.blobFile.data) >= w.fileBytes || w.isOversized(len(payload)) {
		w.waitForUploads()
		w.finishBlobFile()
	}
	if w.isOversized(len(payload)) {
		w.waitForUploads()
	}
	w.startFile(&w.blobFile)
	w.unyieldedBytes += len(payload)
	return w.appendBlock(&w.blobFile, payload, kind, wasCached || w.store.cache.hasFreeCapacity(originWideRows))
}

func (w *writer) finishBlobFile() {
	if w.blobFile.data != nil {
		w.blobFileBytes[w.blobFile.id] = int64(len(w.blobFile.data))
		w.startUpload(&w.blobFile)
	}
}

// addBlobReferences adds the blobs of records to the current table. It returns their size before compression, and the part of it that
// the first record does not need.
func (w *writer) addBlobReferences(records []byte) (blobBytes, obsoleteBytes int64) {
	var version Version
	var newest blockAddress
	for isFirst := true; len(records) > 0; isFirst = false {
		isSummary := records[0]&flagSummary != 0
		records = decodeRecord(records, &version)
		if !version.hasBlob {
			continue
		}
		_, pointer := cutPointer(version.Value)
		if isFirst {
			newest = pointer.address
		}
		if isSummary { // It shares the blob of a later record.
			continue
		}
		w.addToExtent(pointer.address)
		blobBytes += pointer.rowBytes
		if pointer.address != newest {
			obsoleteBytes += pointer.rowBytes
		}
	}
	w.reference.BlobBytes += uint64(blobBytes)
	return blobBytes, obsoleteBytes
}

func (w *writer) addToExtent(address blockAddress) {
	index, isKnown := w.extentIndexes[address.file]
	if !isKnown {
		index = len(w.extents)
		w.extentIndexes[address.file] = index
		w.extents = append(w.extents, pendingExtent{reference: w.reference, file: address.file, start: int64(address.offset)})
	}
	extent := &w.extents[index]
	extent.start, extent.end = min(extent.start, int64(address.offset)), max(extent.end, address.getEnd())
	extent.liveBytes += int64(address.length)
}

// encodeBlobExtents completes the references, once the sizes of all blob files are known.
func (w *writer) encodeBlobExtents() {
	for _, e := range w.extents {
		e.reference.BlobExtents = appendUvarints(e.reference.BlobExtents,
			e.file.Node, e.file.Sequence, uint64(w.blobFileBytes[e.file]), uint64(e.end-e.start), uint64(e.liveBytes))
	}
}

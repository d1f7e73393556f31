package partition

import (
	"slices"

	"spate/internal/hlc"
)

// recordOverheadBytes approximates the encoded size of a record without its value.
const recordOverheadBytes = 12

// folder turns the versions of a key into the records of an entry.
type folder struct {
	horizon      hlc.Timestamp
	summaryBytes int

	folded, sum accumulator
	summaries   []encodedSummary
	encoded     []byte
	records     []byte
}

// encodedSummary is the record in folder.encoded[start:end] that precedes the version at index.
type encodedSummary struct{ index, start, end int }

// fold combines the versions up to the horizon into one and encodes the result. versions is last
// applied first and is overwritten. isBottom says that no older layer exists, so that a tombstone
// hides nothing. records is empty if nothing remains, and valid until the next call.
func (f *folder) fold(versions []Version, isBottom bool) (records []byte, newestCommit hlc.Timestamp) {
	f.folded.reset()
	kept := versions[:0]
	for index := 0; index < len(versions) && !f.folded.isComplete(); index++ {
		if version := &versions[index]; version.Commit > f.horizon {
			kept = append(kept, *version)
		} else {
			f.folded.addOlder(version)
		}
	}
	if f.folded.isSet && (f.folded.Kind == Put || !isBottom) {
		kept = append(kept, f.folded.Version)
	}

	f.summarize(kept)
	f.records = f.records[:0]
	for index := range kept {
		if last := len(f.summaries) - 1; last >= 0 && f.summaries[last].index == index {
			f.records = append(f.records, f.encoded[f.summaries[last].start:f.summaries[last].end]...)
			f.summaries = f.summaries[:last]
		}
		f.records = appendRecord(f.records, &kept[index], 0)
		newestCommit = max(newestCommit, kept[index].Commit)
	}
	return f.records, newestCommit
}

// summarize encodes a summary for the newest version if it is a delta, and for older deltas at
// intervals that bound both the work of a read and the growth of the entry.
func (f *folder) summarize(versions []Version) {
	f.summaries, f.encoded = f.summaries[:0], f.encoded[:0]
	if len(versions) < 2 {
		return
	}
	f.sum.reset()
	distance := 0
	for index, version := range slices.Backward(versions) {
		f.sum.addNewer(&version)
		if version.Kind != Delta {
			distance = 0
			continue
		}
		distance += recordOverheadBytes + len(version.Value)
		if index == 0 || distance >= max(f.summaryBytes, 2*len(f.sum.Value)) {
			start := len(f.encoded)
			f.encoded = appendRecord(f.encoded, &f.sum.Version, flagSummary)
			f.summaries, distance = append(f.summaries, encodedSummary{index, start, len(f.encoded)}), 0
		}
	}
}

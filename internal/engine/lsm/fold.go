package lsm

import (
	"slices"

	"spate/internal/base/hlc"
)

// recordOverheadBytes approximates the encoded size of a record without its value.
const recordOverheadBytes = 12

// versionCombiner turns the versions of a key into the records of an entry.
type versionCombiner struct {
	horizon      hlc.Timestamp
	summaryBytes int

	// recent holds the deltas after sum. Adding each to sum would copy its whole row.
	folded, sum, recent accumulator
	summaries           []encodedSummary
	encoded             []byte
	records             []byte
}

// encodedSummary is the record in versionCombiner.encoded[start:end] that precedes the version at index.
type encodedSummary struct{ index, start, end int }

// foldVersions combines the versions up to the horizon into one. versions is last applied first and is overwritten. isBottom says that no
// older layer exists, so that a tombstone hides nothing. The result is valid until the next call.
func (c *versionCombiner) foldVersions(versions []Version, isBottom bool) []Version {
	c.folded.reset()
	kept := versions[:0]
	for index := 0; index < len(versions) && !c.folded.isComplete(); index++ {
		if version := &versions[index]; version.Commit > c.horizon {
			kept = append(kept, *version)
		} else {
			c.folded.addOlder(version)
		}
	}
	if c.folded.isSet && (c.folded.Kind == Put || !isBottom) {
		kept = append(kept, c.folded.Version)
	}
	return kept
}

// encodeRecords encodes the result of fold. records is valid until the next call.
func (c *versionCombiner) encodeRecords(kept []Version) (records []byte, newestCommit hlc.Timestamp) {
	c.summarize(kept)
	c.records = c.records[:0]
	for index := range kept {
		if last := len(c.summaries) - 1; last >= 0 && c.summaries[last].index == index {
			c.records = append(c.records, c.encoded[c.summaries[last].start:c.summaries[last].end]...)
			c.summaries = c.summaries[:last]
		}
		c.records = appendRecord(c.records, &kept[index], 0)
		newestCommit = max(newestCommit, kept[index].Commit)
	}
	return c.records, newestCommit
}

// summarize encodes a summary for the newest version if it is a delta, and for older deltas at
// intervals that bound both the work of a read and the growth of the entry.
func (c *versionCombiner) summarize(versions []Version) {
	c.summaries, c.encoded = c.summaries[:0], c.encoded[:0]
	if len(versions) < 2 {
		return
	}
	c.sum.reset()
	c.sum.Value = nil
	c.recent.reset()
	distance := 0
	for index, version := range slices.Backward(versions) {
		if version.Kind != Delta {
			c.sum.addNewer(&version)
			c.recent.reset()
			distance = 0
			continue
		}
		c.recent.addNewer(&version)
		distance += recordOverheadBytes + len(version.Value)
		if index == 0 || distance >= max(c.summaryBytes, 2*len(c.sum.Value), 2*len(c.recent.Value)) {
			if !c.sum.isSet { // It would alias the buffers of c.recent.
				c.recent.Value = slices.Clone(c.recent.Value)
			}
			c.sum.addNewer(&c.recent.Version)
			c.recent.reset()
			start := len(c.encoded)
			c.encoded = appendRecord(c.encoded, &c.sum.Version, flagSummary)
			c.summaries, distance = append(c.summaries, encodedSummary{index, start, len(c.encoded)}), 0
		}
	}
}

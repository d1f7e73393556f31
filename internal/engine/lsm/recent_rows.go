package lsm

import (
	"bytes"

	"spate/internal/base/hlc"
)

// A transaction usually reads a row several times: to find it, to lock it, to update it, and for a foreign key. So each workspace
// remembers the latest versions that it has read in one partition, until that changes. See journal/decisions/request-path.md.

const (
	// RecentRowCount is the number of rows whose next Get on the same processor is cheap.
	RecentRowCount    = 16
	maxRecentKeyBytes = 256
)

// recentRows is a ring of rows that had no newer version in state while its active memtable had versionCount versions.
type recentRows struct {
	state        *partitionState
	versionCount uint64
	addedCount   int
	hashes       [RecentRowCount]uint64
	rows         [RecentRowCount]recentRow
}

// recentRow has a nil value if the row is absent.
type recentRow struct {
	key, value       []byte
	commit, proposal hlc.Timestamp
}

// selectState must precede a read of state, and follow the load of versionCount.
func (r *recentRows) selectState(state *partitionState, versionCount uint64) {
	if r.state != state || r.versionCount != versionCount {
		r.state, r.versionCount, r.addedCount = state, versionCount, 0
	}
}

// findRow returns the latest version of key if it is known and visible at snapshot, and otherwise nil.
func (r *recentRows) findRow(key []byte, hash uint64, snapshot hlc.Timestamp) *recentRow {
	for index := range min(r.addedCount, RecentRowCount) {
		if found := &r.rows[index]; r.hashes[index] == hash && found.commit <= snapshot && bytes.Equal(found.key, key) {
			return found
		}
	}
	return nil
}

// addRow requires that version is the latest of key, and value its whole row.
func (r *recentRows) addRow(key []byte, hash uint64, value []byte, version *Version) {
	if len(key) > maxRecentKeyBytes {
		return
	}
	index := r.addedCount % RecentRowCount
	r.addedCount++
	added := &r.rows[index]
	r.hashes[index] = hash
	added.key, added.value, added.commit, added.proposal = append(added.key[:0], key...), value, version.Commit, version.Proposal
}

// rememberCurrentKey follows a finishKey that has returned value.
func (w *workspace) rememberCurrentKey(key []byte, hash uint64, value []byte) {
	switch {
	case w.hasInvisible:
	case !w.sum.isSet:
		w.recent.addRow(key, hash, nil, &Version{})
	case !w.sum.hasBlob:
		w.recent.addRow(key, hash, value, &w.sum.Version)
	}
}

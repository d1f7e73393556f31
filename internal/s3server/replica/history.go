package replica

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"spate/internal/s3server/disk"
)

// Directories of format version 1 have no store ID, so their contents must show that they are replicas of one store.
// spec/store_upgrade.pml models the rules.

const (
	// bodySampleSize lets two replicas find a common object if they share about a thousandth of theirs.
	bodySampleSize = 1024
	// maxDigestCount keeps an identity below maxFrameSize. A log usually has a few unapplied entries.
	maxDigestCount = 16384
	// historyLifetime matters only with TrustDisk, under which the objects change before the store has an ID.
	historyLifetime = 10 * time.Second
)

// history describes the contents of a directory. The keys are shard indexes.
type history struct {
	// BodySamples holds the first 8 bytes of the lowest body IDs, sorted. Those IDs are random, so only directories with a
	// common history share one.
	BodySamples map[int][]uint64 `json:"body_samples,omitempty"`
	LogRanges   map[int]logRange `json:"log_ranges,omitempty"`
}

// logRange holds the position of a log's last applied entry, and that of its last.
type logRange struct {
	BaseTerm, BaseIndex, LastTerm, LastIndex uint64
	// Digests begins with the state at BaseIndex, and continues with the state that each further entry would produce.
	Digests []stateDigest
}

// stateDigest holds an entry's term, and the sum of the epoch and the body IDs of the state after it.
type stateDigest struct{ Term, Sum uint64 }

func getBodySample(object Object) uint64 { return binary.LittleEndian.Uint64(object.id[:]) }

// getHistory requires the lock.
func (n *Node) getHistory() history {
	if time.Since(n.historyReadAt) < historyLifetime {
		return n.cachedHistory
	}
	current := history{map[int][]uint64{}, map[int]logRange{}}
	for _, s := range n.localShards {
		var ids []uint64
		var idSum uint64
		s.objects.Scan(func(object Object) bool {
			ids, idSum = append(ids, getBodySample(object)), idSum+getBodySample(object)
			return true
		})
		slices.Sort(ids)
		current.BodySamples[s.index] = slices.Clone(ids[:min(len(ids), bodySampleSize)])
		last := s.log.getLast()
		current.LogRanges[s.index] = logRange{s.applied.term, s.applied.index, last.term, last.index, s.listDigests(idSum)}
	}
	n.cachedHistory, n.historyReadAt = current, time.Now()
	return current
}

// listDigests applies the unapplied entries to a copy of the state, whose body IDs add up to idSum.
func (s *shard) listDigests(idSum uint64) []stateDigest {
	scratch := newShard(&Node{options: s.node.options, liveBytes: map[uint32]int64{}}, s.index)
	scratch.state = s.clone()
	sumIDs := func(names []string) (sum uint64) {
		for _, name := range names {
			object, _ := scratch.objects.Get(Object{Name: name})
			sum += getBodySample(object)
		}
		return sum
	}
	digests, entries := []stateDigest{{s.applied.term, idSum + s.epoch}}, s.log.getEntriesAfter(s.applied.index)
	for _, entry := range entries[:min(len(entries), maxDigestCount)] {
		if _, op, err := decodeEntry(entry.GetData()); err == nil {
			names := slices.Compact(slices.Sorted(slices.Values(slices.Concat(op.names, []string{op.object.Name}))))
			idSum -= sumIDs(names)
			_ = scratch.applyOperation(&op, disk.Location{}) // A PUT whose condition fails changes nothing.
			idSum += sumIDs(names)
		}
		digests = append(digests, stateDigest{entry.GetTerm(), idSum + scratch.epoch})
	}
	return digests
}

// isUnrelated reports whether two directories without a store ID both have objects in a shard, and none in common.
func (h history) isUnrelated(other history) (isUnrelated bool) {
	for shardIndex, ids := range h.BodySamples {
		otherIDs := other.BodySamples[shardIndex]
		for _, id := range ids {
			if _, isShared := slices.BinarySearch(otherIDs, id); isShared {
				return false
			}
			isUnrelated = isUnrelated || len(otherIDs) > 0
		}
	}
	return isUnrelated
}

func (r logRange) getLast() logPosition { return logPosition{r.LastTerm, r.LastIndex} }

// getDigest returns the zero value if index is outside the range.
func (r logRange) getDigest(index uint64) stateDigest {
	if offset := index - r.BaseIndex; offset < uint64(len(r.Digests)) {
		return r.Digests[offset]
	}
	return stateDigest{}
}

// holdsBase reports whether r has an entry at the position of the last one that other has applied.
func (r logRange) holdsBase(other logRange) bool {
	return r.getDigest(other.BaseIndex).Term == other.BaseTerm
}

// contradicts reports whether r and other cannot be logs of one shard. newest is the log that has applied the most.
func (r logRange) contradicts(other, newest logRange) bool {
	for offset, digest := range r.Digests {
		if otherDigest := other.getDigest(r.BaseIndex + uint64(offset)); digest.Term == otherDigest.Term && digest.Sum != otherDigest.Sum {
			return true
		}
	}
	if !r.holdsBase(newest) {
		return false
	}
	// r has every applied entry. So other has applied no different one, and it cannot get r's vote if it lacks one.
	return r.getDigest(other.BaseIndex) != stateDigest{} && !r.holdsBase(other) || !other.holdsBase(newest) && !other.getLast().isBefore(r.getLast())
}

// checkOneHistory returns an error if a directory could replace or alter what the other replicas have applied. One that is behind
// both gets a snapshot, so its contents do not matter. identities is in the order of the node indexes.
func (n *Node) checkOneHistory(identities []identity) error {
	var unconfirmedErr error
	var differences []string
	for shardIndex := range identities {
		replicas := n.getReplicas(shardIndex)
		getLog := func(nodeIndex int) logRange { return identities[nodeIndex].LogRanges[shardIndex] }
		newestIndex := slices.MaxFunc(replicas[:], func(a, b int) int { return cmp.Compare(getLog(a).BaseIndex, getLog(b).BaseIndex) })
		newest, holderCount, hasEmptyLog, hasUnrelated := getLog(newestIndex), 0, false, false
		for rank, nodeIndex := range replicas {
			own, nextIndex := getLog(nodeIndex), replicas[(rank+1)%replicaCount]
			if next := getLog(nextIndex); own.contradicts(next, newest) || next.contradicts(own, newest) {
				differences = append(differences, fmt.Sprintf("%d and %d", min(nodeIndex, nextIndex), max(nodeIndex, nextIndex)))
			}
			if own.holdsBase(newest) {
				holderCount++
			}
			hasEmptyLog = hasEmptyLog || own.getLast() == initialPosition
			hasUnrelated = hasUnrelated || identities[newestIndex].isUnrelated(identities[nodeIndex].history)
		}
		// Two replicas have synced each applied entry, but one of them may have been emptied.
		if holderCount < 2 && (!hasEmptyLog || hasUnrelated) && !identities[newestIndex].TrustDisk {
			unconfirmedErr = fmt.Errorf("only node %d has entry %d of shard %d, so one directory is a copy, an old one or of another store; "+
				"keep every directory; if node %[1]d has its own, start it once with --trust-disk, and otherwise with its own",
				newestIndex, newest.BaseIndex, shardIndex)
		}
	}
	if slices.Sort(differences); len(differences) > 0 {
		return fmt.Errorf("the directories of nodes %s have different histories, so one is a copy or of another store; "+
			"keep every directory, and start that node with its own", strings.Join(slices.Compact(differences), ", and of "))
	}
	return unconfirmedErr
}

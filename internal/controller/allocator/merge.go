package allocator

import (
	"bytes"
	"encoding/binary"

	"spate/internal/controller/draft"
	"spate/internal/kv/keys"
)

// SpansGroups reports whether span can hold routes of more than one partition group.
func SpansGroups(span keys.Span) bool {
	return bytes.Compare(span.End, keys.AppendGroup(nil, keys.GetGroup(span.Start).GetEnd())) > 0
}

// IsGroupStart reports whether route is the lowest of its partition group, all shards taken together.
// A merge removes such a boundary only once the group is unused.
func IsGroupStart(route []byte) bool {
	return len(route) == keys.GroupLength &&
		(keys.GetGroup(route) == keys.GroupID(binary.BigEndian.Uint32(route)) || bytes.Equal(route, keys.AllRoutes().End))
}

// mergeColdRanges joins neighbours that have been cold for Config.MergeDelay. The result stays well
// below the load and the size at which it would be split again.
func (p *planner) mergeColdRanges() {
	p.reason = ReasonMerge
	for first := 0; first < len(p.Ranges); {
		var load float64
		var sizeBytes int64
		end := first
		for ; end < min(len(p.Ranges), first+maxBackgroundTransferCount); end++ {
			next := &p.Ranges[end]
			load += next.Load
			sizeBytes += next.SizeBytes
			if end > first && (next.IsPinned || IsGroupStart(next.Start)) && !p.Groups.IsUnused(next.Start) {
				break
			}
			if !p.isCold(next) || load > p.config.getMinChildLoad(next.node.Cores) || sizeBytes > p.config.MaxPartitionBytes/2 {
				break
			}
		}
		if end-first > 1 {
			p.mergeRun(p.Ranges[first:end])
		}
		first = max(end, first+1)
	}
}

func (p *planner) isCold(candidate *Range) bool {
	// Time advances in steps here, so that ranges that cooled together are merged together.
	coldTime := p.now.Truncate(p.config.MergeDelay / 4).Sub(candidate.warmAt)
	return candidate.node != nil && candidate.SizeBytes >= 0 && coldTime >= p.config.MergeDelay
}

// mergeRun merges run if it has one owner, and otherwise first moves it to the owner of its largest part.
func (p *planner) mergeRun(run []Range) {
	weights := map[*Node]float64{}
	target, isReady := run[0].node, true
	for index := range run {
		node := run[index].node
		weights[node] += run[index].size
		if weights[node] > weights[target] {
			target = node
		}
		isReady = isReady && run[index].canBeSeed() && node.canReceive() && !node.isBacklogged && node.transferCount < maxBackgroundTransferCount
	}
	for index := range run {
		isReady = isReady && (run[index].node == target || p.canTake(target, &run[index]))
	}
	merge := Reshape{Subranges: []draft.Subrange{{Owner: target.ID}}, Reason: ReasonMerge}
	for index := range run {
		if isReady && run[index].node != target {
			p.moveSegments([]*segment{run[index].getWhole()}, target)
		}
		run[index].IsBusy = true // keeps offloadNode from scattering the run
		merge.Inputs = append(merge.Inputs, run[index].Range)
	}
	if isReady && len(weights) == 1 {
		target.transferCount++
		p.merges = append(p.merges, merge)
	}
}

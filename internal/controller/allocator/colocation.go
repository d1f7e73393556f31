package allocator

import (
	"cmp"
	"slices"

	"spate/internal/kv/keys"
)

// regroupRanges splits each range whose followers are on other nodes and too much for one, and gives each child its followers.
// That turns a placement by table into one by tenant. No single move gains on the way there.
func (p *planner) regroupRanges() {
	p.reason = ReasonCoAccess
	isAnchor := func(current *use) bool { return current == &current.transaction.uses[0] }
	for index := range p.Ranges {
		seed := &p.Ranges[index]
		if len(seed.samples) == 0 || !seed.canBeSeed() || !slices.ContainsFunc(seed.uses, isAnchor) {
			continue
		}
		segments, loads := p.addFollowers(seed.getWhole()), map[*Node]float64{}
		for _, current := range segments {
			loads[current.node] += current.Load
		}
		if len(loads) > 1 && sumUsage(segments).Load > p.targetUtilization*seed.node.Cores {
			p.moveAllWithFollowers(p.divideByLoad(seed, loads))
		}
	}
}

// moveAllWithFollowers adds the moves to the plan if together they lower the cost and the exchanges, and otherwise none.
func (p *planner) moveAllWithFollowers(moves []move) {
	changedCount := len(p.changed)
	var gain, exchangeRate float64
	var moved []*segment
	for _, child := range moves {
		together := slices.DeleteFunc(p.addFollowers(child.segments[0]), func(current *segment) bool { return !p.canTake(child.target, current.parent) })
		addedRate, _ := p.estimateExchanges(together, child.target)
		exchangeRate += addedRate
		gain += p.getGain(together, child.target)
		p.moveSegments(together, child.target)
		moved = append(moved, together...)
	}
	if gain > 0 && exchangeRate < 0 {
		return
	}
	for _, current := range moved {
		p.moveSegments([]*segment{current}, current.parent.node)
	}
	for _, restored := range p.changed[changedCount:] {
		restored.reason = ""
	}
	p.changed = p.changed[:changedCount]
}

// getPreferredNode returns the coordinator, or for a use of the coordinator's own range, the node with most other uses.
func (u *use) getPreferredNode() *Node {
	t := u.transaction
	if u.segment != t.uses[0].segment {
		return t.getCoordinator()
	}
	participants := t.appendParticipants([]participant{{t.getCoordinator(), 0}})
	return slices.MaxFunc(participants, func(a, b participant) int { return cmp.Compare(a.useCount, b.useCount) }).node
}

// colocateRanges moves segments to the node on which their transactions run, together or singly.
func (p *planner) colocateRanges() {
	// Each node inserts a run of serial IDs into one shard, and then into another.
	canDivideUnsharded := func(lower, upper []byte) bool { return canDivide(lower, upper) && !keys.GetGroup(upper).IsSharded() }
	candidates := map[*Node][]*Range{}
	for index := range p.Ranges {
		current := &p.Ranges[index]
		if len(current.uses) < minIntervalScore {
			continue
		}
		useCounts := map[*Node]int{}
		for _, used := range current.uses {
			node := used.getPreferredNode()
			useCounts[node]++
			if useCounts[node] == minIntervalScore && node != current.node {
				candidates[node] = append(candidates[node], current)
			}
		}
	}
	p.reason = ReasonCoAccess
	for _, target := range p.receivers {
		var segments []*segment
		for _, candidate := range candidates[target] {
			if p.canTake(target, candidate) {
				prefersTarget := func(current *use) bool { return current.getPreferredNode() == target }
				segments = append(segments, candidate.findSegments(prefersTarget, canDivideUnsharded)...)
			}
		}
		if len(segments) > 1 && p.getGain(segments, target) > 0 {
			p.moveSegments(segments, target)
			continue
		}
		for single := range slices.Chunk(segments, 1) {
			if p.getGain(single, target) > 0 {
				p.moveSegments(single, target)
			}
		}
	}
}

package policy

import "slices"

// findLinked returns first and the ranges that links connect to it, through ranges that match.
func findLinked(first *Range, matches func(*Range) bool) []*Range {
	group, isFound := []*Range{first}, map[*Range]bool{first: true}
	for index := 0; index < len(group); index++ {
		for _, linked := range group[index].links {
			if !isFound[linked.peer] && matches(linked.peer) {
				isFound[linked.peer] = true
				group = append(group, linked.peer)
			}
		}
	}
	return group
}

// listTransfers returns the ways to move first: with the ranges of its node that are linked to it, and alone.
func listTransfers(first *Range) []transfer {
	group := findLinked(first, func(peer *Range) bool { return peer.node == first.node && !peer.IsBusy })
	if len(group) == 1 || len(group) > maxBackgroundTransferCount {
		return []transfer{newTransfer(first)}
	}
	return []transfer{newTransfer(group...), newTransfer(first)}
}

// joinLinkedRanges moves each set of linked ranges to one node if that lowers the cost, and otherwise single ranges.
func (p *planner) joinLinkedRanges() {
	isVisited := map[*Range]bool{}
	for index := range p.Ranges {
		first := &p.Ranges[index]
		if len(first.links) == 0 || isVisited[first] {
			continue
		}
		group := findLinked(first, func(*Range) bool { return true })
		if len(group) <= maxBackgroundTransferCount {
			target, _ := findMostLinkedNode(group...)
			p.joinRanges(group, target)
		}
		for _, member := range group {
			isVisited[member] = true
			// With a smaller share, sampling noise would choose the node.
			if target, share := findMostLinkedNode(member); share > 0.5 {
				p.joinRanges([]*Range{member}, target)
			}
		}
	}
}

// findMostLinkedNode returns the node at which most of the load of the links of ranges ends, and its share of those links
// or of their transactions, whichever is less.
func findMostLinkedNode(ranges ...*Range) (node *Node, share float64) {
	loads, shares := map[*Node]float64{}, map[*Node]float64{}
	var total float64
	for _, current := range ranges {
		for _, linked := range current.links {
			loads[linked.peer.node] += linked.load
			shares[linked.peer.node] += linked.share
			total += linked.load
			if loads[linked.peer.node] > loads[node] {
				node = linked.peer.node
			}
		}
	}
	return node, min(loads[node]/total, shares[node])
}

func (p *planner) joinRanges(ranges []*Range, target *Node) {
	moved := newTransfer(slices.DeleteFunc(slices.Clone(ranges), func(current *Range) bool { return current.node == target })...)
	isChanging := func(current *Range) bool { return current.IsBusy || current.node.isInCooldown }
	if len(moved.ranges) > 0 && !slices.ContainsFunc(moved.ranges, isChanging) && p.getGain(moved, target) > 0 && !target.isInCooldown {
		p.addMoves(moved, target, ReasonCoAccess)
	}
}

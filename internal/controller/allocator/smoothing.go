package allocator

import "spate/internal/controller/load"

// The average load of a range is mostly sampling noise if it stands for fewer than minExactCount requests. Below
// minActiveCount, the range has had no request for about 10 s.
const (
	minExactCount  = minDeviations * minDeviations
	minActiveCount = 0.01
)

// smoothLoads gives the rarely used ranges of the node their mean load. Those that seem hottest among them would otherwise
// move first, and take less load with them than the plan expects.
func (n *Node) smoothLoads() {
	requestLoad := n.Load / (n.completionRate * load.SlowTimeConstant.Seconds())
	var inexact []*Range
	var totalLoad float64
	for _, current := range n.ranges {
		if count := current.Load / requestLoad; count > minActiveCount && count < minExactCount && len(current.samples) == 0 && current.firstSegment == nil {
			inexact = append(inexact, current)
			totalLoad += current.Load
		}
	}
	for _, current := range inexact {
		current.Load = totalLoad / float64(len(inexact))
	}
}

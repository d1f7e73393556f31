package controller

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"spate/internal/base/delay"
	"spate/internal/cluster"
)

// slowTimeTotals adds up what the proxies have reported of slow requests since the last load point.
type slowTimeTotals struct {
	mu     sync.Mutex
	byNode map[uint64]*cluster.SlowTime
}

func (s *slowTimeTotals) addReports(reports []*cluster.SlowTime) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byNode == nil {
		s.byNode = map[uint64]*cluster.SlowTime{}
	}
	for _, report := range reports {
		if s.byNode[report.Node] == nil {
			s.byNode[report.Node] = &cluster.SlowTime{Node: report.Node}
		}
		s.byNode[report.Node].AddIncrease(nil, report)
	}
}

// completePoint moves the totals to point.
func (s *slowTimeTotals) completePoint(point *LoadPoint) {
	s.mu.Lock()
	defer s.mu.Unlock()
	nodes := slices.SortedFunc(maps.Values(s.byNode), func(a, b *cluster.SlowTime) int {
		return cmp.Or(cmp.Compare(b.SumMicroseconds(), a.SumMicroseconds()), cmp.Compare(a.Node, b.Node))
	})
	clear(s.byNode)
	point.SlowTime = &cluster.SlowTime{}
	for _, node := range nodes {
		point.SlowTime.AddIncrease(nil, node)
	}
	point.SlowestNodes = slices.Clone(nodes[:min(len(nodes), delay.ReportedNodeCount)])
}

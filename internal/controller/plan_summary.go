package controller

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"spate/internal/controller/allocator"
)

// maxLoggedNodeCount bounds the sources, and the targets, that the log line of a plan lists.
const maxLoggedNodeCount = 8

// transferTotal is what one node gives or takes in a plan. load is in cores.
type transferTotal struct {
	rangeCount int
	load       float64
}

// transferTotals is keyed by node ID.
type transferTotals map[uint64]transferTotal

func (t transferTotals) addRange(node uint64, load float64) {
	t[node] = transferTotal{t[node].rangeCount + 1, t[node].load + load}
}

// planSummary describes the recorded intents of a plan.
type planSummary struct {
	intentCounts     map[allocator.Reason]int
	subrangeCount    int
	movedLoad        float64
	sources, targets transferTotals
}

func summarizePlan(reshapes []allocator.Reshape) planSummary {
	summary := planSummary{intentCounts: map[allocator.Reason]int{}, sources: transferTotals{}, targets: transferTotals{}}
	for _, reshape := range reshapes {
		summary.intentCounts[reshape.Reason]++
		summary.subrangeCount += len(reshape.Subranges)
		for index, subrange := range reshape.Subranges {
			if source := reshape.Inputs[0].Owner; subrange.Owner != source {
				load := reshape.Load * reshape.GetShare(index)
				summary.movedLoad += load
				summary.sources.addRange(source, load)
				summary.targets.addRange(subrange.Owner, load)
			}
		}
	}
	return summary
}

func (l *leader) logPlan(reshapes []allocator.Reshape) {
	summary := summarizePlan(reshapes)
	l.Logger.Info("rebalancing", "intents", summary.intentCounts, "subranges", summary.subrangeCount, "moved_cores", fmt.Sprintf("%.2f", summary.movedLoad),
		"sources", l.formatTransfers(summary.sources), "targets", l.formatTransfers(summary.targets))
}

// formatTransfers lists the nodes that give or take the most load.
func (l *leader) formatTransfers(totals transferTotals) string {
	nodes := slices.SortedFunc(maps.Keys(totals), func(a, b uint64) int { return cmp.Or(cmp.Compare(totals[b].load, totals[a].load), cmp.Compare(a, b)) })
	var parts []string
	for _, id := range nodes[:min(len(nodes), maxLoggedNodeCount)] {
		parts = append(parts, fmt.Sprintf("node %d: %d ranges, %.2f cores, queue delay %s",
			id, totals[id].rangeCount, totals[id].load, l.monitor.getHealth(id).queueDelay))
	}
	if len(nodes) > len(parts) {
		parts = append(parts, fmt.Sprintf("%d more nodes", len(nodes)-len(parts)))
	}
	return strings.Join(parts, "; ")
}

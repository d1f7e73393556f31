package allocator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScaleInKeepsOtherZonesWhileOneCannotShrink(t *testing.T) {
	for ceiling, expected := range map[int]map[string]int{
		1: {"a": 1, "b": 4, "c": 1}, 3: {"a": 1, "b": 4, "c": 1}, 6: {"a": 2, "b": 4, "c": 2}, 10: {"a": 3, "b": 4, "c": 3},
	} {
		snapshot, sizes := &Snapshot{}, map[string]int{}
		for id := range uint64(12) {
			zone := []string{"a", "b", "c"}[id%3]
			snapshot.Nodes = append(snapshot.Nodes, &Node{ID: id, zone: zone, IsHealthy: true})
			sizes[zone]++
		}
		for _, id := range snapshot.ChooseNodesToDrain(ceiling, func(id uint64) bool { return snapshot.Nodes[id].zone != "b" }) {
			sizes[snapshot.Nodes[id].zone]--
		}
		require.Equal(t, expected, sizes, "ceiling %d", ceiling)
	}
}

func TestNoDrainStartsWhileNodeIsUnhealthy(t *testing.T) {
	snapshot, canStop := &Snapshot{Nodes: []*Node{{ID: 1, IsHealthy: true}, {ID: 2, IsHealthy: true}, {ID: 3}}}, func(uint64) bool { return true }
	require.Empty(t, snapshot.ChooseNodesToDrain(1, canStop))
	snapshot.Nodes[2].IsHealthy = true
	require.Len(t, snapshot.ChooseNodesToDrain(1, canStop), 2)
}

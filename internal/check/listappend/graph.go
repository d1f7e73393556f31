package listappend

import (
	"fmt"
	"slices"
)

// edgeKind says why one transaction must precede another.
type edgeKind uint8

const (
	writeWrite edgeKind = iota // the second appended right after the first
	writeRead                  // the second read the first's append
	readWrite                  // the first did not see the second's append
	realTime                   // the first ended before the second began
)

type edge struct {
	from, to int32
	kind     edgeKind
	key      int64
}

func (e edge) String() string {
	if e.kind == realTime {
		return "real-time"
	}
	return fmt.Sprintf("%s(key=%d)", [...]string{"ww", "wr", "rw"}[e.kind], e.key)
}

// graph is a directed graph whose first nodes are the transactions.
type graph struct {
	outgoing [][]edge
}

func newGraph(nodeCount int) *graph { return &graph{make([][]edge, nodeCount)} }

// addNodes returns the first of count new nodes.
func (g *graph) addNodes(count int) int {
	g.outgoing = append(g.outgoing, make([][]edge, count)...)
	return len(g.outgoing) - count
}

func (g *graph) addEdge(from, to int, kind edgeKind, key int64) {
	if from != to {
		g.outgoing[from] = append(g.outgoing[from], edge{int32(from), int32(to), kind, key})
	}
}

// findCycles returns, for each strongly connected component of several nodes, a shortest cycle
// through its lowest node.
func (g *graph) findCycles() [][]edge {
	components := g.findComponents()
	isVisited := make([]bool, len(g.outgoing)+1)
	var cycles [][]edge
	for node, component := range components {
		isInCycle := slices.ContainsFunc(g.outgoing[node], func(e edge) bool { return components[e.to] == component })
		if isInCycle && !isVisited[component] {
			isVisited[component] = true
			cycles = append(cycles, g.findShortestCycle(int32(node), components))
		}
	}
	return cycles
}

// findComponents labels each node with its strongly connected component, from 1. It is Tarjan's
// algorithm with an explicit stack, because paths are as long as the history.
func (g *graph) findComponents() []int32 {
	type frame struct{ node, nextEdge int32 }
	nodeCount := len(g.outgoing)
	components, visitOrder, lowLink := make([]int32, nodeCount), make([]int32, nodeCount), make([]int32, nodeCount)
	var frames []frame
	var unassigned []int32
	var visitCount int32
	visit := func(node int32) {
		visitCount++
		visitOrder[node], lowLink[node] = visitCount, visitCount
		frames, unassigned = append(frames, frame{node: node}), append(unassigned, node)
	}
	for root := range int32(nodeCount) {
		if visitOrder[root] == 0 {
			visit(root)
		}
		for len(frames) > 0 {
			top := &frames[len(frames)-1]
			node := top.node
			if int(top.nextEdge) < len(g.outgoing[node]) {
				next := g.outgoing[node][top.nextEdge].to
				top.nextEdge++
				if visitOrder[next] == 0 {
					visit(next)
				} else if components[next] == 0 {
					lowLink[node] = min(lowLink[node], visitOrder[next])
				}
				continue
			}
			frames = frames[:len(frames)-1]
			if lowLink[node] < visitOrder[node] {
				parent := frames[len(frames)-1].node
				lowLink[parent] = min(lowLink[parent], lowLink[node])
				continue
			}
			for components[node] == 0 {
				components[unassigned[len(unassigned)-1]] = visitOrder[node]
				unassigned = unassigned[:len(unassigned)-1]
			}
		}
	}
	return components
}

// findShortestCycle searches breadth first within the component of start, which must have a cycle.
func (g *graph) findShortestCycle(start int32, components []int32) []edge {
	incoming := map[int32]edge{}
	for queue := []int32{start}; ; queue = queue[1:] {
		for _, e := range g.outgoing[queue[0]] {
			if _, isReached := incoming[e.to]; isReached || components[e.to] != components[start] {
				continue
			}
			if e.to != start {
				incoming[e.to], queue = e, append(queue, e.to)
				continue
			}
			cycle := []edge{e}
			for node := e.from; node != start; node = incoming[node].from {
				cycle = append(cycle, incoming[node])
			}
			slices.Reverse(cycle)
			return cycle
		}
	}
}

package waitgraph

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"spate/internal/engine/vote"
	"spate/internal/txn/wire"
)

type testVertex struct {
	RemoteVertex
	awaited []*testVertex
}

func (v *testVertex) GetTransaction() Transaction { return v.Transaction }

func (v *testVertex) ListEdges() (local []Vertex, remote []RemoteVertex) {
	for _, next := range v.awaited {
		if next.Node == v.Node {
			local = append(local, next)
		} else {
			local = append(local, idleVertex{next.RemoteVertex})
		}
	}
	return local, nil
}

// idleVertex holds a lock for a transaction that waits on another node.
type idleVertex struct{ waiter RemoteVertex }

func (v idleVertex) GetTransaction() Transaction { return v.waiter.Transaction }

func (v idleVertex) ListEdges() ([]Vertex, []RemoteVertex) { return nil, []RemoteVertex{v.waiter} }

func (v *testVertex) reachesThroughOlder(initiator *testVertex, isVisited map[*testVertex]bool) bool {
	isVisited[v] = true
	for _, next := range v.awaited {
		if next == initiator || next.Priority < initiator.Priority && !isVisited[next] && next.reachesThroughOlder(initiator, isVisited) {
			return true
		}
	}
	return false
}

func TestProbeFindsExactlyTheYoungestOfEachCycle(t *testing.T) {
	const nodeCount, vertexCount = 3, 8
	rapid.Check(t, func(t *rapid.T) {
		var vertices [vertexCount]testVertex
		edgeCount := 0
		for index := range uint64(vertexCount) {
			vertices[index].RemoteVertex = RemoteVertex{Transaction{vote.TransactionID{Start: index}, index}, rapid.Uint64Range(0, nodeCount-1).Draw(t, "node")}
			for _, offset := range rapid.SliceOfN(rapid.Uint64Range(1, vertexCount-1), 0, 3).Draw(t, "offsets") {
				vertices[index].awaited = append(vertices[index].awaited, &vertices[(index+offset)%vertexCount])
				edgeCount++
			}
		}
		var messages []*wire.Probe
		var detectors [nodeCount]Detector
		for node := range uint64(nodeCount) {
			detectors[node] = Detector{Node: node, SendProbe: func(_ uint64, probe *wire.Probe) { messages = append(messages, probe) }}
		}
		for index := range vertices {
			waiter := &vertices[index]
			messages = nil
			isDeadlock := detectors[waiter.Node].StartProbe(waiter, 0)
			for next := 0; next < len(messages); next++ {
				require.LessOrEqual(t, len(messages), edgeCount)
				target := &vertices[messages[next].Start]
				isDeadlock = detectors[target.Node].HandleProbe(messages[next], target) || isDeadlock
			}
			require.Equal(t, waiter.reachesThroughOlder(waiter, map[*testVertex]bool{}), isDeadlock)
		}
	})
}

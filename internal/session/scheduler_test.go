package session

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// listStarts queues lengths[i] requests for range i, and returns the ranges in the order in which their requests start.
func listStarts(lengths ...int) (rangeIDs []uint64) {
	s := newScheduler(&Server{config: Config{MemoryBytes: 1 << 30}})
	s.hasSpare = true // no worker starts
	for rangeID, length := range lengths {
		for range length {
			s.submit(&transaction{request: &Request{IsFirst: true}}, uint64(rangeID))
		}
	}
	for s.canStart() {
		started, _ := s.startNext()
		rangeIDs = append(rangeIDs, started.partition.rangeID)
	}
	return rangeIDs
}

func TestTurnCoversTheQueueOfABusyPartitionAmongMany(t *testing.T) {
	starts := listStarts(30, 10, 10, 10, 10)
	assert.Len(t, starts, 70)
	assert.Equal(t, make([]uint64, 30), starts[:30])
}

func TestLongQueueDelaysOthersByOneShortTurn(t *testing.T) {
	starts := listStarts(1000, 1, 2)
	assert.Len(t, starts, 1003)
	assert.Equal(t, []uint64{0, 1, 2, 2, 0}, starts[minTurnLength-1:minTurnLength+4])
}

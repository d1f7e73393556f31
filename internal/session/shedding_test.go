package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// simulateShedding serves one request of a partition per millisecond, and otherStartCount of other partitions, for 10 s.
// The clients have 400 connections.
func simulateShedding(otherStartCount int, getArrivalCount func(elapsed int) int) (refusedCount, finalLength int) {
	var s shedder
	now, nodeStartCount := time.Now(), 0
	for elapsed := range 10_000 {
		now = now.Add(time.Millisecond)
		for range min(getArrivalCount(elapsed), 400-finalLength) {
			if s.admit(now, finalLength, nodeStartCount) {
				finalLength++
			} else {
				refusedCount++
			}
		}
		if nodeStartCount += otherStartCount; finalLength > 0 {
			finalLength, nodeStartCount = finalLength-1, nodeStartCount+1
			s.window.startCount++
		}
	}
	return refusedCount, finalLength
}

func TestStandingQueueOfOnePartitionIsCutShort(t *testing.T) {
	refusedCount, finalLength := simulateShedding(0, func(int) int { return 3 })
	assert.Greater(t, refusedCount, 17_000)
	assert.InDelta(t, shedDelay.Milliseconds(), finalLength, 2)
}

func TestSheddingIsBounded(t *testing.T) {
	refusedCount, _ := simulateShedding(0, func(int) int { return 100 })
	assert.LessOrEqual(t, refusedCount, maxRefusalsPerStart*10_000, "clients that retry at once")
	refusedCount, _ = simulateShedding(0, func(elapsed int) int { return 100 * (1 - min(elapsed%200, 1)) })
	assert.Zero(t, refusedCount, "bursts within the capacity")
	refusedCount, _ = simulateShedding(3, func(int) int { return 3 })
	assert.Zero(t, refusedCount, "overload of the whole node")
}

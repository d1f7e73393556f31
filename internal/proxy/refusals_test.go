package proxy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestEachRefusalMatchesOneRetry(t *testing.T) {
	var refusals refusalSet
	start := time.Unix(100, 0)
	refusals.addRefusal(1, start.Add(time.Second), start.Add(time.Second))
	refusals.addRefusal(1, start, start.Add(time.Second))
	refusals.addRefusal(2, start, start.Add(time.Second))
	now := start.Add(time.Second + refusalMemory)
	assert.Zero(t, refusals.takeRefusal(3, now))
	assert.Equal(t, start, refusals.takeRefusal(1, now))
	assert.Equal(t, start, refusals.takeRefusal(1, now))
	assert.Zero(t, refusals.takeRefusal(1, now))
	assert.True(t, refusals.isUsed.Load())
	assert.Zero(t, refusals.takeRefusal(2, now.Add(refusalMemory)), "the refusal has expired")
	assert.False(t, refusals.isUsed.Load())
}

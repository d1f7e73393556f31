package main

import (
	"math"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/stretchr/testify/assert"
)

func TestProxyHeapLimitIsMinimumOfRuntimeContainerAndMachine(t *testing.T) {
	reportNoLimit := func() (uint64, error) { return 0, memlimit.ErrNoLimit }
	machine := memlimit.Limit(10_000)
	assert.EqualValues(t, 880, computeHeapLimit(math.MaxInt64, memlimit.Limit(1000), machine))
	assert.EqualValues(t, 500, computeHeapLimit(500, memlimit.Limit(1000), machine))
	assert.EqualValues(t, 8800, computeHeapLimit(math.MaxInt64, memlimit.Limit(math.MaxUint64), machine))
	assert.EqualValues(t, 8800, computeHeapLimit(math.MaxInt64, reportNoLimit, machine))
	assert.EqualValues(t, math.MaxInt64, computeHeapLimit(math.MaxInt64, reportNoLimit, memlimit.Limit(0)))
}

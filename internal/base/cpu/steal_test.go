package cpu

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestStolenShareIsRelativeToRunnableTime(t *testing.T) {
	var meter StealMeter
	require.Zero(t, meter.addReading(time.Unix(1, 0), procfs.CPUStat{User: 100, Steal: 100}))
	require.InDelta(t, 0.75, meter.addReading(time.Unix(2, 0), procfs.CPUStat{User: 101, Idle: 4, Steal: 103}), 1e-6)
	require.InDelta(t, 0.1, meter.addReading(time.Unix(3, 0), procfs.CPUStat{User: 101, Idle: 11.9, Steal: 103.1}), 1e-6)
}

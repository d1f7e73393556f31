package refclock

import (
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const second, millisecond = int64(time.Second), int64(time.Millisecond)

// simulateProbes returns the probes of the local seconds 1 to 60. A message takes 1 to 2 ms, and half take up to 40 ms more.
func simulateProbes(getReferenceTime func(localTime int64) int64) (probes []Probe) {
	random := rand.New(rand.NewPCG(1, 0))
	drawDelay := func() int64 {
		return millisecond + random.Int64N(millisecond) + random.Int64N(2)*random.Int64N(40*millisecond)
	}
	for now := second; now < 60*second; now = probes[len(probes)-1].DoneAt + int64(probeInterval) {
		arrival := now + drawDelay()
		probes = append(probes, Probe{now, getReferenceTime(arrival), arrival + drawDelay()})
	}
	return probes
}

func TestBoundsContainTheReferenceTime(t *testing.T) {
	const pauseStart, pauseDuration = 30 * second, 300 * millisecond
	for name, test := range map[string]struct {
		getReferenceTime func(localTime int64) int64
		exceedsMaxDrift  bool
		maxWidth         int64
	}{
		"shifted": {func(now int64) int64 { return now + 90*millisecond }, false, 6 * millisecond},
		"slow":    {func(now int64) int64 { return now - second - now/1100 }, false, 6 * millisecond},
		"fast":    {func(now int64) int64 { return now + now/1100 }, false, 7 * millisecond},
		"paused reference": {
			func(now int64) int64 { return now - min(max(now-pauseStart, 0), pauseDuration) }, true, 400 * millisecond,
		},
	} {
		t.Run(name, func(t *testing.T) {
			bounds, err := NewBounds(simulateProbes(test.getReferenceTime))
			require.NoError(t, err)
			require.Equal(t, test.exceedsMaxDrift, bounds.ExceedsMaxDrift)
			for now := int64(0); now < 62*second; now += 7 * millisecond {
				earliest, latest := bounds.GetEarliest(now), bounds.GetLatest(now)
				require.LessOrEqual(t, earliest, test.getReferenceTime(now))
				require.GreaterOrEqual(t, latest, test.getReferenceTime(now))
				if now > 3*second && now < 58*second {
					require.Less(t, latest-earliest, test.maxWidth)
				}
			}
		})
	}
}

func TestReferenceThatGoesBackIsAnError(t *testing.T) {
	_, err := NewBounds([]Probe{{0, 100, 1}, {2, 99, 3}})
	require.ErrorContains(t, err, "went back")
}

func TestProbesEncloseTheTimeUntilStop(t *testing.T) {
	server := httptest.NewServer(NewHandler())
	defer server.Close()
	prober, err := StartProber(t.Context(), server.URL)
	require.NoError(t, err)
	start := time.Now()
	prober.Stop()
	probes := prober.ListProbes(start)
	require.LessOrEqual(t, probes[0].DoneAt, start.UnixNano())
	require.GreaterOrEqual(t, probes[len(probes)-1].SentAt, start.UnixNano())
	for _, probe := range probes {
		require.Less(t, probe.SentAt, probe.DoneAt)
	}
	require.InDelta(t, start.UnixNano(), probes[0].ReferenceTime, float64(time.Minute))
}

func TestURLWithoutClockIsAnError(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	_, err := StartProber(t.Context(), server.URL)
	require.ErrorContains(t, err, "404")
}

func TestBoundsOutsideTheProbesAllowForDrift(t *testing.T) {
	bounds, err := NewBounds([]Probe{{}})
	require.NoError(t, err)
	const fastSecond = second + second/1100
	require.LessOrEqual(t, bounds.GetEarliest(-second), -fastSecond)
	require.GreaterOrEqual(t, bounds.GetLatest(second), fastSecond)
}

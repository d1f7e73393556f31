package hlc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func getLead(clock *Clock) time.Duration {
	return time.Duration(int64(clock.Now()) - time.Now().UnixNano())
}

// Clocks that exchange timestamps must not add up their advances, or the lead would grow without bound.
func TestLeadOverTheWallClockShrinksWhileTimestampsAdvance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clocks := []*Clock{NewClock(time.Now), NewClock(time.Now), NewClock(time.Now), NewClock(time.Now)}
		clocks[0].Observe(Timestamp(time.Now().Add(time.Minute).UnixNano()))
		exchangeFor := func(duration time.Duration) {
			for index := range int(duration / time.Millisecond) {
				clocks[(index+1)%len(clocks)].Observe(clocks[index%len(clocks)].Now())
				time.Sleep(time.Millisecond)
			}
		}
		exchangeFor(time.Minute)
		require.InDelta(t, 30*time.Second, getLead(clocks[0]), float64(10*time.Millisecond))
		exchangeFor(time.Minute)
		require.Zero(t, getLead(clocks[0]))
	})
}

func TestCorrectionOfSlowWallClockCausesNoLead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var offset time.Duration
		clock := NewClock(func() time.Time { return time.Now().Add(offset) })
		for _, offset = range []time.Duration{0, -time.Hour, -time.Minute, 0} {
			time.Sleep(time.Second)
			require.LessOrEqual(t, getLead(clock), time.Duration(0))
		}
	})
}

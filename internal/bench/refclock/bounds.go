package refclock

import (
	"errors"
	"fmt"
	"slices"
	"sort"
)

// MaxDrift is the assumed limit of the relative difference between two clocks' rates. NTP changes each by at most 0.0005.
const MaxDrift = 0.001

// Bounds converts a local time into the earliest and the latest reference time that the probes allow.
type Bounds struct {
	// ExceedsMaxDrift is set if the probes show that the reference ran slower than MaxDrift allows. The bounds then
	// rest on the order of the probes alone, and are as wide as the interval between them.
	ExceedsMaxDrift bool

	probes []Probe
	// earliest[i] bounds the reference time at probes[i].DoneAt, and latest[i] that at probes[i].SentAt.
	earliest, latest []int64
}

// NewBounds needs at least one probe, and probes that were sent one after another.
func NewBounds(probes []Probe) (*Bounds, error) {
	if len(probes) == 0 {
		return nil, errors.New("the reference clock was never read")
	}
	b := &Bounds{probes: probes, earliest: make([]int64, len(probes))}
	for i, probe := range probes {
		if b.earliest[i] = probe.ReferenceTime; i > 0 && probe.ReferenceTime < probes[i-1].ReferenceTime {
			return nil, fmt.Errorf("the reference clock went back from %d to %d", probes[i-1].ReferenceTime, probe.ReferenceTime)
		}
	}
	b.latest = slices.Clone(b.earliest)
	for i := 1; i < len(probes); i++ {
		if b.earliest[i-1]+b.getMinElapsed(probes[i].SentAt-probes[i-1].DoneAt) > probes[i].ReferenceTime {
			b.ExceedsMaxDrift, b.earliest = true, b.latest
			return b, nil
		}
		b.earliest[i] = max(b.earliest[i], b.earliest[i-1]+b.getMinElapsed(probes[i].DoneAt-probes[i-1].DoneAt))
	}
	for i := len(probes) - 2; i >= 0; i-- {
		b.latest[i] = min(b.latest[i], b.latest[i+1]-b.getMinElapsed(probes[i+1].SentAt-probes[i].SentAt))
	}
	return b, nil
}

// getMinElapsed returns the least reference time that passes in localElapsed.
func (b *Bounds) getMinElapsed(localElapsed int64) int64 {
	if b.ExceedsMaxDrift {
		return 0
	}
	return int64(float64(localElapsed) * (1 - MaxDrift))
}

func getMaxElapsed(localElapsed int64) int64 { return int64(float64(localElapsed)*(1+MaxDrift)) + 1 }

// GetEarliest returns a lower bound of the reference time at localTime.
func (b *Bounds) GetEarliest(localTime int64) int64 {
	i := sort.Search(len(b.probes), func(i int) bool { return b.probes[i].DoneAt > localTime }) - 1
	if i < 0 {
		return b.earliest[0] - getMaxElapsed(b.probes[0].DoneAt-localTime)
	}
	return b.earliest[i] + b.getMinElapsed(localTime-b.probes[i].DoneAt)
}

// GetLatest returns an upper bound of the reference time at localTime.
func (b *Bounds) GetLatest(localTime int64) int64 {
	i := sort.Search(len(b.probes), func(i int) bool { return b.probes[i].SentAt >= localTime })
	if i == len(b.probes) {
		return b.latest[i-1] + getMaxElapsed(localTime-b.probes[i-1].SentAt)
	}
	return b.latest[i] - b.getMinElapsed(b.probes[i].SentAt-localTime)
}

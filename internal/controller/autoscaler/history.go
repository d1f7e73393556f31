package autoscaler

import (
	"math"
	"slices"
	"sort"
	"time"

	"spate/internal/cluster"
)

type observation struct {
	at                                time.Time
	load, requestRate, completionRate float64
}

func (o observation) getLoad() float64           { return o.load }
func (o observation) getRequestRate() float64    { return o.requestRate }
func (o observation) getCompletionRate() float64 { return o.completionRate }
func (o observation) getCost() float64           { return o.load / max(o.requestRate, 1) }

// History holds the observations of rateMemory, oldest first.
type History []observation

func (h History) add(latest observation) History {
	h = append(h, latest)
	return h[h.findYoungerThan(rateMemory):]
}

func (h History) findYoungerThan(age time.Duration) int {
	return sort.Search(len(h), func(index int) bool { return h[len(h)-1].at.Sub(h[index].at) < age })
}

func (h History) getMedian(minAge, maxAge time.Duration, getValue func(observation) float64) float64 {
	return h.getQuantile(0.5, minAge, maxAge, getValue)
}

// getQuantile covers the observations from minAge up to maxAge before the latest. It returns NaN if there is none.
func (h History) getQuantile(quantile float64, minAge, maxAge time.Duration, getValue func(observation) float64) float64 {
	observations := h[h.findYoungerThan(maxAge):h.findYoungerThan(minAge)]
	if len(observations) == 0 {
		return math.NaN()
	}
	values := make([]float64, len(observations))
	for index, observed := range observations {
		values[index] = getValue(observed)
	}
	slices.Sort(values)
	rank := quantile * float64(len(values)-1)
	return (values[int(rank)] + values[int(math.Ceil(rank))]) / 2
}

// Encode returns the history with ages in place of times, so that it needs no common clock.
func (h History) Encode(now time.Time) *cluster.DemandHistory {
	encoded := &cluster.DemandHistory{}
	for _, observed := range h {
		encoded.Observations = append(encoded.Observations, &cluster.DemandHistory_Observation{
			AgeNanos: int64(now.Sub(observed.at)), Load: float32(observed.load),
			RequestRate: float32(observed.requestRate), CompletionRate: float32(observed.completionRate),
		})
	}
	return encoded
}

// DecodeHistory is the inverse of History.Encode.
func DecodeHistory(now time.Time, encoded *cluster.DemandHistory) (h History) {
	for _, observed := range encoded.Observations {
		at := now.Add(-time.Duration(observed.AgeNanos))
		h = append(h, observation{at, float64(observed.Load), float64(observed.RequestRate), float64(observed.CompletionRate)})
	}
	return h
}

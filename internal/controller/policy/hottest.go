package policy

import "time"

const (
	hottestRouteWindow = 10 * time.Second
	// minHottestSampleCount keeps a route that a few samples hit by chance from being reported.
	minHottestSampleCount = 8
)

// FindHottestRoute returns the route that most of r's recent transactions used, and their share. The share is a
// lower bound, because a sample holds only a transaction's lowest and highest route. route is nil if none stands out.
func (r *Range) FindHottestRoute(now time.Time) (route []byte, share float64) {
	counts := map[string]int{}
	var sampleCount, highestCount int
	countRoute := func(used []byte) {
		if counts[string(used)]++; counts[string(used)] > highestCount && r.Span().Contains(used) {
			route, highestCount = used, counts[string(used)]
		}
	}
	for _, sample := range r.samples {
		if now.Sub(sample.At) > hottestRouteWindow {
			continue
		}
		sampleCount++
		if countRoute(sample.Low); string(sample.High) != string(sample.Low) {
			countRoute(sample.High)
		}
	}
	if highestCount < minHottestSampleCount {
		return nil, 0
	}
	return route, float64(highestCount) / float64(sampleCount)
}

package allocator

import "time"

// FindHottestRoute returns the route that most of r's recent transactions used, and their share. The share is a
// lower bound, because a sample holds only a transaction's lowest and highest route. route is nil if none stands out.
func (r *Range) FindHottestRoute(now time.Time) (route []byte, share float64) {
	counts := map[string]int{}
	var sampleCount, highestCount int
	countRoute := func(used []byte) {
		counts[string(used)]++
		if counts[string(used)] > highestCount && r.Span().Contains(used) {
			route, highestCount = used, counts[string(used)]
		}
	}
	for _, current := range r.samples {
		if now.Sub(current.at) > sampleWindow {
			continue
		}
		sampleCount++
		countRoute(current.low)
		if string(current.high) != string(current.low) {
			countRoute(current.high)
		}
	}
	if highestCount <= 2*samplesPerChild { // so few may hit one route by chance
		return nil, 0
	}
	return route, float64(highestCount) / float64(sampleCount)
}

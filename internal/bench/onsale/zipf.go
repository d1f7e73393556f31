package onsale

import (
	"math"
	"math/rand/v2"
)

// zipf draws ranks in [0, count) from the continuous approximation of a Zipf distribution.
// rand.Zipf cannot be used, because it needs an exponent above 1.
type zipf struct {
	count float64
	power float64 // 1 - exponent, never 0
	total float64
}

func newZipf(count int, exponent float64) zipf {
	z := zipf{count: float64(count), power: 1 - exponent}
	if z.power == 0 {
		z.power = 1e-6
	}
	z.total = z.getCumulativeWeight(z.count)
	return z
}

// getCumulativeWeight returns the unnormalized probability of the ranks below rank.
func (z zipf) getCumulativeWeight(rank float64) float64 { return math.Pow(rank+1, z.power) - 1 }

func (z zipf) getProbability(rank int) float64 {
	return (z.getCumulativeWeight(float64(rank+1)) - z.getCumulativeWeight(float64(rank))) / z.total
}

func (z zipf) drawRank(random *rand.Rand) int {
	return int(min(math.Pow(random.Float64()*z.total+1, 1/z.power)-1, z.count-1))
}

// scatterRank maps ranks to IDs in [0, count) one to one, so that popular IDs are not adjacent.
func scatterRank(rank int, count int32) int32 {
	const primeAboveAnyCount = 2654435761
	return int32(uint64(rank+1) * primeAboveAnyCount % uint64(count))
}

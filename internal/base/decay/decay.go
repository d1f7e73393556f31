// Package decay computes exponential decay and moving averages over irregular intervals.
package decay

import (
	"math"
	"time"
)

// Apply returns what is left of value after elapsed. A negative elapsed counts as 0.
func Apply[T float64 | time.Duration](value T, elapsed, timeConstant time.Duration) T {
	return T(float64(value) * math.Exp(-float64(max(elapsed, 0))/float64(timeConstant)))
}

// ApplyHalfLife is Apply for a value that halves every halfLife.
func ApplyHalfLife[T float64 | time.Duration](value T, elapsed, halfLife time.Duration) T {
	return Apply(value, elapsed, time.Duration(float64(halfLife)/math.Ln2))
}

// UpdateAverage moves average toward a sample that has held for elapsed.
func UpdateAverage[T float64 | time.Duration](average *T, sample T, elapsed, timeConstant time.Duration) {
	*average = sample + Apply(*average-sample, elapsed, timeConstant)
}

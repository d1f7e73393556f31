//go:build race

package spinlock

// pollCost is the duration of an atomic load relative to a build without the race detector.
const pollCost = 200

package sim

// Package sqlgen imports this one, so its tests are in package sim_test.
var (
	FirstSeed, SeedCount = firstSeed, seedCount
	MarkParallel         = markParallel
	PrintCounters        = printCounters
)

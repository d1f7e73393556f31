package lsm

import (
	"math"

	"spate/internal/kv/tuning"
)

// ApplySwitches changes the files that s writes, its compactions and its cache. It must precede all other calls.
func (s *Store) ApplySwitches(switches tuning.Switches) {
	s.switches, s.cache.skipsProbation = switches, !switches.IsEnabled(tuning.CacheProbation)
	l := &s.limits
	l.blobBytes = switches.GetThreshold(tuning.BlobBytes, l.blobBytes)
	if !switches.IsEnabled(tuning.Blobs) {
		l.blobBytes = math.MaxInt
	}
	l.blobExtentBytes = int64(switches.GetThreshold(tuning.BlobExtentBytes, int(l.blobExtentBytes)))
	divisor := l.pageBytes / switches.GetThreshold(tuning.PageBytes, l.pageBytes)
	for _, limit := range []*int{&l.pageBytes, &l.blockBytes, &l.minBlockEntries, &l.inlineBytes, &l.historyBytes} {
		*limit /= divisor
	}
}

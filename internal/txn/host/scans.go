package host

import (
	"bytes"
	"slices"

	"spate/internal/kv/tuning"
)

const maxScanEntries = 4096

// GetMaxScanEntries returns the bound on the entries of one scan batch.
func (h *Host) GetMaxScanEntries() int {
	return h.Switches.GetThreshold(tuning.ScanEntries, maxScanEntries)
}

// GetRouteBefore returns a route so close below end that no known boundary lies between them.
func (h *Host) GetRouteBefore(end []byte) []byte {
	last := len(end) - 1
	if end[last] == 0 {
		return end[:last]
	}
	route := slices.Concat(end[:last], []byte{end[last] - 1, 0xff})
	for {
		boundary := h.Cluster.Locate(route).End
		if bytes.Compare(boundary, end) >= 0 || bytes.Compare(boundary, route) <= 0 {
			return route
		}
		route = boundary
	}
}

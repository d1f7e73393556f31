package statistics

import (
	"bytes"
	"slices"

	"spate/internal/kv"
)

const maxCorrections = 32

// correction records that the scans of site have found far more keys under prefix than a histogram predicts. It applies on this node
// until the next sample, so that a value that suddenly becomes frequent costs one slow execution.
type correction struct {
	site     kv.ReadSite
	prefix   []byte
	rowCount float64
}

// AddCorrection records that site has read rowCount keys under prefix. A concurrent call may override it.
func (h *Histogram) AddCorrection(site kv.ReadSite, prefix []byte, rowCount float64) {
	corrections := []correction{{site, bytes.Clone(prefix), rowCount}}
	if earlier := h.corrections.Load(); earlier != nil {
		corrections = append(corrections, (*earlier)[:min(len(*earlier), maxCorrections-1)]...)
	}
	h.corrections.Store(&corrections)
}

// GetCorrection returns the latest rowCount of AddCorrection for site and prefix, or 0.
func (h *Histogram) GetCorrection(site kv.ReadSite, prefix []byte) float64 {
	if corrections := h.corrections.Load(); corrections != nil {
		if index := slices.IndexFunc(*corrections, func(c correction) bool { return c.site == site && bytes.Equal(c.prefix, prefix) }); index >= 0 {
			return (*corrections)[index].rowCount
		}
	}
	return 0
}

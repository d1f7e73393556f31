package admin

import (
	"time"

	"spate/internal/controller"
	"spate/internal/ops/metrics"
)

// History describes what storage holds only for the history and for branches. The sizes and ObjectCount are 0 until
// the active controller has listed the objects.
type History struct {
	PeriodSeconds float64 `json:"period_seconds"`
	// Start is the earliest instant from which a branch can start. It is absent if there is no history.
	Start       time.Time `json:"start,omitzero"`
	SizeBytes   int64     `json:"size_bytes"`
	ObjectCount int64     `json:"object_count"`
	BranchCount int       `json:"branch_count"`
	// BranchPinnedBytes counts the replaced files that branches started with. It excludes the branches' own objects.
	BranchPinnedBytes int64 `json:"branch_pinned_bytes"`
}

func convertHistory(source *controller.HistoryStatus) History {
	history := History{
		PeriodSeconds: time.Duration(source.GetPeriodNanos()).Seconds(), SizeBytes: source.GetByteCount(), ObjectCount: source.GetObjectCount(),
		BranchCount: int(source.GetBranchCount()), BranchPinnedBytes: source.GetBranchByteCount(),
	}
	if source.GetStartUnixNanos() != 0 {
		history.Start = time.Unix(0, source.StartUnixNanos).UTC()
	}
	return history
}

func (h History) addMetrics(sink metrics.Sink) {
	var length time.Duration
	if !h.Start.IsZero() {
		length = time.Since(h.Start)
	}
	sink.AddGauge("cluster_history_seconds", "Age of the earliest instant from which a branch can start.", length.Seconds())
	sink.AddGauge("cluster_history_bytes", "Size of the objects that only the history needs.", float64(h.SizeBytes))
	sink.AddGauge("cluster_history_objects", "Objects that only the history needs.", float64(h.ObjectCount))
	sink.AddGauge("cluster_branches", "Branches of this cluster.", float64(h.BranchCount))
	sink.AddGauge("cluster_branch_pinned_bytes", "Size of the replaced files that branches started with.", float64(h.BranchPinnedBytes))
}

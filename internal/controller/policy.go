package controller

import (
	"cmp"
	"fmt"
	"time"

	"spate/internal/controller/allocator"
	"spate/internal/controller/autoscaler"
)

// Defaults of Policy.
const (
	DefaultTargetUtilization = 0.4
	DefaultScaleInDelay      = 5 * time.Minute
	DefaultNodeStartTime     = 10 * time.Second
	DefaultMaxPartitionBytes = 256 << 20
)

// Policy holds the settings of the allocator and the autoscaler. A zero field selects its default.
type Policy struct {
	// MinNodes defaults to 1, and MaxNodes to MinNodes.
	MinNodes, MaxNodes int
	// TargetUtilization is the share of its capacity that a node should use. The rest absorbs hot spots, and
	// growth while new nodes start.
	TargetUtilization float64
	// ScaleInDelay is how long load must stay low before nodes are removed and ranges are merged.
	ScaleInDelay time.Duration
	// NodeStartTime is assumed until a start has been measured.
	NodeStartTime time.Duration
	// MaxPartitionBytes is the size above which a range is split.
	MaxPartitionBytes int64
	// IsPlacementManual turns off automatic moves, splits and merges, except those of a drain or a failover. That keeps
	// a placement made by hand, for a measurement or during an incident. It is off because a hot range then stays on
	// one node, and new nodes stay empty. See journal/decisions/allocator.md.
	IsPlacementManual bool
}

// Resolve returns p with its defaults filled in, or an error that names an invalid field.
func (p Policy) Resolve() (Policy, error) {
	p.MinNodes = cmp.Or(p.MinNodes, 1)
	p.MaxNodes = cmp.Or(p.MaxNodes, p.MinNodes)
	p.TargetUtilization = cmp.Or(p.TargetUtilization, DefaultTargetUtilization)
	p.ScaleInDelay = cmp.Or(p.ScaleInDelay, DefaultScaleInDelay)
	p.NodeStartTime = cmp.Or(p.NodeStartTime, DefaultNodeStartTime)
	p.MaxPartitionBytes = cmp.Or(p.MaxPartitionBytes, DefaultMaxPartitionBytes)
	switch {
	case p.MinNodes < 1 || p.MaxNodes < p.MinNodes:
		return p, fmt.Errorf("node bounds are %d and %d, but must satisfy 1 <= minimum <= maximum", p.MinNodes, p.MaxNodes)
	case !(p.TargetUtilization > 0 && p.TargetUtilization <= 1):
		return p, fmt.Errorf("target utilization is %g, but must be above 0 and at most 1", p.TargetUtilization)
	case p.ScaleInDelay < 0 || p.NodeStartTime < 0 || p.MaxPartitionBytes < 0:
		return p, fmt.Errorf("scale-in delay %s, node start time %s and partition size %d must not be negative",
			p.ScaleInDelay, p.NodeStartTime, p.MaxPartitionBytes)
	}
	return p, nil
}

// GetAllocatorConfig returns the allocator's part of a resolved policy.
func (p Policy) GetAllocatorConfig() allocator.Config {
	return allocator.Config{
		TargetUtilization: p.TargetUtilization, MergeDelay: p.ScaleInDelay, MaxPartitionBytes: p.MaxPartitionBytes, IsPlacementManual: p.IsPlacementManual,
	}
}

// GetAutoscalerConfig returns the autoscaler's part of a resolved policy.
func (p Policy) GetAutoscalerConfig() autoscaler.Config {
	return autoscaler.Config{MinNodes: p.MinNodes, MaxNodes: p.MaxNodes, TargetUtilization: p.TargetUtilization, ScaleInDelay: p.ScaleInDelay}
}

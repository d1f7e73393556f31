// Package policy decides where ranges go and how many nodes there are. It does no I/O and reads no
// clock, so the controller and the simulator run the same code. Load is measured in the CPU cores that
// it takes on saturated nodes.
package policy

import (
	"cmp"
	"fmt"
	"time"
)

// Defaults of Config.
const (
	DefaultTargetUtilization = 0.4
	DefaultScaleInDelay      = 5 * time.Minute
	DefaultNodeStartTime     = 10 * time.Second
	DefaultMaxPartitionBytes = 256 << 20
)

// Config holds the settings of the balancer and the autoscaler. A zero field selects its default.
type Config struct {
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
	// one node, and new nodes stay empty. See journal/allocator.md.
	IsPlacementManual bool
}

// Resolve returns c with its defaults filled in, or an error that names an invalid field.
func (c Config) Resolve() (Config, error) {
	c.MinNodes = cmp.Or(c.MinNodes, 1)
	c.MaxNodes = cmp.Or(c.MaxNodes, c.MinNodes)
	c.TargetUtilization = cmp.Or(c.TargetUtilization, DefaultTargetUtilization)
	c.ScaleInDelay = cmp.Or(c.ScaleInDelay, DefaultScaleInDelay)
	c.NodeStartTime = cmp.Or(c.NodeStartTime, DefaultNodeStartTime)
	c.MaxPartitionBytes = cmp.Or(c.MaxPartitionBytes, DefaultMaxPartitionBytes)
	switch {
	case c.MinNodes < 1 || c.MaxNodes < c.MinNodes:
		return c, fmt.Errorf("node bounds are %d and %d, but must satisfy 1 <= minimum <= maximum", c.MinNodes, c.MaxNodes)
	case !(c.TargetUtilization > 0 && c.TargetUtilization <= 1):
		return c, fmt.Errorf("target utilization is %g, but must be above 0 and at most 1", c.TargetUtilization)
	case c.ScaleInDelay < 0 || c.NodeStartTime < 0 || c.MaxPartitionBytes < 0:
		return c, fmt.Errorf("scale-in delay %s, node start time %s and partition size %d must not be negative",
			c.ScaleInDelay, c.NodeStartTime, c.MaxPartitionBytes)
	}
	return c, nil
}

// getMinPieceLoad returns the least load for which a split creates a range, on nodes with that many cores.
func (c Config) getMinPieceLoad(cores float64) float64 { return 0.1 * c.TargetUtilization * cores }

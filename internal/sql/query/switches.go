package query

import "spate/internal/kv/tuning"

// GetSwitches implements table.Host.
func (r *Runtime) GetSwitches() tuning.Switches { return r.engine.Switches }

// isEnabled must not be called by the closures of a plan, which outlive the compiler's state.
func (c *compiler) isEnabled(optimization tuning.Optimization) bool {
	return c.runtime.GetSwitches().IsEnabled(optimization)
}

func (f *frame) getThreshold(threshold tuning.Threshold, regularValue int) int {
	return f.runtime.GetSwitches().GetThreshold(threshold, regularValue)
}

package lsm

// PlanFullCompaction returns the compaction that merges all runs of each segment of views, whatever its cost.
func PlanFullCompaction(views []*View) *Compaction {
	planned := &Compaction{}
	for _, view := range views {
		for index := range view.segments {
			if runCount := len(view.segments[index].listRuns()); runCount > 0 {
				planned.jobs = append(planned.jobs, view.planRuns(&view.segments[index], 0, runCount))
			}
		}
	}
	return planned
}

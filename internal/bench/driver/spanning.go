package driver

import "fmt"

const (
	// Below these, where the partitions happen to lie decides the share of commits on several nodes.
	minCountedCommits    = 5000
	minPartitionsPerNode = 4
)

// CheckSpanning returns an error unless the cluster's own counters show commits on several nodes, given that
// spanningShare of the run's writing transactions spanned partitions. Random placement on n nodes puts two
// partitions on different nodes with probability 1-1/n; the check requires half of that. It passes runs
// without counters, small runs, and runs with a failover, which gathers partitions on few nodes.
func (s *Summary) CheckSpanning(spanningShare float64) error {
	if len(s.Cluster) == 0 {
		return nil
	}
	counts, first := sumUsage(s.Cluster).counts, s.Cluster[0]
	multiNodeCount := counts["multi_node_commits"]
	commitCount := multiNodeCount + counts["single_node_commits"]
	if commitCount < minCountedCommits || counts["seals"] > 0 || first.PartitionCount < minPartitionsPerNode*first.ComputeNodeCount {
		return nil
	}
	expectedShare := spanningShare * (1 - 1/float64(max(first.ComputeNodeCount, 2))) / 2
	if share := float64(multiNodeCount) / float64(commitCount); share < expectedShare {
		return fmt.Errorf("%.1f%% of %d commits were on several nodes, expected at least %.1f%%", 100*share, commitCount, 100*expectedShare)
	}
	return nil
}

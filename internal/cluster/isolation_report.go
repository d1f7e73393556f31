package cluster

import (
	"context"
	"strconv"
)

// getIsolationReportName returns false unless node is a sentinel. The name holds its index among them, so there are at most
// MaxSentinelCount objects, which need no collection.
func (s *State) getIsolationReportName(node uint64) (name string, isSentinel bool) {
	index, isSentinel := SearchByID(s.ListSentinels(), node)
	return "cluster/isolated/" + strconv.Itoa(index), isSentinel
}

// WriteIsolationReport stores report if its node is a sentinel.
func (c *Client) WriteIsolationReport(ctx context.Context, report *IsolationReport) (err error) {
	if name, isSentinel := c.GetView().getIsolationReportName(report.Node); isSentinel {
		err = WriteObject(ctx, c.store, name, report)
	}
	return err
}

// ReadIsolationSequence returns the sequence number of the last IsolationReport of node, or 0 if none can be read.
func (c *Client) ReadIsolationSequence(ctx context.Context, node uint64) uint64 {
	if name, isSentinel := c.GetView().getIsolationReportName(node); isSentinel {
		report := &IsolationReport{}
		if ReadObject(ctx, c.store, name, report) == nil && report.Node == node {
			return report.Sequence
		}
	}
	return 0
}

package autoscaler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// peakDemand needs 48 nodes.
var peakDemand = Demand{OfferedLoad: 48, RequestRate: 400_000, CompletionRate: 400_000, CoresPerNode: 2, NodeCount: 48, StartTime: 10 * time.Second}

// decideRepeatedly advances now by duration, and returns the last bounds. It fails if a start is cancelled.
func decideRepeatedly(t *testing.T, autoscaler *Autoscaler, now *time.Time, duration time.Duration, demand Demand) (bounds Bounds) {
	for end := now.Add(duration); now.Before(end); *now = now.Add(4 * DecisionInterval) {
		bounds = autoscaler.Decide(*now, demand)
		require.Zero(t, bounds.CancelCount)
	}
	return bounds
}

func TestReplacementsAreNotCancelledWhenOutageLowersArrivals(t *testing.T) {
	now := time.Unix(0, 0)
	autoscaler := New(now, testConfig, nil)
	decideRepeatedly(t, autoscaler, &now, 20*time.Second, peakDemand)
	outage := Demand{OfferedLoad: 0.3, RequestRate: 2000, CoresPerNode: 2, NodeCount: 30, StartTime: 10 * time.Second}
	require.Equal(t, 48, autoscaler.Decide(now, outage).Floor)
	outage.NodeCount, outage.StartingCount = 48, 18
	require.Equal(t, 48, decideRepeatedly(t, autoscaler, &now, 10*time.Second, outage).Floor)
}

func TestScaleOutIsNotCancelledDuringOutage(t *testing.T) {
	now, demand := time.Unix(0, 0), peakDemand
	autoscaler := New(now, testConfig, nil)
	demand.StartingCount = 18
	decideRepeatedly(t, autoscaler, &now, 8*time.Second, demand)
	demand.OfferedLoad, demand.RequestRate, demand.HasOutage = 0, 0, true
	require.Equal(t, 48, decideRepeatedly(t, autoscaler, &now, 10*time.Second, demand).Floor)
}

func TestNewTermReplacesNodesWhoseLoadItNeverSaw(t *testing.T) {
	now := time.Unix(0, 0)
	autoscaler := New(now, testConfig, nil)
	autoscaler.KeepNodes(48)
	require.Equal(t, 48, decideRepeatedly(t, autoscaler, &now, time.Second, Demand{StartTime: 10 * time.Second}).Floor)
	idle := Demand{NodeCount: 48, StartTime: 10 * time.Second}
	require.Equal(t, testConfig.MinNodes, decideRepeatedly(t, autoscaler, &now, 6*time.Minute, idle).Ceiling)
}

func TestBacklogOfPartialOutageIsNotExtrapolated(t *testing.T) {
	now, demand := time.Unix(0, 0), peakDemand
	autoscaler := New(now, testConfig, nil)
	decideRepeatedly(t, autoscaler, &now, 20*time.Second, demand)
	demand.HasOutage, demand.RequestRate = true, 350_000
	decideRepeatedly(t, autoscaler, &now, 2*time.Second, demand)
	for demand.HasOutage = false; demand.RequestRate < 550_000; demand.RequestRate += 10_000 {
		require.EqualValues(t, 1, decideRepeatedly(t, autoscaler, &now, 4*DecisionInterval, demand).ExpectedGrowth)
	}
}

func TestColdCachesAfterOutageAddAtMostAQuarter(t *testing.T) {
	now, demand := time.Unix(0, 0), peakDemand
	autoscaler := New(now, testConfig, nil)
	decideRepeatedly(t, autoscaler, &now, 20*time.Second, demand)
	demand.HasOutage, demand.StartingCount = true, 16
	decideRepeatedly(t, autoscaler, &now, 2*time.Second, demand)
	demand.HasOutage, demand.IsSaturated, demand.OfferedLoad = false, true, 2*peakDemand.OfferedLoad
	require.Equal(t, 60, decideRepeatedly(t, autoscaler, &now, 8*time.Second, demand).Floor)
	require.Greater(t, decideRepeatedly(t, autoscaler, &now, 8*time.Second, demand).Floor, 60, "the load has lasted")
}

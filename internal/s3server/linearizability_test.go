package s3server_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
	"spate/internal/s3server"
	"spate/internal/s3server/s3servertest"
)

// faultRun applies faults to an in-process cluster while a history is recorded.
type faultRun struct {
	*s3servertest.Cluster
	t       *testing.T
	random  *rand.Rand
	history *history
	// victim is the only node whose disk loses synced data; three replicas tolerate one such node.
	victim     int
	victimCopy *s3servertest.Disk
	allNodes   []int
}

// A node writes a checkpoint when its journal has grown by one segment.
const (
	smallSegmentBytes = 128 << 10
	largeSegmentBytes = 1 << 30
)

func startFaultRun(t *testing.T, seed uint64, nodeCount int, segmentBytes int64) *faultRun {
	cluster := s3servertest.NewCluster(t, nodeCount, func(config *s3server.Config) {
		config.SegmentBytes, config.MaxLatency = segmentBytes, 2*time.Millisecond
		config.Faults = s3server.Faults{SlowDownProbability: 0.002, ConflictProbability: 0.002, LostReplyProbability: 0.002}
	})
	r := &faultRun{Cluster: cluster, t: t, random: rand.New(rand.NewPCG(seed, 0))}
	stores := []objstore.Store{cluster.OpenClient()}
	for index := range nodeCount {
		stores = append(stores, cluster.OpenClient(index))
		r.allNodes = append(r.allNodes, index)
	}
	r.victim = r.pickNode()
	r.victimCopy = r.Disks[r.victim].CloneAfterCrash(nil)
	r.history = startHistory(t, seed, stores...)
	return r
}

func (r *faultRun) pickNode() int { return r.random.IntN(len(r.allNodes)) }

func (r *faultRun) sleepUpTo(limit time.Duration) {
	time.Sleep(limit/4 + time.Duration(r.random.Int64N(int64(limit*3/4))))
}

func (r *faultRun) replaceVictimDisk(disk *s3servertest.Disk) {
	r.StopNode(r.victim)
	r.Disks[r.victim] = disk
}

var faults = map[string]func(*faultRun){
	"kill": func(r *faultRun) { r.StopNode(r.pickNode()) },
	"kill all": func(r *faultRun) {
		for _, index := range r.allNodes {
			r.StopNode(index)
		}
	},
	"power loss":        func(r *faultRun) { r.CutPower(r.random, r.pickNode()) },
	"power loss of all": func(r *faultRun) { r.CutPower(r.random, r.allNodes...) },
	"cut from peers":    func(r *faultRun) { r.Network.Isolate(r.pickNode(), r.allNodes...) },
	"cut from all":      func(r *faultRun) { r.Network.Isolate(r.pickNode(), append(r.allNodes, s3servertest.Client)...) },
	"cut one link":      func(r *faultRun) { r.Network.Isolate(r.pickNode(), r.pickNode()) },
	"cut one way":       func(r *faultRun) { r.Network.Cut(r.pickNode(), r.pickNode()) },
	"slow disk":         func(r *faultRun) { r.Disks[r.pickNode()].SyncDelay.Store(int64(300 * time.Millisecond)) },
	"write errors":      func(r *faultRun) { r.Disks[r.pickNode()].FailsWrites.Store(true) },
	"empty disk":        func(r *faultRun) { r.replaceVictimDisk(s3servertest.NewDisk()) },
	"old disk": func(r *faultRun) {
		old := r.victimCopy
		r.victimCopy = r.Disks[r.victim].CloneAfterCrash(nil)
		r.replaceVictimDisk(old)
	},
	"corrupt disk": func(r *faultRun) {
		r.StopNode(r.victim)
		sizes := r.Disks[r.victim].ListFiles("/data")
		for _, path := range slices.Sorted(maps.Keys(sizes)) {
			if sizes[path] > 0 && r.random.IntN(3) == 0 {
				require.NoError(r.t, r.Disks[r.victim].FlipByte(path, r.random.Int64N(sizes[path])))
			}
		}
	},
}

func (r *faultRun) endFaults() {
	r.Network.Heal()
	for _, index := range r.allNodes {
		r.Disks[index].FailsWrites.Store(false)
		r.Disks[index].SyncDelay.Store(int64(time.Millisecond))
		r.StartNode(index)
	}
}

// runFaults applies every fault roundCount times, a third of them combined with a second one.
func (r *faultRun) runFaults(roundCount int) {
	names := slices.Sorted(maps.Keys(faults))
	for range roundCount {
		for _, i := range r.random.Perm(len(names)) {
			r.sleepUpTo(500 * time.Millisecond)
			faults[names[i]](r)
			r.sleepUpTo(400 * time.Millisecond)
			if r.random.IntN(3) == 0 {
				faults[names[r.random.IntN(len(names))]](r)
				r.sleepUpTo(200 * time.Millisecond)
			}
			r.endFaults()
		}
	}
}

func checkRandomFaults(t *testing.T, seed uint64, nodeCount, roundCount int) {
	run := startFaultRun(t, seed, nodeCount, smallSegmentBytes)
	run.runFaults(roundCount)
	require.Empty(t, run.history.finish(run.OpenClient()), "seed %d", seed)
	run.WaitUntilRebuilt()
	require.Positive(t, run.history.unknownCount, "the faults must interrupt some writes")
}

func TestLinearizableUnderRandomFaults(t *testing.T) {
	t.Parallel()
	checkRandomFaults(t, 1, 3, 1)
}

// Writes to a name stop when its generation ends, so most final reads depend on durability alone.
func findViolationsAfterPowerLoss(t *testing.T, skipsSync bool, segmentBytes int64) []string {
	run := startFaultRun(t, 2, 3, segmentBytes)
	for _, disk := range run.Disks {
		disk.SkipsSync.Store(skipsSync)
	}
	run.WaitUntil("clients have written", func() bool {
		run.history.mu.Lock()
		defer run.history.mu.Unlock()
		return len(run.history.operations) > 4*namesPerGeneration
	})
	run.CutPower(nil, run.allNodes...)
	run.endFaults()
	return run.history.finish(run.OpenClient())
}

func TestPowerLossKeepsAcknowledgedWrites(t *testing.T) {
	t.Parallel()
	require.Empty(t, findViolationsAfterPowerLoss(t, false, smallSegmentBytes))
	require.Empty(t, findViolationsAfterPowerLoss(t, false, largeSegmentBytes))
}

// No checkpoint may be written without its fsync: a store that has lost two of three refuses every read.
func TestCheckerDetectsMissingFsync(t *testing.T) {
	t.Parallel()
	require.NotEmpty(t, findViolationsAfterPowerLoss(t, true, largeSegmentBytes))
}

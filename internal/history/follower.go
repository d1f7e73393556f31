package history

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"spate/internal/base/collect"
	"spate/internal/base/ctxtime"
	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/kv/keys"
	"spate/internal/objstore"
	"spate/internal/rpc"
)

const (
	// A round reads about roundBytes of writes from all logs, and at least minLogBytes from each.
	roundBytes  = 16 << 20
	minLogBytes = 256 << 10
	// maxFollowerFailures bounds the consecutive rounds that fail, as they do when a log is collected while it is read.
	maxFollowerFailures = 20
)

// Follower merges all logs in the order of their commit timestamps. spec/stream.pml is the model, and journal/decisions/logical-replication.md
// has the reasons.
type Follower struct {
	// Position is the timestamp up to which every commit has been returned. No log will ever have another.
	Position hlc.Timestamp
	// IsBehind is set if the last round has left slots unread.
	IsBehind bool

	reader *cutReader
	pool   *rpc.Pool
	view   *cluster.View
	packs  map[uint64][]packID
	// baseTimestamp is that of the first Cut. highestClock is at least that, and the clock of every log.
	baseTimestamp, highestClock hlc.Timestamp
	// releases holds the handoffs that no cluster state has shown as complete yet.
	releases []*cluster.Handoff
}

// OpenFollower returns the rows as of some timestamp up to instant, and a follower of all later commits. The history pins the files of both.
func OpenFollower(ctx context.Context, store objstore.Store, pool *rpc.Pool, files *lsm.Store, instant hlc.Timestamp) (*Follower, *Cut, error) {
	base, timestamp, err := readBase(ctx, store, instant)
	if err != nil {
		return nil, nil, err
	}
	reader := &cutReader{store: store, client: cluster.NewClient(store, nil), instant: hlc.Max, routes: keys.AllRoutes()}
	f := &Follower{reader: reader, pool: pool, baseTimestamp: timestamp, highestClock: timestamp}
	checkpoints, err := reader.readCheckpoints(ctx, base, nil)
	if err != nil {
		return nil, nil, err
	}
	for _, checkpoint := range checkpoints {
		f.releases = append(f.releases, collect.Map(checkpoint.GetReleases(), (*nodestate.Release).GetHandoff)...)
	}
	initial := map[uint64]*logReader{}
	for err = f.refreshView(ctx); err == nil && f.Position < timestamp; {
		if f.Position > 0 && !f.IsBehind {
			ctxtime.Sleep(ctx, roundDelay)
		}
		err = f.runRound(ctx, func(log *logReader) {
			if initial[log.node] == nil {
				initial[log.node] = &logReader{node: log.node}
			}
			earlier, _ := collect.Partition(log.ownershipEntries, func(entry *Entry) bool { return entry.Stamp <= timestamp })
			initial[log.node].ownershipEntries = append(initial[log.node].ownershipEntries, earlier...)
			initial[log.node].commits = append(initial[log.node].commits, log.takeCommits(timestamp)...)
		})
	}
	if err != nil {
		return nil, nil, err
	}
	f.Position = timestamp
	var logs []*logReader
	for node := range reader.nextNodeID {
		if initial[node] != nil {
			logs = append(logs, initial[node])
		}
	}
	cut, err := newCut(files, timestamp, base, checkpoints, logs)
	for index := 0; err == nil && index < len(cut.Partitions); index++ {
		err = cut.Partitions[index].ApplyCommits()
	}
	return f, cut, err
}

// ReadCommits runs one round, and returns the commits between the previous Position and the new one, ascending. A transaction has
// one element for each of its participants.
func (f *Follower) ReadCommits(ctx context.Context) (commits []nodestate.Changes, err error) {
	if err := f.runRound(ctx, func(*logReader) {}); err != nil {
		return nil, err
	}
	for _, log := range f.reader.logs {
		commits = append(commits, log.takeCommits(f.Position)...)
	}
	f.reader.logs = slices.DeleteFunc(f.reader.logs, func(log *logReader) bool { return log.nextSlot == logEnd && len(log.commits) == 0 })
	slices.SortStableFunc(commits, func(a, b nodestate.Changes) int { return cmp.Compare(a.Commit, b.Commit) })
	return commits, nil
}

// HasBufferedCommits reports whether a commit above Position has been read.
func (f *Follower) HasBufferedCommits() bool {
	return slices.ContainsFunc(f.reader.logs, func(log *logReader) bool { return len(log.commits) > 0 })
}

// HasLaterBase reports whether OpenFollower would now start from a later Cut for Position.
func (f *Follower) HasLaterBase(ctx context.Context) (bool, error) {
	entry, err := findBaseEntry(ctx, f.reader.store, f.Position)
	return entry.GetTimestamp() > f.baseTimestamp, err
}

// runRound reads the logs, calls visit for each, and advances Position.
func (f *Follower) runRound(ctx context.Context, visit func(*logReader)) error {
	for failureCount := 1; ; failureCount++ {
		readErr := f.readLogs(ctx, failureCount > 1)
		if err := f.refreshView(ctx); err != nil {
			return err
		} else if readErr == nil {
			break
		} else if failureCount == maxFollowerFailures || !ctxtime.Sleep(ctx, roundDelay) {
			return readErr
		}
	}
	for _, log := range f.reader.logs {
		if late := slices.IndexFunc(log.commits, func(c nodestate.Changes) bool { return c.Commit <= f.Position && c.Commit > f.baseTimestamp }); late >= 0 {
			return fmt.Errorf("node %d has committed at %d, below the position %d of the stream", log.node, log.commits[late].Commit, f.Position)
		}
		visit(log)
		f.addReleases(log)
		f.highestClock = max(f.highestClock, log.clock)
	}
	f.Position = max(f.Position, f.findWatermark())
	return nil
}

func (f *Follower) refreshView(ctx context.Context) (err error) {
	if f.view, err = f.reader.client.Refresh(ctx); err == nil {
		f.reader.addNewLogs(f.view)
	}
	return err
}

func (f *Follower) addReleases(log *logReader) {
	for _, entry := range log.ownershipEntries {
		for _, output := range entry.Record.Intent.GetOutputs() {
			if output.Owner != log.node {
				f.releases = append(f.releases, &cluster.Handoff{Range: output, Floor: entry.Stamp})
			}
		}
	}
	log.ownershipEntries = nil
}

// findWatermark returns a timestamp at or below which every commit has been read. f.view must have been read after the logs.
// A node that registers later starts above the clock of each range's current owner, unless that has not acquired the range yet.
func (f *Follower) findWatermark() hlc.Timestamp {
	if slices.ContainsFunc(f.view.Ranges, func(held *cluster.Range) bool { return held.Source != 0 || !f.view.GetNode(held.Owner).IsLive() }) {
		return 0
	}
	f.releases = slices.DeleteFunc(f.releases, func(release *cluster.Handoff) bool {
		return f.view.FindRange(release.Range.Start).Epoch >= release.Range.Epoch
	})
	watermark := hlc.Max
	for _, release := range f.releases {
		watermark = min(watermark, release.Floor)
	}
	for _, log := range f.reader.logs {
		watermark = min(watermark, log.getResolvedClock())
	}
	return watermark
}

// isCollected reports whether only a pack can have the next slot of log.
func (f *Follower) isCollected(log *logReader) bool {
	node := f.view.GetNode(log.node)
	return log.nextSlot != logEnd && (node == nil || node.CollectedSlot > log.nextSlot)
}

// findPack returns the index in f.packs of one with the next slot of log, or -1.
func (f *Follower) findPack(log *logReader) int {
	return slices.IndexFunc(f.packs[log.node], func(id packID) bool { return id.firstSlot <= log.nextSlot && log.nextSlot < id.endSlot })
}

func (f *Follower) readLogs(ctx context.Context, hasFailed bool) (err error) {
	if hasFailed || slices.ContainsFunc(f.reader.logs, func(log *logReader) bool { return f.isCollected(log) && f.findPack(log) < 0 }) {
		if err := f.reader.skipEmptyLogs(ctx, f.view); err != nil {
			return err
		} else if f.packs, err = listPacks(ctx, f.reader.store); err != nil {
			return err
		}
	}
	var group errgroup.Group
	group.SetLimit(readConcurrency)
	maxBytes := max(roundBytes/max(len(f.view.Nodes), 1), minLogBytes)
	for _, log := range f.reader.logs {
		group.Go(func() error {
			if err := f.readLog(ctx, log, maxBytes); err != nil {
				return fmt.Errorf("read the log of node %d: %w", log.node, err)
			}
			return nil
		})
	}
	err = group.Wait()
	f.IsBehind = slices.ContainsFunc(f.reader.logs, func(log *logReader) bool { return log.readBytes >= maxBytes })
	return err
}

// readLog skips a log that is ahead of f.Position, if it has maxBytes buffered or continues in a pack.
func (f *Follower) readLog(ctx context.Context, log *logReader, maxBytes int) error {
	log.readBytes, log.maxReadBytes = 0, maxBytes
	pack, bufferedBytes := f.findPack(log), 0
	if pack >= 0 {
		log.clock = max(log.clock, max(f.packs[log.node][pack].minStamp, 1)-1)
	}
	for _, commit := range log.commits {
		bufferedBytes += len(commit.Writes)
	}
	switch node := f.view.GetNode(log.node); {
	case log.nextSlot == logEnd, log.getResolvedClock() > f.Position && (pack >= 0 || bufferedBytes >= maxBytes):
		return nil
	case pack >= 0:
		log.readBytes = maxBytes
		return log.readPack(ctx, f.packs[log.node][pack])
	case f.isCollected(log) || !node.IsLive():
		return log.readAvailable(ctx, f.view, nil)
	default:
		return log.readLive(ctx, f.pool, node, f.highestClock)
	}
}

// getResolvedClock returns a timestamp at or below which the log has no further commit.
func (r *logReader) getResolvedClock() hlc.Timestamp {
	if r.nextSlot == logEnd {
		return hlc.Max
	}
	clock := r.clock
	for _, prepared := range r.prepared {
		clock = min(clock, prepared.Proposal-1)
	}
	return clock
}

// takeCommits removes the commits up to timestamp.
func (r *logReader) takeCommits(timestamp hlc.Timestamp) (taken []nodestate.Changes) {
	taken, r.commits = collect.Partition(r.commits, func(commit nodestate.Changes) bool { return commit.Commit <= timestamp })
	return taken
}

// CheckInstant fails with ErrOutsideHistory unless OpenFollower can start at instant.
func CheckInstant(ctx context.Context, store objstore.Store, instant hlc.Timestamp) error {
	_, err := findBaseEntry(ctx, store, instant)
	return err
}

// WaitForBase returns once the cluster keeps a history, which a new one does after its first collection.
func WaitForBase(ctx context.Context, store objstore.Store, timeout time.Duration) error {
	for deadline := time.Now().Add(timeout); ; {
		if err := CheckInstant(ctx, store, hlc.Max); err == nil || time.Now().After(deadline) || !ctxtime.Sleep(ctx, 5*roundDelay) {
			return cmp.Or(ctx.Err(), err)
		}
	}
}

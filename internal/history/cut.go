package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"spate/internal/base/ctxtime"
	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/vote"
	"spate/internal/kv/keys"
	"spate/internal/objstore"
)

// Latest selects an instant that includes every commit that was acknowledged before the call.
const Latest = hlc.Max

const (
	readConcurrency = 32
	// decisionTimeout exceeds a failover.
	decisionTimeout = 30 * time.Second
	// resolutionDelay is how long Latest waits for the cluster to decide its transactions.
	resolutionDelay = 3 * time.Second
	roundDelay      = 50 * time.Millisecond
	// maxFailedRoundCount allows for logs that are archived and deleted while they are read.
	maxFailedRoundCount = 3
	// commitMargin covers a commit timestamp that its dependencies have raised, by 1 each, above every stamp.
	commitMargin = hlc.Timestamp(time.Millisecond)
)

// ErrOutsideHistory reports an instant that the history does not cover.
var ErrOutsideHistory = errors.New("the time is outside the history")

var errUndecided = errors.New("a transaction has no outcome")

// OpenCut returns the result of the transactions with a commit timestamp up to instant, which may be Latest. Only the rows
// within routes are valid. Its partitions belong to files. The caller must keep the collector from deleting what it reads.
func OpenCut(ctx context.Context, store objstore.Store, files *lsm.Store, instant hlc.Timestamp, routes keys.Span) (*Cut, error) {
	readCut := func(countsVotes bool) (*Cut, error) {
		return (&cutReader{store: store, client: cluster.NewClient(store, nil), instant: instant, routes: routes, countsVotes: countsVotes}).readCut(ctx, files)
	}
	for attempt := 1; ; attempt++ {
		cut, err := readCut(false)
		if errors.Is(err, errUndecided) {
			cut, err = readCut(true)
		}
		// Without a history, a slow reader loses the logs of its version. Latest can start from a later one.
		if instant != Latest || !isLost(err) || attempt == maxFailedRoundCount {
			return cut, err
		}
	}
}

func (r *cutReader) readCut(ctx context.Context, files *lsm.Store) (*Cut, error) {
	base, err := r.findBase(ctx)
	if err != nil {
		return nil, err
	}
	unrecorded, err := r.readUnrecordedCheckpoints(ctx, base)
	if err != nil {
		return nil, err
	}
	checkpoints, err := r.readCheckpoints(ctx, base, unrecorded)
	if err == nil {
		err = r.readLogs(ctx)
	}
	if err != nil {
		return nil, err
	}
	if r.countsVotes {
		resolvePrepared(r.logs)
	} else if r.presumesCommit {
		commitPrepared(r.logs)
	}
	return newCut(files, r.instant, base, checkpoints, r.logs)
}

// cutReader reads all logs from a base up to an instant.
type cutReader struct {
	store   objstore.Store
	client  *cluster.Client
	instant hlc.Timestamp
	routes  keys.Span
	// countsVotes makes Latest decide the transactions that have no outcome.
	countsVotes bool
	// presumesCommit counts each of those as committed, and each undecided slot as part of its log.
	presumesCommit bool
	// logs has a reader for each node of the base, and for each later one below nextNodeID.
	logs       []*logReader
	nextNodeID uint64
}

func (r *cutReader) findBase(ctx context.Context) (*cluster.State, error) {
	if r.instant == Latest {
		view, err := r.client.Refresh(ctx)
		if err != nil {
			return nil, err
		}
		return view.State, nil
	}
	base, _, err := readBase(ctx, r.store, r.instant)
	return base, err
}

// readBase returns the latest base that can open instant, and the earliest instant that it can open.
func readBase(ctx context.Context, store objstore.Store, instant hlc.Timestamp) (*cluster.State, hlc.Timestamp, error) {
	entry, err := findBaseEntry(ctx, store, instant)
	base := &Base{}
	if err == nil {
		_, err = readObject(ctx, store, getBaseName(entry.Version), base)
	}
	return base.State, entry.GetTimestamp(), err
}

func findBaseEntry(ctx context.Context, store objstore.Store, instant hlc.Timestamp) (*BaseEntry, error) {
	index := &Index{}
	if _, err := readObject(ctx, store, indexName, index); err != nil && !errors.Is(err, objstore.ErrNotFound) {
		return nil, err
	} else if len(index.Bases) == 0 {
		return nil, fmt.Errorf("%w: the cluster keeps none, because its --history is 0, storage lacks space, or no controller has run", ErrOutsideHistory)
	}
	start := max(index.Bases[0].Timestamp, hlc.Timestamp(max(time.Now().UnixNano()-index.PeriodNanos, 0)))
	if instant < start {
		return nil, fmt.Errorf("%w, which starts at %s with a period of %v", ErrOutsideHistory, getTime(start).Format(time.RFC3339Nano), time.Duration(index.PeriodNanos))
	}
	earlier := slices.DeleteFunc(index.Bases, func(entry *BaseEntry) bool { return entry.Timestamp > instant })
	return earlier[len(earlier)-1], nil
}

func (r *cutReader) addLog(node uint64) *logReader {
	log := &logReader{store: r.store, node: node, routes: r.routes, instant: r.instant, acceptsUndecidedSlots: r.presumesCommit, prepared: map[vote.TransactionID]*nodestate.Prepared{}}
	if r.countsVotes {
		log.votes = &logVotes{State: nodestate.NewState(node, nil)}
	}
	r.logs = append(r.logs, log)
	return log
}

func (r *cutReader) addNewLogs(view *cluster.View) {
	for ; r.nextNodeID < view.NextNodeId; r.nextNodeID++ {
		r.addLog(r.nextNodeID)
	}
}

// readCheckpoints returns one checkpoint, or nil, for each node of base. It prefers those in unrecorded, and the logs then omit the commits before them.
func (r *cutReader) readCheckpoints(ctx context.Context, base *cluster.State, unrecorded map[uint64]*nodestate.Checkpoint) ([]*nodestate.Checkpoint, error) {
	checkpoints := make([]*nodestate.Checkpoint, len(base.Nodes))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readConcurrency)
	for index, node := range base.Nodes {
		log := r.addLog(node.Id)
		if log.nextSlot, log.clock = node.Checkpoint.GetReplaySlot(), node.Checkpoint.GetTimestamp(); node.State == cluster.NodeState_RECOVERED {
			log.nextSlot = logEnd
		}
		if checkpoints[index] = unrecorded[node.Id]; checkpoints[index] != nil || node.Checkpoint != nil {
			group.Go(func() (err error) {
				if checkpoints[index] != nil {
					log.clock = checkpoints[index].Timestamp // Its replay slot is unknown, so the earlier records are read and skipped.
				} else {
					checkpoints[index], err = nodestate.ReadCheckpoint(ctx, r.store, node.Id, node.Checkpoint.Sequence)
				}
				for _, prepared := range checkpoints[index].GetPrepared() {
					log.addPrepared(prepared)
				}
				if err == nil && r.countsVotes {
					err = log.votes.Restore(&nodestate.Checkpoint{Prepared: checkpoints[index].Prepared, Decisions: checkpoints[index].Decisions})
				}
				return err
			})
		}
	}
	r.nextNodeID = base.NextNodeId
	return checkpoints, group.Wait()
}

// readLogs repeats rounds until one finds nothing new. A node with a slow clock can still commit below the instant, but what
// was read is then all that the logs held at the start of that round, so it includes whatever its transactions depend on.
func (r *cutReader) readLogs(ctx context.Context) error {
	var waitStart time.Time
	isLatest := r.instant == Latest
	for failedCount, previousCount := 0, -1; ; {
		if err := r.readRound(ctx, !isLatest && previousCount < 0 || failedCount > 0 && !r.countsVotes); err != nil {
			if failedCount++; failedCount == maxFailedRoundCount {
				return err
			}
			continue
		}
		if r.instant == Latest {
			r.chooseInstant()
		}
		count := 0
		for _, log := range r.logs {
			count += len(log.commits) + len(log.ownershipEntries)
			if r.countsVotes {
				count += log.votes.changeCount
			}
		}
		undecided := slices.IndexFunc(r.logs, func(log *logReader) bool { return !log.isDecided() && !r.countsVotes && !r.presumesCommit })
		if count == previousCount && undecided < 0 {
			return nil
		}
		previousCount, waitStart = count, cmp.Or(waitStart, time.Now())
		switch waited := time.Since(waitStart); {
		case waited > resolutionDelay && undecided >= 0 && isLatest:
			return errUndecided
		case waited > decisionTimeout && undecided < 0:
			return fmt.Errorf("transactions before %v were still committing after %v; check the clocks, or choose an earlier time", getTime(r.instant), decisionTimeout)
		case waited > decisionTimeout:
			return fmt.Errorf("a transaction in the log of node %d stayed undecided for %v; start the cluster, or choose an earlier time", r.logs[undecided].node, decisionTimeout)
		case undecided >= 0 && !ctxtime.Sleep(ctx, roundDelay):
			return context.Cause(ctx)
		}
	}
}

func (r *cutReader) readRound(ctx context.Context, shouldReadPacks bool) error {
	view, err := r.client.Refresh(ctx)
	if err != nil {
		return err
	}
	r.addNewLogs(view)
	var packs map[uint64][]packID
	if shouldReadPacks {
		if err := r.skipEmptyLogs(ctx, view); err != nil {
			return err
		}
		if packs, err = listPacks(ctx, r.store); err != nil {
			return err
		}
	}
	var group errgroup.Group
	group.SetLimit(readConcurrency)
	for _, log := range r.logs {
		group.Go(func() error {
			if err := log.readAvailable(ctx, view, packs[log.node]); err != nil {
				return fmt.Errorf("read the log of node %d: %w", log.node, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// skipEmptyLogs ends the logs of the removed nodes that have no pack yet. A node with a slot is not removed before that is archived.
func (r *cutReader) skipEmptyLogs(ctx context.Context, view *cluster.View) error {
	index := &Index{}
	if _, err := readObject(ctx, r.store, indexName, index); err != nil && !errors.Is(err, objstore.ErrNotFound) {
		return err
	}
	for _, log := range r.logs {
		position := index.Positions[log.node]
		if len(index.Bases) > 0 && view.GetNode(log.node) == nil && (log.node >= index.NextNodeId || position != nil && position.Slot == 0) {
			log.nextSlot = logEnd
		}
	}
	return nil
}

// listPacks returns the packs of each node, ascending by first slot.
func listPacks(ctx context.Context, store objstore.Store) (map[uint64][]packID, error) {
	objects, err := store.List(ctx, packDirectory)
	packs := map[uint64][]packID{}
	for _, object := range objects {
		if id, ok := parsePackName(object.Name); ok {
			packs[id.node] = append(packs[id.node], id)
		}
	}
	for _, ids := range packs {
		slices.SortFunc(ids, func(a, b packID) int { return cmp.Compare(a.firstSlot, b.firstSlot) })
	}
	return packs, err
}

// chooseInstant replaces Latest, once every log has been read to its end.
func (r *cutReader) chooseInstant() {
	r.instant = commitMargin
	for _, log := range r.logs {
		r.instant = max(r.instant, log.clock+commitMargin, log.newestClock+commitMargin)
	}
	for _, log := range r.logs {
		log.instant = r.instant
	}
}

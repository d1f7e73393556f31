package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/recovery"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/rpc"
)

// DefaultPeriod is how long a cluster keeps its history unless an operator chooses otherwise.
const DefaultPeriod = 24 * time.Hour

const (
	defaultBaseLogBytes = 256 << 20
	// minBasesPerPeriod bounds how long a cluster with few writes keeps history beyond the period.
	minBasesPerPeriod = 24
	// maxIngestedFileCount bounds the size of the index.
	maxIngestedFileCount = 4096
	// While storage is low on space, each update discards 1/lowSpaceDivisor of the bases.
	lowSpaceDivisor = 4
)

// Config configures a Keeper.
type Config struct {
	Store *objstore.Reliable
	// Period is how far back instants can be opened. 0 discards the history.
	Period time.Duration
	// BaseLogBytes is the size of the logs after which a new base is due, and so about the most that opening an instant replays.
	// 0 selects 256 MiB.
	BaseLogBytes uint64
	// RefreshView returns the version of the cluster state that storage held at some time during the call.
	RefreshView func(context.Context) (*cluster.View, error)
	Logger      *slog.Logger
}

// Keeper is the part of a collector that extends and expires the history, and knows what it and the branches pin. Only one
// goroutine may use it.
type Keeper struct {
	Config
	pins
	// index is nil while k does not know which slots are archived.
	index *Index
	// byteCount and objectCount describe the packs and bases.
	byteCount, objectCount atomic.Int64
}

// NewKeeper returns a keeper that has read nothing yet.
func NewKeeper(config Config) *Keeper {
	config.BaseLogBytes, config.Logger = cmp.Or(config.BaseLogBytes, defaultBaseLogBytes), cmp.Or(config.Logger, slog.Default())
	return &Keeper{Config: config, pins: newPins()}
}

// IsFillingStore reports whether storage refuses writes while a history may take space.
func (k *Keeper) IsFillingStore() bool {
	return (k.index == nil || len(k.index.Bases) > 0) && k.Store.IsFull()
}

// Update returns view or a later version. Until the next call, whatever is garbage in that version and has no pin may be deleted.
// isSpaceLow shortens the history.
func (k *Keeper) Update(ctx context.Context, view *cluster.View, isSpaceLow bool) (*cluster.View, error) {
	index := &Index{}
	etag, err := readObject(ctx, k.Store, indexName, index)
	if err != nil && !isLost(err) {
		return nil, err
	}
	if k.Period == 0 || k.Store.IsFull() || isSpaceLow && len(index.Bases) <= 1 {
		err = k.discardHistory(ctx, etag != "")
	} else {
		err = k.Store.RunUnlessFull(ctx, func(ctx context.Context) error {
			later, err := k.extendHistory(ctx, index, etag, isSpaceLow)
			view = cmp.Or(later, view)
			return err
		})
		if errors.Is(err, objstore.ErrFull) {
			err = k.discardHistory(ctx, true)
		}
	}
	if err != nil {
		return nil, err
	}
	// A branch that registers later reads neither a discarded base nor a version before view.
	return view, k.updateBranches(ctx)
}

// discardHistory takes no PUT, so it works in a full store.
func (k *Keeper) discardHistory(ctx context.Context, hasIndex bool) error {
	if hasIndex {
		if k.Period > 0 {
			k.Logger.Warn("discarding the history, because object storage lacks space")
		}
		if err := k.Store.Delete(ctx, []string{indexName}); err != nil {
			return err
		}
	}
	k.index = &Index{}
	k.releaseBases(nil)
	k.setIngestedFiles(nil)
	return nil
}

func (k *Keeper) swapIndex(ctx context.Context, etag string, index *Index) (string, error) {
	index.Token = rand.Uint64()
	return swapObject(ctx, k.Store, indexName, etag, index)
}

// extendHistory reads the view between the read and the update of the index. So no base is older than a view from which
// another collector has already deleted files.
func (k *Keeper) extendHistory(ctx context.Context, index *Index, etag string, isSpaceLow bool) (view *cluster.View, err error) {
	if etag == "" {
		if etag, err = k.swapIndex(ctx, "", index); err != nil {
			return nil, err
		}
	}
	previousVersion, previousBases := index.Version, index.Bases
	if isSpaceLow {
		index.Bases = index.Bases[max(len(index.Bases)/lowSpaceDivisor, 1):]
		k.Logger.Warn("shortening the history, because object storage is low on space", "start", getTime(index.Bases[0].Timestamp))
	}
	for len(index.Bases) > 1 && time.Since(time.Unix(0, index.Bases[1].CreatedUnixNanos)) > k.Period {
		index.Bases = index.Bases[1:]
	}
	if err := k.loadBases(ctx, index); err != nil {
		return nil, err
	}
	if view, err = k.RefreshView(ctx); err != nil {
		return nil, err
	}
	var lossErr, baseErr error
	if len(index.Bases) == 0 {
		index, k.index = newIndex(view), nil
	} else if lossErr, err = k.archiveLogs(ctx, index, etag, view); err != nil {
		return nil, err
	}
	if lossErr != nil || k.isBaseDue(index) {
		baseErr = k.addBase(ctx, index, view) // The archived logs are recorded in any case.
	}
	if index.Version != previousVersion || !slices.Equal(index.Bases, previousBases) || index.PeriodNanos != int64(k.Period) {
		index.PeriodNanos = int64(k.Period)
		if _, err := k.swapIndex(ctx, etag, index); err != nil {
			return nil, err
		}
	}
	if lossErr != nil {
		k.Logger.Error("the history has a gap until its next base", "error", lossErr)
	}
	k.index = index
	k.releaseBases(index.Bases)
	k.setIngestedFiles(index.IngestedFiles)
	return view, baseErr
}

// newIndex returns an index whose logs start at the replay slots of view.
func newIndex(view *cluster.View) *Index {
	index := &Index{Version: view.Version, NextNodeId: view.NextNodeId, Positions: map[uint64]*LogPosition{}}
	for _, node := range view.Nodes {
		if node.State != cluster.NodeState_RECOVERED {
			index.Positions[node.Id] = &LogPosition{Slot: node.Checkpoint.GetReplaySlot(), Clock: node.Checkpoint.GetTimestamp()}
		}
	}
	return index
}

// loadBases reads the bases that k does not know. It removes a lost one from index, and the earlier ones, whose ingested files it listed.
func (k *Keeper) loadBases(ctx context.Context, index *Index) error {
	for _, entry := range index.Bases {
		if k.loadedBases[entry.Version] {
			continue
		}
		base := &Base{}
		if _, err := readObject(ctx, k.Store, getBaseName(entry.Version), base); isLost(err) {
			k.Logger.Error("shortening the history, because storage has lost a part of it", "error", err)
			index.Bases = index.Bases[slices.Index(index.Bases, entry)+1:]
			continue
		} else if err != nil {
			return err
		}
		k.pinBase(base)
	}
	return nil
}

func (k *Keeper) isBaseDue(index *Index) bool {
	if len(index.Bases) == 0 {
		return true
	}
	last := index.Bases[len(index.Bases)-1]
	isOld := time.Since(time.Unix(0, last.CreatedUnixNanos)) >= k.Period/minBasesPerPeriod
	return last.Version < index.Version && (isOld || index.LogBytes >= k.BaseLogBytes || len(index.IngestedFiles) >= maxIngestedFileCount)
}

func (k *Keeper) addBase(ctx context.Context, index *Index, view *cluster.View) error {
	marks, err := recovery.MarkFiles(ctx, k.Store, view)
	if err != nil {
		return err
	}
	base := &Base{State: view.State, Files: appendFiles(slices.Clip(index.IngestedFiles), maps.Keys(marks.Files))}
	if err := k.writeRetainedObject(ctx, getBaseName(view.Version), base); err != nil {
		return err
	}
	now := time.Now().UnixNano()
	index.Bases = append(slices.Clip(index.Bases), &BaseEntry{Version: view.Version, Timestamp: cmp.Or(marks.Timestamp, hlc.Timestamp(now)), CreatedUnixNanos: now})
	index.LogBytes, index.IngestedFiles = 0, nil
	k.pinBase(base)
	return nil
}

func (k *Keeper) writeRetainedObject(ctx context.Context, name string, message rpc.Message) error {
	byteCount, err := writeObject(ctx, k.Store, name, message)
	if err == nil {
		k.byteCount.Add(int64(byteCount))
		k.objectCount.Add(1)
	}
	return err
}

// LimitTruncation returns view with each truncation point lowered to the slots that are archived.
func (k *Keeper) LimitTruncation(view *cluster.View) *cluster.View {
	if k.index != nil && len(k.index.Bases) == 0 {
		return view
	}
	limited := &cluster.State{Version: view.Version, NextNodeId: min(view.NextNodeId, k.index.GetNextNodeId())}
	for _, node := range view.Nodes {
		position := k.index.GetPositions()[node.Id]
		if isComplete := position == nil && node.Id < limited.NextNodeId; !isComplete && position.GetSlot() < node.TruncatedSlot {
			node = node.CloneVT()
			node.TruncatedSlot = position.GetSlot()
		}
		limited.Nodes = append(limited.Nodes, node)
	}
	return &cluster.View{State: limited}
}

// ListGarbage returns the packs and bases that neither the history nor one that starts after view needs. view is the result of Update.
func (k *Keeper) ListGarbage(ctx context.Context, view *cluster.View) (names []string, err error) {
	objects, err := k.Store.List(ctx, layout.HistoryDirectory)
	if err != nil {
		return nil, err
	}
	oldest := view.State
	if len(k.index.Bases) > 0 {
		base := &Base{}
		if _, err := readObject(ctx, k.Store, getBaseName(k.index.Bases[0].Version), base); err != nil {
			delete(k.loadedBases, k.index.Bases[0].Version) // The next update removes it if it is lost.
			return nil, err
		}
		oldest = base.State
	}
	var byteCount, objectCount int64
	for _, object := range objects {
		var version uint64
		isGarbage := false
		if pack, isPack := parsePackName(object.Name); isPack && pack.node < oldest.NextNodeId {
			node := oldest.GetNode(pack.node)
			isGarbage = node == nil || node.State == cluster.NodeState_RECOVERED || pack.endSlot <= node.Checkpoint.GetReplaySlot()
		} else if _, err := fmt.Sscanf(object.Name, baseNameFormat, &version); err == nil {
			isGarbage = version < view.Version && !k.loadedBases[version]
		}
		if isGarbage {
			names = append(names, object.Name)
		} else {
			byteCount, objectCount = byteCount+object.Size, objectCount+1
		}
	}
	k.byteCount.Store(byteCount)
	k.objectCount.Store(objectCount)
	return names, nil
}

// GetSize returns the totals of the packs and bases.
func (k *Keeper) GetSize() (byteCount, objectCount int64) {
	return k.byteCount.Load(), k.objectCount.Load()
}

// GetStart returns the earliest instant that the retained bases can open, or the zero time. It may precede the period.
func (k *Keeper) GetStart() time.Time {
	if len(k.index.GetBases()) == 0 {
		return time.Time{}
	}
	return getTime(k.index.Bases[0].Timestamp)
}

func getTime(timestamp hlc.Timestamp) time.Time { return time.Unix(0, int64(timestamp)).UTC() }

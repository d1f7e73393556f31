package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"

	"spate/internal/objstore"
)

// UpgradeName is the object that describes the last upgrade. Two builds read it, so it is JSON without a format version.
const UpgradeName = "cluster/upgrade"

var (
	// ErrStaged reports that the caller belongs to a generation that has not taken over yet.
	ErrStaged = errors.New("the data directory belongs to an upgrade that is not complete; run `spate upgrade`")
	// ErrHasWitnesses reports a witness set, which only the generation that formed it can revoke.
	ErrHasWitnesses = errors.New("the running controllers have not revoked their witnesses")
)

// Phase is the progress of an upgrade. It changes by compare-and-swap, so an upgrade is either abandoned or switched.
type Phase string

// Staged is followed by Abandoned, or by Switching and Done.
const (
	Staged    Phase = "staged"
	Abandoned Phase = "abandoned"
	Switching Phase = "switching"
	Done      Phase = "done"
)

// Upgrade hands a cluster from the processes of generation From to those of Generation. spec/upgrade.pml is the model.
type Upgrade struct {
	ClusterID  string `json:"cluster_id"`
	From       string `json:"from"`
	Generation string `json:"generation"`
	// Authority and ProtocolVersion are those of the new generation.
	Authority       []byte `json:"authority"`
	ProtocolVersion uint32 `json:"protocol_version"`
	Phase           Phase  `json:"phase"`

	etag string
}

// IsPending reports whether both generations may run.
func (u *Upgrade) IsPending() bool { return u.Phase == Staged || u.Phase == Switching }

// ReadUpgrade returns the last upgrade of the cluster with clusterID, which has no phase if there was none.
func ReadUpgrade(ctx context.Context, store objstore.Store, clusterID string) (*Upgrade, error) {
	upgrade := &Upgrade{}
	data, etag, err := store.Get(ctx, UpgradeName)
	if err == nil {
		err = json.Unmarshal(data, upgrade)
	}
	if err != nil && !errors.Is(err, objstore.ErrNotFound) {
		return nil, fmt.Errorf("read %s: %w", UpgradeName, err)
	}
	if upgrade.ClusterID != clusterID { // It is that of the original of a copy.
		upgrade = &Upgrade{}
	}
	upgrade.etag = etag
	return upgrade, nil
}

// Replace stores next, unless the object has changed since ReadUpgrade returned u. That gives objstore.ErrPreconditionFailed.
func (u *Upgrade) Replace(ctx context.Context, store objstore.Store, next Upgrade) error {
	data, _ := json.Marshal(next) // No field can fail.
	_, err := objstore.Swap(ctx, store, UpgradeName, data, objstore.Condition{IfAbsent: u.etag == "", IfMatch: u.etag, DiscardsReplaced: true})
	return err
}

// SetPhase is Replace for a change of the phase alone.
func (u *Upgrade) SetPhase(ctx context.Context, store objstore.Store, phase Phase) error {
	next := *u
	next.Phase = phase
	return u.Replace(ctx, store, next)
}

// Switch completes u, which is Switching. One update of the cluster state deposes the old controller, marks every node as SEALING and
// records this build's versions. isStopped says that no old process runs, so that witnesses need no revocation.
func (u *Upgrade) Switch(ctx context.Context, store objstore.Store, isStopped bool) error {
	err := ErrDeposed
	for errors.Is(err, ErrDeposed) {
		err = u.replaceGeneration(ctx, store, isStopped)
	}
	if err == nil {
		err = u.SetPhase(ctx, store, Done)
	}
	if errors.Is(err, objstore.ErrPreconditionFailed) { // Only Done follows Switching.
		return nil
	}
	return err
}

func (u *Upgrade) replaceGeneration(ctx context.Context, store objstore.Store, isStopped bool) error {
	writer, view, err := NewClient(store, nil).NewWriter(ctx, rand.Uint64())
	if err != nil {
		return err
	}
	identity := writer.stored.root.Identity
	switch {
	case identity.GetId() != u.ClusterID:
		return ErrForeignState
	case identity.Generation != u.From:
		return nil
	case writer.stored.root.CheckProtocolVersion() != nil:
		return writer.stored.root.CheckProtocolVersion()
	case view.Witnesses != nil && !isStopped:
		return ErrHasWitnesses
	}
	writer.stored.root.Identity = &Identity{Id: identity.Id, Location: identity.Location, Authority: u.Authority, Generation: u.Generation}
	next := view.copyWithoutControllers()
	for index, node := range next.Nodes {
		if node.IsLive() {
			next.Nodes[index] = node.CloneVT()
			next.Nodes[index].State = NodeState_SEALING
			next.Counters.Seals++
		}
	}
	_, err = writer.Commit(ctx, next)
	return err
}

package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"spate/internal/cluster"
	"spate/internal/engine/lsm"
	"spate/internal/history/branch"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

// restoreMarkerName holds the marker of the snapshot whose objects are under a cluster's prefix.
const restoreMarkerName = "cluster/restore"

const rowRestoreRemedy = "start a new cluster, and restore into it with --data-dir in place of --output-dir"

var errStoreNotEmpty = errors.New("the store of the new cluster holds a cluster or other objects; use an empty prefix")

func (c *Client) chooseSnapshot(manifest *Manifest) (*Snapshot, error) {
	snapshots := manifest.Snapshots
	if len(snapshots) == 0 {
		snapshots = []*Snapshot{{Id: manifest.Id, UnixNanos: manifest.UnixNanos, SizeBytes: manifest.EntryBytes}}
	}
	for _, snapshot := range slices.Backward(snapshots) {
		if c.At.IsZero() || snapshot.isSelectedBy(c.At) {
			return snapshot, nil
		}
	}
	return nil, fmt.Errorf("no snapshot is that old: the backup has %d, from %s to %s", len(snapshots), snapshots[0].FormatTime(), snapshots[len(snapshots)-1].FormatTime())
}

// isSelectedBy reports whether at is the printed time of s, or s includes no transaction that began after at.
func (s *Snapshot) isSelectedBy(at time.Time) bool {
	end := time.Unix(0, max(s.UnixNanos, cmp.Or(s.EndUnixNanos, int64(s.Floor))))
	return time.Unix(0, s.UnixNanos).Truncate(time.Millisecond).Equal(at.Truncate(time.Millisecond)) || !end.After(at)
}

// latestSuffix follows the snapshot's ID in the marker of a restore that asked for the last snapshot.
const latestSuffix = "/latest"

// newMarker returns the text by which a target records that the restore of snapshot has begun.
func (c *Client) newMarker(snapshot *Snapshot) string {
	if c.At.IsZero() {
		return snapshot.Id + latestSuffix
	}
	return snapshot.Id
}

// findInterruptedSnapshot returns the snapshot of marker, or nil unless it is chosen or both calls have asked for the last one.
func (c *Client) findInterruptedSnapshot(manifest *Manifest, chosen *Snapshot, marker string) *Snapshot {
	id, wasLatest := strings.CutSuffix(marker, latestSuffix)
	if id == chosen.Id {
		return chosen
	}
	if index := slices.IndexFunc(manifest.Snapshots, func(snapshot *Snapshot) bool { return snapshot.Id == id }); index >= 0 && wasLatest && c.At.IsZero() {
		return manifest.Snapshots[index]
	}
	return nil
}

// RestoreFiles creates a cluster with identity in ClusterStore, which must be empty, from the files of a snapshot. After a
// failure, another call continues. With ErrCorruptFile the cluster has been created.
func (c *Client) RestoreFiles(ctx context.Context, identity *cluster.Identity) (*Snapshot, error) {
	manifest, _, err := c.readManifest(ctx)
	if err != nil {
		return nil, err
	} else if len(manifest.Snapshots) == 0 {
		return nil, errors.New("the backup is of an earlier release, and holds rows in place of files; " + rowRestoreRemedy)
	}
	existing, err := listSizes(ctx, c.ClusterStore, "")
	if err != nil {
		return nil, err
	}
	snapshot, err := c.findRestoredSnapshot(ctx, manifest, existing)
	if err != nil {
		return nil, err
	} else if existing[cluster.RootName] > 0 {
		return snapshot, c.checkNeverStarted(ctx, identity)
	}
	state, corruption, err := c.writeCluster(ctx, snapshot, existing)
	if err != nil {
		return nil, explainLoss(err)
	}
	return snapshot, cmp.Or(cluster.InitializeWithState(ctx, c.ClusterStore, state, identity), corruption)
}

// findRestoredSnapshot returns the snapshot to restore, which must be that of any objects in existing.
func (c *Client) findRestoredSnapshot(ctx context.Context, manifest *Manifest, existing map[string]uint64) (*Snapshot, error) {
	maps.DeleteFunc(existing, func(name string, _ uint64) bool { return strings.HasPrefix(name, objstore.ProbePrefix) })
	chosen, err := c.chooseSnapshot(manifest)
	if err != nil || len(existing) == 0 {
		return chosen, err
	}
	if existing[restoreMarkerName] == 0 {
		return nil, errStoreNotEmpty
	}
	id, _, err := c.ClusterStore.Get(ctx, restoreMarkerName)
	if snapshot := c.findInterruptedSnapshot(manifest, chosen, string(id)); snapshot != nil {
		return snapshot, nil
	}
	return nil, errors.Join(errors.New("the store of the new cluster holds all or part of another snapshot; pass its time as --at to continue, or use an empty prefix"), err)
}

// checkNeverStarted returns an error unless the cluster state is the first one, with the certificate authority of identity. An earlier
// call was then interrupted after its last write.
func (c *Client) checkNeverStarted(ctx context.Context, identity *cluster.Identity) error {
	root, rootErr := cluster.ReadRoot(ctx, c.ClusterStore)
	view, viewErr := cluster.NewClient(c.ClusterStore, nil).Refresh(ctx)
	if err := cmp.Or(rootErr, viewErr); err != nil {
		return err
	} else if view.Version > 1 || !bytes.Equal(root.Identity.GetAuthority(), identity.GetAuthority()) {
		return errStoreNotEmpty
	}
	return nil
}

// writeCluster stores all objects but the cluster state, which it returns.
func (c *Client) writeCluster(ctx context.Context, snapshot *Snapshot, existing map[string]uint64) (state *cluster.State, corruption, err error) {
	list := &FileList{}
	if err := c.readMessage(ctx, snapshot.getFileListName(), list); err != nil {
		return nil, nil, err
	}
	// The nodes of the new cluster follow those of the files, and those of an interrupted call.
	lastNode := uint64(0)
	for _, file := range list.Files {
		lastNode = max(lastNode, file.Node)
	}
	if lastNode >= layout.FirstBranchNode {
		return nil, nil, errors.New("the backup is of a branch, whose files no other cluster can open; " + rowRestoreRemedy)
	}
	for name := range existing {
		for _, kind := range []layout.Kind{layout.File, layout.Checkpoint} {
			if node, _, ok := kind.ParseName(name); ok {
				lastNode = max(lastNode, node)
			}
		}
	}
	files := lsm.NewStore(c.ClusterStore, lastNode+1, cacheBytes)
	cut, err := c.openSnapshot(ctx, snapshot, files)
	if err != nil {
		return nil, nil, err
	}
	if other, err := objstore.Create(ctx, c.ClusterStore, restoreMarkerName, []byte(c.newMarker(snapshot))); err != nil {
		return nil, nil, err
	} else if other != nil && strings.TrimSuffix(string(other), latestSuffix) != snapshot.Id {
		return nil, nil, errors.New("another restore has begun to use the store of the new cluster")
	}
	missing := slices.DeleteFunc(list.Files, func(file *File) bool { return existing[file.getOriginalName()] == file.SizeBytes })
	if corruption, err = c.copyFiles(ctx, missing, c.copyToCluster); err != nil {
		return nil, nil, err
	}
	state, _, err = branch.WriteCheckpoints(ctx, c.ClusterStore, files, lastNode+1, cut, snapshot.Floor)
	return state, corruption, err
}

func (c *Client) copyToCluster(ctx context.Context, file *File) error {
	data, _, err := readPayload(ctx, c.Store, file.getName())
	if err != nil {
		return err
	}
	if _, err = c.ClusterStore.Put(ctx, file.getOriginalName(), data, objstore.Condition{}); err != nil {
		return fmt.Errorf("write %s of the new cluster: %w", file.getOriginalName(), err)
	} else if err := lsm.VerifyFile(data, file.getID()); err != nil {
		return fmt.Errorf("%w, %s (%w), as its original had; restore an earlier snapshot for those rows", ErrCorruptFile, file.getOriginalName(), err)
	}
	return nil
}

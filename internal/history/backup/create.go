package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"spate/internal/cluster"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/history"
	"spate/internal/history/branch"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/rpc"
)

const (
	// maxAttemptCount bounds the instants that one snapshot tries. One is lost if its pin expires, or an upgrade switches meanwhile.
	maxAttemptCount = 3
	// Expired snapshots are deleted once the oldest exceeds the retention by 1/retentionSlackDivisor, because that reads all file lists.
	retentionSlackDivisor = 8
)

var (
	// ErrIncompatible reports a backup to which no snapshot of this cluster can be added.
	ErrIncompatible = errors.New("the destination holds a backup of another cluster, or of an earlier release; choose another prefix")

	// ErrCorruptFile reports that a snapshot has been stored or restored with a file that is corrupt in the cluster.
	ErrCorruptFile = errors.New("the cluster has a corrupt file")

	errConcurrentBackup = errors.New("another command has added a snapshot to the destination meanwhile")

	ownNamePattern = regexp.MustCompile(`^(` + fileDirectory + `[0-9a-f]{16}-\d+-\d+(\` + corruptSuffix + `)?|` + snapshotDirectory + `[A-Z2-7]{26}/(files|\d+))$`)
)

// Create stores a snapshot that includes every commit acknowledged before the call. It copies only the files that the destination
// lacks, so it also continues an interrupted call. It returns a stored snapshot with an error if a file is corrupt or a deletion fails.
func (c *Client) Create(ctx context.Context) (*Snapshot, error) {
	if _, etag, err := c.readOwnManifest(ctx); err != nil { // before a listing, which can be long
		return nil, err
	} else if etag == "" {
		if err := c.checkNoCluster(ctx); err != nil {
			return nil, err
		}
	}
	for attempt := 1; ; attempt++ {
		snapshot, err := c.addSnapshot(ctx)
		if attempt == maxAttemptCount || snapshot != nil || !errors.Is(err, objstore.ErrNotFound) && !errors.Is(err, cluster.ErrForeignState) {
			return snapshot, err
		}
		c.ReportRestart(err)
	}
}

// checkNoCluster fails if the destination contains a cluster, which the deletion of the backup's prefix would destroy.
func (c *Client) checkNoCluster(ctx context.Context) error {
	existing, err := listSizes(ctx, c.Store, "")
	for name := range existing {
		if strings.HasSuffix("/"+name, "/"+cluster.RootName) {
			return fmt.Errorf("the destination contains a cluster, whose state is %s: use another prefix or bucket", name)
		}
	}
	return err
}

func (c *Client) addSnapshot(ctx context.Context) (*Snapshot, error) {
	// An object that exists before the manifest is read is of a snapshot that it lists, or that cannot be added after this one.
	existing, err := listSizes(ctx, c.Store, fileDirectory, snapshotDirectory)
	if err != nil {
		return nil, err
	}
	manifest, etag, err := c.readOwnManifest(ctx)
	if err != nil {
		return nil, err
	}
	snapshot := &Snapshot{Id: rand.Text(), UnixNanos: time.Now().UnixNano()}
	corruption, err := c.copyInstant(ctx, snapshot, existing)
	if err != nil {
		return nil, err
	}
	if _, err := c.readClusterID(ctx); err != nil { // An upgrade may have preceded the instant.
		return nil, err
	}
	manifest.Snapshots = append(manifest.Snapshots, snapshot)
	getAge := func(earlier *Snapshot) time.Duration { return time.Duration(snapshot.UnixNanos - earlier.UnixNanos) }
	hasExpired := corruption == nil && c.Retention > 0 && getAge(manifest.Snapshots[0])-c.Retention > c.Retention/retentionSlackDivisor
	if hasExpired {
		manifest.Snapshots = slices.DeleteFunc(manifest.Snapshots, func(earlier *Snapshot) bool { return getAge(earlier) > c.Retention })
	}
	if err := c.swapManifest(ctx, manifest, etag); err != nil {
		return nil, err
	}
	if corruption != nil {
		return snapshot, fmt.Errorf("the snapshot of %s is stored, but %w; it has the same damage, so no earlier one is deleted", snapshot.FormatTime(), corruption)
	} else if hasExpired || etag == "" {
		if err := c.deleteUnused(ctx, manifest, existing); err != nil {
			return snapshot, fmt.Errorf("the snapshot of %s is stored, but unused objects remain: %w", snapshot.FormatTime(), err)
		}
	}
	return snapshot, nil
}

// readClusterID fails if a later build, whose objects this one could misread, has taken the cluster over.
func (c *Client) readClusterID(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	root, err := cluster.ReadRoot(ctx, c.ClusterStore)
	if err == nil {
		err = root.CheckProtocolVersion()
	}
	return root.Identity.GetId(), err
}

// readOwnManifest returns the manifest that the next snapshot extends. etag is empty if that is new.
func (c *Client) readOwnManifest(ctx context.Context) (manifest *Manifest, etag string, err error) {
	clusterID, err := c.readClusterID(ctx)
	if err != nil {
		return nil, "", err
	}
	switch manifest, etag, err = c.readManifest(ctx); {
	case errors.Is(err, ErrNotFound):
		return &Manifest{ClusterId: clusterID}, "", nil
	case err == nil && !c.IsIncremental:
		err = ErrExists
	case err == nil && (len(manifest.Snapshots) == 0 || manifest.ClusterId != clusterID):
		err = ErrIncompatible
	}
	return manifest, etag, err
}

// manifestFormatVersion lets 0.5.0 restore its own snapshots after a later build has added one. The objects of that snapshot have
// the current version, so 0.5.0 refuses it.
const manifestFormatVersion = 6

func (c *Client) swapManifest(ctx context.Context, manifest *Manifest, etag string) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	encoded, _ := manifest.MarshalVT() // proto3 marshalling cannot fail
	_, err := objstore.Swap(ctx, c.Store, manifestName, layout.WrapWithVersion(manifestName, encoded, manifestFormatVersion),
		objstore.Condition{IfAbsent: etag == "", IfMatch: etag, DiscardsReplaced: true})
	if errors.Is(err, objstore.ErrPreconditionFailed) {
		return errConcurrentBackup
	}
	return err
}

// copyInstant stores the objects of snapshot, except the files in existing, and completes its fields. corruption names a file that it has
// copied with a corrupt block, since the other rows still need a backup.
func (c *Client) copyInstant(ctx context.Context, snapshot *Snapshot, existing map[string]uint64) (corruption, err error) {
	pin := newPin(c.ClusterStore)
	defer pin.release(ctx)
	checkpoints, files, err := c.pinInstant(ctx, pin, snapshot)
	if err != nil {
		return nil, err
	}
	defer pin.startRenewals(ctx)()
	var missing []*File
	for _, file := range files {
		if snapshot.SizeBytes += file.SizeBytes; existing[file.getName()] != file.SizeBytes+layout.TrailerLength || existing[file.getName()+corruptSuffix] > 0 {
			missing, snapshot.CopiedBytes = append(missing, file), snapshot.CopiedBytes+file.SizeBytes
		}
	}
	minSizes := map[lsm.FileID]int64{}
	for _, checkpoint := range checkpoints {
		for _, owned := range checkpoint.Partitions {
			owned.GetImage().GetLayout().AddMinFileSizes(minSizes)
		}
	}
	corruption, err = c.copyFiles(ctx, missing, func(ctx context.Context, file *File) error {
		return c.copyToBackup(ctx, file, minSizes[file.getID()], existing[file.getName()+corruptSuffix] > 0)
	})
	if err != nil {
		return nil, err
	}
	names, messages := []string{snapshot.getFileListName()}, []rpc.Message{&FileList{Files: files}}
	for index, checkpoint := range checkpoints {
		names, messages = append(names, snapshot.getCheckpointName(index)), append(messages, checkpoint)
		snapshot.SizeBytes += uint64(checkpoint.SizeVT())
		snapshot.CopiedBytes += uint64(checkpoint.SizeVT())
	}
	snapshot.CheckpointCount = uint64(len(checkpoints))
	return corruption, runInParallel(ctx, len(names), func(ctx context.Context, index int) error {
		ctx, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		return cluster.WriteObject(ctx, c.Store, names[index], messages[index])
	})
}

// pinInstant returns the latest instant as checkpoints, which hold its unflushed rows, and their files.
func (c *Client) pinInstant(ctx context.Context, pin *pin, snapshot *Snapshot) (checkpoints []*nodestate.Checkpoint, files []*File, err error) {
	ctx, cancel := context.WithTimeout(ctx, history.CreationTimeout)
	defer cancel()
	if err := pin.suspendCollection(ctx); err != nil {
		return nil, nil, err
	}
	cut, floor, err := branch.OpenCut(ctx, c.ClusterStore, lsm.NewStore(c.ClusterStore, 0, cacheBytes), history.Latest)
	if err != nil {
		return nil, nil, err
	}
	snapshot.Floor, snapshot.EndUnixNanos = floor, time.Now().UnixNano()
	ids := map[lsm.FileID]bool{}
	for _, batch := range branch.SplitIntoBatches(cut.Partitions) {
		checkpoint := &nodestate.Checkpoint{}
		for _, p := range batch {
			if err := p.ApplyCommits(); err != nil {
				return nil, nil, err
			}
			checkpoint.Partitions, p.Partition = append(checkpoint.Partitions, &nodestate.OwnedImage{Range: p.Range, Image: p.Export()}), nil
		}
		for _, id := range checkpoint.ListFiles() {
			ids[id] = true
		}
		checkpoints = append(checkpoints, splitRemainders(checkpoint, maxRemainderBytes)...)
	}
	if err := pin.limitToFiles(ctx, maps.Keys(ids)); err != nil {
		return nil, nil, err
	}
	files, err = c.describeFiles(ctx, slices.Collect(maps.Keys(ids)))
	return checkpoints, files, err
}

func (c *Client) describeFiles(ctx context.Context, ids []lsm.FileID) ([]*File, error) {
	listed := map[lsm.FileID]objstore.Object{}
	if len(ids) > copyConcurrency {
		err := objstore.VisitObjects(ctx, c.ClusterStore, layout.File, func(node, sequence uint64, object objstore.Object) {
			listed[lsm.FileID{Node: node, Sequence: sequence}] = object
		})
		if err != nil {
			return nil, err
		}
	}
	files := make([]*File, len(ids))
	return files, runInParallel(ctx, len(ids), func(ctx context.Context, index int) (err error) {
		file := &File{Node: ids[index].Node, Sequence: ids[index].Sequence}
		object, isListed := listed[ids[index]]
		if !isListed { // A branch does not list the files of its parent.
			if object, err = c.ClusterStore.Head(ctx, file.getOriginalName()); err != nil {
				return fmt.Errorf("find %s of the cluster: %w", file.getOriginalName(), err)
			}
		}
		file.SizeBytes, file.Tag = uint64(object.Size), xxhash.Sum64String(strings.Trim(object.ETag, `"`))
		files[index] = file
		return nil
	})
}

// copyToBackup returns ErrCorruptFile after it has copied and marked such a file.
func (c *Client) copyToBackup(ctx context.Context, file *File, minBytes int64, isMarked bool) error {
	data, _, err := c.ClusterStore.Get(ctx, file.getOriginalName())
	if err != nil {
		return fmt.Errorf("read %s of the cluster: %w", file.getOriginalName(), err)
	}
	corruption, markerName := lsm.VerifyFile(data, file.getID()), file.getName()+corruptSuffix
	if corruption == nil && int64(len(data)) < minBytes {
		corruption = fmt.Errorf("%w: it has %d bytes, expected at least %d", lsm.ErrCorrupt, len(data), minBytes)
	}
	if corruption != nil {
		_, err = c.Store.Put(ctx, markerName, []byte(corruption.Error()), objstore.Condition{})
	}
	if err == nil {
		_, err = c.Store.Put(ctx, file.getName(), layout.Wrap(file.getName(), data), objstore.Condition{})
	}
	switch {
	case err != nil:
		return fmt.Errorf("write %s: %w", file.getName(), err)
	case corruption != nil:
		return fmt.Errorf("%w, %s (%w)", ErrCorruptFile, file.getOriginalName(), corruption)
	case isMarked:
		return c.Store.Delete(ctx, []string{markerName})
	}
	return nil
}

// deleteUnused deletes the candidates that no snapshot of manifest needs. They were stored before its last instant, and a file that
// a cluster has ceased to use never returns, so no later snapshot needs them.
func (c *Client) deleteUnused(ctx context.Context, manifest *Manifest, candidates map[string]uint64) error {
	if len(candidates) == 0 {
		return nil
	}
	for _, snapshot := range manifest.Snapshots {
		list := &FileList{}
		if err := c.readMessage(ctx, snapshot.getFileListName(), list); err != nil {
			return err
		}
		for _, file := range list.Files {
			delete(candidates, file.getName())
		}
		for index := range int(snapshot.CheckpointCount) {
			delete(candidates, snapshot.getCheckpointName(index))
		}
		delete(candidates, snapshot.getFileListName())
	}
	names := slices.DeleteFunc(slices.Collect(maps.Keys(candidates)), func(name string) bool { return !ownNamePattern.MatchString(name) })
	ctx, cancel := context.WithTimeout(ctx, history.CreationTimeout)
	defer cancel()
	return c.Store.Delete(ctx, names)
}

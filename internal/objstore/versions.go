package objstore

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"
)

const (
	versionIDHeader = "X-Amz-Version-Id"
	// putsPerVersionCleanup is the number of versioned PUTs with DiscardsReplaced between two listings of versions.
	putsPerVersionCleanup = 32
	versionCleanupTimeout = time.Minute

	versionRemedy = "suspend versioning, or grant s3:ListBucketVersions and s3:DeleteObjectVersion and remove the Object Lock retention"
)

// ErrUndeletableVersions reports a bucket in which every slot of a log would leave a version.
var ErrUndeletableVersions = errors.New("the bucket keeps replaced versions, which slows commits")

type versionCleanup struct {
	putCount  atomic.Uint64
	isRunning atomic.Bool
}

// isUniqueVersion is false for the ID that every PUT gets while versioning is off or suspended.
func isUniqueVersion(versionID string) bool { return versionID != "" && versionID != "null" }

// countVersionedPut implements Condition.DiscardsReplaced, after a PUT of name has returned versionID. Only a listing finds
// every version, since a cancelled hedge or a PUT whose response is lost creates one with an unknown ID.
func (s *S3) countVersionedPut(name, versionID string) {
	if !isUniqueVersion(versionID) {
		return
	}
	entry, isLoaded := s.versionCleanups.LoadOrStore(name, &versionCleanup{})
	cleanup := entry.(*versionCleanup)
	if !isLoaded { // With a random phase, short-lived processes also do their share.
		cleanup.putCount.Add(mathrand.Uint64N(putsPerVersionCleanup))
	}
	if cleanup.putCount.Add(1)%putsPerVersionCleanup != 0 || cleanup.isRunning.Swap(true) {
		return
	}
	go func() {
		defer cleanup.isRunning.Store(false)
		ctx, cancel := context.WithTimeout(context.Background(), versionCleanupTimeout)
		defer cancel()
		if err := s.deleteNoncurrentVersions(ctx, name); errors.Is(err, ErrRejected) && !s.hasWarnedOfVersions.Swap(true) {
			slog.Warn("replaced versions accumulate and may slow commits; "+versionRemedy, "error", err)
		}
	}()
}

// CheckVersionCleanup returns ErrUndeletableVersions if the bucket has versioning and refuses what Condition.DiscardsReplaced needs.
// It retries transient errors until ctx ends.
func (s *S3) CheckVersionCleanup(ctx context.Context) error {
	r, name := NewReliable(s), NewProbeName()
	var isVersioned bool
	for range 2 {
		reply, err := runWithRetries(ctx, r, OpPut, 0, func(ctx context.Context) (response, error) {
			return s.sendToObject(ctx, name, request{method: http.MethodPut, body: []byte{0}, hasContentMD5: s.needsContentMD5.Load()})
		})
		if err != nil {
			return err
		}
		isVersioned = isUniqueVersion(reply.header.Get(versionIDHeader))
	}
	var err error
	if isVersioned {
		_, err = runWithRetries(ctx, r, OpDelete, 0, func(ctx context.Context) (struct{}, error) {
			return struct{}{}, s.deleteNoncurrentVersions(ctx, name)
		})
	}
	if failure, ok := errors.AsType[*ResponseError](err); ok && failure.StatusCode == http.StatusNotImplemented {
		err = nil // The store keeps no versions, although its PUTs have IDs.
	} else if errors.Is(err, ErrRejected) {
		err = fmt.Errorf("%w: %w; %s", ErrUndeletableVersions, err, versionRemedy)
	}
	return errors.Join(err, r.Delete(ctx, []string{name}))
}

// deleteNoncurrentVersions deletes up to one page of the noncurrent versions of name.
func (s *S3) deleteNoncurrentVersions(ctx context.Context, name string) error {
	key := s.prefix + name
	reply, err := s.send(ctx, request{method: http.MethodGet, query: url.Values{"versions": {""}, "prefix": {key}}})
	if err != nil {
		return err
	}
	var page struct {
		XMLName               xml.Name `xml:"ListVersionsResult"`
		Version, DeleteMarker []struct {
			objectIdentifier
			IsLatest string
		}
	}
	if err := xml.Unmarshal(reply.body, &page); err != nil {
		return fmt.Errorf("parse the versions of object %q: %w", name, err)
	}
	var noncurrent []objectIdentifier
	for _, version := range slices.Concat(page.Version, page.DeleteMarker) {
		if version.Key == key && version.IsLatest == "false" && isUniqueVersion(version.VersionID) {
			noncurrent = append(noncurrent, version.objectIdentifier)
		}
	}
	if len(noncurrent) == 0 {
		return nil
	}
	return s.deleteObjects(ctx, noncurrent)
}

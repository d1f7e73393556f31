package objstore

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"
)

const (
	versionIDHeader = "X-Amz-Version-Id"
	// putsPerVersionCleanup is the number of versioned PUTs with DiscardsReplaced between two listings of versions.
	putsPerVersionCleanup = 32
	versionCleanupTimeout = time.Minute
)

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
	entry, _ := s.versionCleanups.LoadOrStore(name, &versionCleanup{})
	cleanup := entry.(*versionCleanup)
	if cleanup.putCount.Add(1)%putsPerVersionCleanup != 0 || cleanup.isRunning.Swap(true) {
		return
	}
	go func() {
		defer cleanup.isRunning.Store(false)
		ctx, cancel := context.WithTimeout(context.Background(), versionCleanupTimeout)
		defer cancel()
		if err := s.deleteNoncurrentVersions(ctx, name); errors.Is(err, ErrRejected) && !s.hasWarnedOfVersions.Swap(true) {
			slog.Warn("replaced versions accumulate and may slow commits; suspend versioning, or grant s3:ListBucketVersions and s3:DeleteObjectVersion", "error", err)
		}
	}()
}

// deleteNoncurrentVersions deletes up to one page of the noncurrent versions of name.
func (s *S3) deleteNoncurrentVersions(ctx context.Context, name string) error {
	key := s.prefix + name
	reply, err := s.send(ctx, request{method: http.MethodGet, query: url.Values{"versions": {""}, "prefix": {key}}})
	if err != nil {
		return err
	}
	var page struct {
		XMLName xml.Name `xml:"ListVersionsResult"`
		Version []struct {
			objectIdentifier
			IsLatest string
		}
	}
	if err := xml.Unmarshal(reply.body, &page); err != nil {
		return fmt.Errorf("parse the versions of object %q: %w", name, err)
	}
	var noncurrent []objectIdentifier
	for _, version := range page.Version {
		if version.Key == key && version.IsLatest == "false" && isUniqueVersion(version.VersionID) {
			noncurrent = append(noncurrent, version.objectIdentifier)
		}
	}
	if len(noncurrent) == 0 {
		return nil
	}
	return s.deleteObjects(ctx, noncurrent)
}

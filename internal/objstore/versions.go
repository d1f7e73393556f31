package objstore

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/url"
)

const versionIDHeader = "X-Amz-Version-Id"

// versionKey identifies a version by its contents, which never repeat in an object that is updated with IfMatch.
type versionKey struct{ name, etag string }

// discardReplacedVersion implements Condition.DiscardsReplaced, after the PUT of version versionID with etag has replaced replacedETag.
func (s *S3) discardReplacedVersion(name, replacedETag, etag, versionID string) {
	if versionID != "" && versionID != "null" { // While versioning is suspended, "null" is always the current version.
		s.versionIDs.Store(versionKey{name, etag}, versionID)
	}
	replacedID, isKnown := s.versionIDs.LoadAndDelete(versionKey{name, replacedETag})
	if !isKnown || replacedID == versionID || s.refusesVersionDeletes.Load() {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), unsizedAttemptTimeout)
		defer cancel()
		_, err := s.sendToObject(ctx, name, request{method: http.MethodDelete, query: url.Values{"versionId": {replacedID.(string)}}})
		if errors.Is(err, ErrRejected) && !s.refusesVersionDeletes.Swap(true) {
			slog.Warn("replaced versions accumulate and may slow commits; suspend versioning, or grant s3:DeleteObjectVersion and restart", "error", err)
		}
	}()
}

package objstore

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"spate/internal/objstore/layout"
)

const (
	maxKeysPerDelete   = 1000
	maxParallelDeletes = 8
	s3Namespace        = "http://s3.amazonaws.com/doc/2006-03-01/"
)

// S3 is a Store in one prefix of an S3 bucket.
type S3 struct {
	bucket, prefix       string
	keys                 layout.Location
	addressing           Addressing
	hasExplicitEndpoints bool
	credentials          *credentialCache
	lastSigningKey       atomic.Pointer[signingKey]
	transport            *transport

	// Error responses correct the fields below; see correctClient.
	location        atomic.Pointer[bucketLocation]
	needsContentMD5 atomic.Bool

	// redirectTargets holds, by host, the endpoints that a 307 has named.
	redirectTargets sync.Map

	lastExpiry atomic.Pointer[expiryNotice]
	// lowSpaceAt is the time of the last response with placement.LowSpaceHeader.
	lowSpaceAt atomic.Pointer[time.Time]
	freeSpace  freeSpaceReports

	// versionCleanups maps an object name to its *versionCleanup.
	versionCleanups     sync.Map
	hasWarnedOfVersions atomic.Bool
}

var _ Store = (*S3)(nil)

// Close releases idle connections.
func (s *S3) Close() {
	s.transport.closeIdleConnections()
}

// sendToObject refuses an empty name, which could otherwise address the bucket.
func (s *S3) sendToObject(ctx context.Context, name string, r request) (response, error) {
	if name == "" {
		return response{}, fmt.Errorf("%w: the object name is empty", ErrRejected)
	}
	if r.method == http.MethodGet || r.method == http.MethodHead {
		r.key = s.keys.GetReadKey(name)
	} else {
		r.key = s.prefix + name
	}
	reply, err := s.send(ctx, r)
	// A directory bucket sends this header with the value NotImplemented.
	if expiration := reply.header.Get("X-Amz-Expiration"); strings.Contains(expiration, "expiry-date") {
		s.lastExpiry.Store(&expiryNotice{r.key, expiration, time.Now()})
	}
	return reply, err
}

// isSingleDriveMinIO asks MinIO's health check, which takes no signature, for the write quorum.
func (s *S3) isSingleDriveMinIO(ctx context.Context) (bool, error) {
	e := s.location.Load().endpoints.endpoints[0]
	reply, err := s.transport.doRoundTrip(ctx, e, []byte("HEAD /minio/health/cluster HTTP/1.1\r\nhost: "+e.host+"\r\n\r\n"), nil)
	quorum := reply.header.Get("X-Minio-Write-Quorum")
	if failure := (&ResponseError{StatusCode: reply.status}); err == nil && quorum == "" && IsTransient(failure) {
		err = failure // A gateway has responded in place of the store.
	}
	return quorum == "1", err
}

// Put implements Store.
func (s *S3) Put(ctx context.Context, name string, data []byte, condition Condition) (string, error) {
	reply, err := s.sendToObject(ctx, name, request{
		method: http.MethodPut, condition: condition, body: data, isLarge: len(data) >= largeTransferBytes,
		hasContentMD5: s.needsContentMD5.Load(),
	})
	if errors.Is(err, ErrNotFound) { // S3 responds to If-Match on an absent object with 404.
		return "", fmt.Errorf("put %q with If-Match: the object is absent: %w", name, ErrPreconditionFailed)
	}
	if err != nil {
		return "", err
	}
	etag, err := getETag(name, reply)
	if err == nil && condition.DiscardsReplaced {
		s.countVersionedPut(name, reply.header.Get(versionIDHeader))
	}
	return etag, err
}

// getETag refuses a response without an ETag, since an empty IfMatch would make a PUT unconditional.
func getETag(name string, reply response) (string, error) {
	etag := reply.header.Get("Etag")
	if etag == "" {
		return "", fmt.Errorf("the response for object %q has no ETag", name)
	}
	return etag, nil
}

// Get implements Store.
func (s *S3) Get(ctx context.Context, name string) ([]byte, string, error) {
	reply, err := s.sendToObject(ctx, name, request{method: http.MethodGet})
	if err != nil {
		return nil, "", err
	}
	etag, err := getETag(name, reply)
	return reply.body, etag, err
}

// GetRange implements Store.
func (s *S3) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if offset < 0 || length < 0 || offset+length < 0 {
		return nil, newRangeError(name, offset, length)
	}
	if length == 0 { // HTTP cannot express an empty range.
		object, err := s.Head(ctx, name)
		if err == nil && offset > object.Size {
			err = newRangeError(name, offset, length)
		}
		return nil, err
	}
	byteRange := "bytes=" + strconv.FormatInt(offset, 10) + "-" + strconv.FormatInt(offset+length-1, 10)
	reply, err := s.sendToObject(ctx, name, request{method: http.MethodGet, byteRange: byteRange, isLarge: length >= largeTransferBytes})
	if err != nil {
		return nil, err
	}
	// S3 shortens a range that passes the end of the object, and HTTP lets a server ignore the range.
	if int64(len(reply.body)) != length || (reply.status != http.StatusPartialContent && offset != 0) {
		return nil, newRangeError(name, offset, length)
	}
	return reply.body, nil
}

func newRangeError(name string, offset, length int64) error {
	return fmt.Errorf("%w: object %q has no range with offset %d and length %d", ErrRejected, name, offset, length)
}

// Head implements Store.
func (s *S3) Head(ctx context.Context, name string) (Object, error) {
	reply, err := s.sendToObject(ctx, name, request{method: http.MethodHead})
	if failure, ok := errors.AsType[*ResponseError](err); ok && errors.Is(failure, ErrRejected) {
		// A response to HEAD has no error code, so an expired token looks like a wrong key. A GET has one.
		if _, getErr := s.GetRange(ctx, name, 0, 1); getErr != nil {
			return Object{}, getErr
		}
		reply, err = s.sendToObject(ctx, name, request{method: http.MethodHead})
	}
	if err != nil {
		return Object{}, err
	}
	etag, err := getETag(name, reply)
	return Object{Name: name, Size: reply.length, ETag: etag}, err
}

type listPage struct {
	objects   []Object
	nextToken string // Empty on the last page.
}

type listBucketResult struct {
	XMLName               xml.Name `xml:"ListBucketResult"`
	IsTruncated           bool
	NextContinuationToken string
	EncodingType          string
	Contents              []struct {
		Key, ETag string
		Size      int64
	}
}

// List implements Store.
func (s *S3) List(ctx context.Context, prefix string) ([]Object, error) {
	return collectPages(func(token string) (listPage, error) { return s.listPage(ctx, prefix, token) })
}

func collectPages(getPage func(token string) (listPage, error)) (objects []Object, err error) {
	for token := ""; ; {
		page, err := getPage(token)
		if err != nil {
			return nil, err
		}
		objects = append(objects, page.objects...)
		if token = page.nextToken; token == "" {
			return objects, nil
		}
	}
}

func (s *S3) listPage(ctx context.Context, prefix, token string) (listPage, error) {
	query := url.Values{"list-type": {"2"}, "encoding-type": {"url"}, "prefix": {s.prefix + prefix}}
	if token != "" {
		query.Set("continuation-token", token)
	}
	reply, err := s.send(ctx, request{method: http.MethodGet, query: query})
	if err != nil {
		return listPage{}, err
	}
	var page listBucketResult
	if err := xml.Unmarshal(reply.body, &page); err != nil {
		return listPage{}, fmt.Errorf("parse the listing of prefix %q: %w", prefix, err)
	}
	var objects []Object
	for _, entry := range page.Contents {
		if page.EncodingType == "url" {
			if entry.Key, err = url.QueryUnescape(entry.Key); err != nil {
				return listPage{}, fmt.Errorf("parse the listing of prefix %q: %w", prefix, err)
			}
		}
		objects = append(objects, Object{Name: strings.TrimPrefix(entry.Key, s.prefix), Size: entry.Size, ETag: entry.ETag})
	}
	if !page.IsTruncated {
		return listPage{objects: objects}, nil
	}
	if page.NextContinuationToken == "" {
		return listPage{}, fmt.Errorf("the listing of prefix %q is truncated and has no continuation token", prefix)
	}
	return listPage{objects, page.NextContinuationToken}, nil
}

// Delete implements Store.
func (s *S3) Delete(ctx context.Context, names []string) error {
	return forEachDeleteBatch(names, func(batch []string) error { return s.deleteBatch(ctx, batch) })
}

func forEachDeleteBatch(names []string, deleteBatch func([]string) error) error {
	if len(names) > 0 && len(names) <= maxKeysPerDelete {
		return deleteBatch(names)
	}
	var group errgroup.Group
	group.SetLimit(maxParallelDeletes)
	for batch := range slices.Chunk(names, maxKeysPerDelete) {
		group.Go(func() error { return deleteBatch(batch) })
	}
	return group.Wait()
}

type objectIdentifier struct {
	Key       string
	VersionID string `xml:"VersionId,omitempty"`
}

func (s *S3) deleteBatch(ctx context.Context, names []string) error {
	objects := make([]objectIdentifier, len(names))
	for index, name := range names {
		objects[index].Key = s.prefix + name
	}
	return s.deleteObjects(ctx, objects)
}

func (s *S3) deleteObjects(ctx context.Context, objects []objectIdentifier) error {
	document := struct {
		XMLName   xml.Name `xml:"Delete"`
		Namespace string   `xml:"xmlns,attr"`
		Quiet     bool
		Object    []objectIdentifier
	}{Namespace: s3Namespace, Quiet: true, Object: objects}
	body, err := xml.Marshal(document)
	if err != nil {
		return err
	}
	reply, err := s.send(ctx, request{method: http.MethodPost, query: url.Values{"delete": {""}}, body: body, hasContentMD5: true})
	if err != nil {
		return err
	}
	// The status is 200 even when keys fail.
	var result struct {
		XMLName xml.Name `xml:"DeleteResult"`
		Error   []struct{ Key, Code, Message string }
	}
	if err := xml.Unmarshal(reply.body, &result); err != nil {
		return fmt.Errorf("parse the result of deleting %d objects: %w", len(objects), err)
	}
	// A transient error takes precedence, so that one refused key does not keep the others from being retried.
	var rejection error
	for _, failure := range result.Error {
		if isTransientCode(failure.Code) {
			return fmt.Errorf("delete %q: %w", failure.Key, &ResponseError{StatusCode: reply.status, Code: failure.Code, Message: failure.Message})
		} else if failure.Code != "NoSuchKey" {
			rejection = fmt.Errorf("delete %q: %w: %s %s", failure.Key, ErrRejected, failure.Code, failure.Message)
		}
	}
	return rejection
}

// CreateBucket creates the bucket unless it exists. It retries transient errors until ctx ends.
func (s *S3) CreateBucket(ctx context.Context) error {
	_, err := runWithRetries(ctx, NewReliable(s), OpPut, 0, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, s.createBucketOnce(ctx)
	})
	return err
}

func (s *S3) createBucketOnce(ctx context.Context) error {
	// A user of an existing bucket usually lacks the permission to create one.
	if _, err := s.send(ctx, request{method: http.MethodHead}); err == nil || IsTransient(err) {
		return err
	}
	var body []byte
	if region := s.location.Load().region; region != defaultRegion { // us-east-1 refuses to be named as a location constraint.
		body = fmt.Appendf(nil, `<CreateBucketConfiguration xmlns=%q><LocationConstraint>%s</LocationConstraint></CreateBucketConfiguration>`,
			s3Namespace, region)
	}
	_, err := s.send(ctx, request{method: http.MethodPut, body: body})
	if failure, ok := errors.AsType[*ResponseError](err); ok {
		switch failure.Code {
		case "BucketAlreadyOwnedByYou":
			return nil
		case "BucketAlreadyExists":
			return fmt.Errorf("%w: bucket %q belongs to another account; choose another name", ErrRejected, s.bucket)
		}
	}
	return err
}

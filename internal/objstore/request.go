package objstore

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"time"
)

const (
	emptyPayloadHash = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
	// largeTransferBytes is the size from which a request is expected to be slow.
	largeTransferBytes = 1 << 20
	// maxResponseBytes is the largest object that one S3 PUT can create.
	maxResponseBytes = 5 << 30
	// maxPreallocatedBytes bounds the memory that a wrong Content-Length can claim.
	maxPreallocatedBytes = 256 << 20
)

// request is one S3 request. An empty key addresses the bucket.
type request struct {
	method  string
	key     string
	query   url.Values
	header  http.Header
	body    []byte
	isLarge bool
}

type response struct {
	status int
	header http.Header
	length int64
	body   []byte
}

// ResponseError is an error response from the store.
type ResponseError struct {
	StatusCode int    `xml:"-"`
	Code       string `xml:"Code"`
	Message    string `xml:"Message"`
	// BucketRegion is set when the store names the bucket's region.
	BucketRegion string `xml:"-"`
}

func (e *ResponseError) Error() string {
	text := strings.TrimSpace(fmt.Sprintf("HTTP %d %s %s", e.StatusCode, e.Code, e.Message))
	if e.BucketRegion != "" && e.StatusCode < http.StatusForbidden {
		text += " (the bucket is in region " + e.BucketRegion + ")"
	}
	return text
}

// Unwrap returns the error of the Store contract that the response means, or nil if it is transient.
func (e *ResponseError) Unwrap() error {
	switch e.Code {
	case "NoSuchKey":
		return ErrNotFound
	case "RequestTimeout", "IncompleteBody", "BadDigest", "XAmzContentSHA256Mismatch",
		// A request signed before a long pause is stale on arrival; its retry is signed afresh.
		"RequestTimeTooSkewed", "ExpiredToken", "TokenRefreshRequired":
		return nil
	}
	switch e.StatusCode {
	case http.StatusPreconditionFailed:
		return ErrPreconditionFailed
	case http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests,
		http.StatusTemporaryRedirect: // S3 redirects until a new bucket's DNS record has propagated.
		return nil
	case http.StatusNotImplemented:
		return ErrRejected
	}
	if e.StatusCode >= http.StatusInternalServerError {
		return nil
	}
	return ErrRejected
}

// send makes one attempt at r and turns an error response into a *ResponseError.
func (s *S3) send(ctx context.Context, r request) (response, error) {
	keyHash := rand.Uint32()
	if r.key != "" {
		keyHash = crc32.ChecksumIEEE([]byte(s.bucket + "/" + r.key))
	}
	ctx, call := s.endpoints.beginCall(ctx, keyHash, r.isLarge)
	reply, err := s.sendTo(ctx, call.endpoint, r)
	switch {
	case err == nil && reply.status >= http.StatusInternalServerError:
		s.endpoints.endCall(call, callUnavailable)
	case err == nil:
		s.endpoints.endCall(call, callAnswered)
	case ctx.Err() != nil:
		err = context.Cause(ctx)
		s.endpoints.endCall(call, callCancelled)
	default:
		s.endpoints.endCall(call, callFailed)
	}
	if err == nil && reply.status >= http.StatusMultipleChoices {
		err = parseResponseError(r, reply)
	}
	if err != nil {
		return response{}, fmt.Errorf("%s s3://%s/%s at %s: %w", r.method, s.bucket, r.key, call.endpoint.host, err)
	}
	return reply, nil
}

func parseResponseError(r request, reply response) *ResponseError {
	failure := &ResponseError{StatusCode: reply.status, BucketRegion: reply.header.Get("X-Amz-Bucket-Region")}
	_ = xml.Unmarshal(reply.body, failure) // The status alone classifies a response without XML.
	if r.method == http.MethodHead && r.key != "" && reply.status == http.StatusNotFound {
		failure.Code = "NoSuchKey" // A response to HEAD has no body.
	}
	return failure
}

func (s *S3) sendTo(ctx context.Context, e *endpoint, r request) (response, error) {
	httpRequest, err := s.buildSignedRequest(ctx, e, r)
	if err != nil {
		return response{}, err
	}
	httpResponse, err := s.transport.RoundTrip(httpRequest)
	if err != nil {
		return response{}, err
	}
	defer httpResponse.Body.Close()
	reply := response{status: httpResponse.StatusCode, header: httpResponse.Header, length: httpResponse.ContentLength}
	switch {
	case r.method == http.MethodHead:
	case reply.length >= 0 && reply.length <= maxPreallocatedBytes:
		reply.body = make([]byte, reply.length)
		_, err = io.ReadFull(httpResponse.Body, reply.body)
	default:
		reply.body, err = io.ReadAll(http.MaxBytesReader(nil, httpResponse.Body, maxResponseBytes))
	}
	return reply, err
}

func (s *S3) buildSignedRequest(ctx context.Context, e *endpoint, r request) (*http.Request, error) {
	credentials, err := s.credentials.Retrieve(ctx)
	if err != nil {
		return nil, fmt.Errorf("retrieve AWS credentials: %w", err)
	}
	path := e.bucketPath
	if r.key != "" || path == "" {
		path += "/" + r.key
	}
	httpRequest := (&http.Request{
		Method: r.method,
		URL:    &url.URL{Scheme: e.scheme, Host: e.host, Path: path, RawPath: escapePath(path), RawQuery: r.query.Encode()},
		Header: r.header,
	}).WithContext(ctx)
	if r.header == nil {
		httpRequest.Header = http.Header{}
	}
	payloadHash := emptyPayloadHash
	if len(r.body) > 0 {
		digest := sha256.Sum256(r.body)
		payloadHash = hex.EncodeToString(digest[:])
		httpRequest.ContentLength = int64(len(r.body))
		httpRequest.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(r.body)), nil }
		httpRequest.Body, _ = httpRequest.GetBody()
	}
	httpRequest.Header["X-Amz-Content-Sha256"] = []string{payloadHash}
	return httpRequest, s.signer.SignHTTP(ctx, credentials, httpRequest, payloadHash, "s3", s.region, time.Now())
}

// probeEndpoint reports whether e answers. A 403 counts, since HEAD on a bucket needs a permission of its own.
func (s *S3) probeEndpoint(ctx context.Context, e *endpoint) bool {
	reply, err := s.sendTo(ctx, e, request{method: http.MethodHead})
	return err == nil && reply.status < http.StatusInternalServerError
}

// escapePath encodes every byte except '/' and the unreserved characters, as Signature Version 4 requires.
func escapePath(path string) string {
	return pathUnescaper.Replace(url.QueryEscape(path))
}

var pathUnescaper = strings.NewReplacer("+", "%20", "%2F", "/")

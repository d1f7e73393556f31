package objstore

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"time"

	"spate/internal/placement"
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
	// hasContentMD5 adds that header, which DeleteObjects always requires.
	hasContentMD5 bool
}

type response struct {
	status int
	header http.Header
	length int64
	body   []byte
}

func (s *S3) hashKey(key string) uint32 { return placement.Hash(s.bucket + "/" + key) }

// send makes one attempt at r and turns an error response into a *ResponseError.
func (s *S3) send(ctx context.Context, r request) (response, error) {
	keyHash := rand.Uint32()
	if r.key != "" {
		keyHash = s.hashKey(r.key)
	}
	location := s.location.Load()
	ctx, call := location.endpoints.beginCall(ctx, keyHash, r.isLarge)
	reply, err := s.sendTo(ctx, location.region, call.endpoint, r)
	switch {
	case err == nil && reply.status >= http.StatusInternalServerError:
		location.endpoints.endCall(call, callUnavailable)
	case err == nil:
		location.endpoints.endCall(call, callAnswered)
	case ctx.Err() != nil:
		err = context.Cause(ctx)
		location.endpoints.endCall(call, callCancelled)
	default:
		location.endpoints.endCall(call, callFailed)
	}
	if err == nil && reply.status >= http.StatusMultipleChoices {
		failure := parseResponseError(r, reply)
		failure.isCorrected = s.correctClient(location, r, reply, failure)
		err = failure
	}
	if err != nil {
		return response{}, fmt.Errorf("%s s3://%s/%s at %s: %w", r.method, s.bucket, r.key, call.endpoint.host, err)
	}
	return reply, nil
}

func (s *S3) sendTo(ctx context.Context, region string, e *endpoint, r request) (response, error) {
	httpRequest, err := s.buildSignedRequest(ctx, region, e, r)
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

func (s *S3) buildSignedRequest(ctx context.Context, region string, e *endpoint, r request) (*http.Request, error) {
	credentials, err := s.credentials.getCredentials(ctx)
	if err != nil {
		return nil, err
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
	if r.hasContentMD5 {
		digest := md5.Sum(r.body)
		httpRequest.Header["Content-Md5"] = []string{base64.StdEncoding.EncodeToString(digest[:])}
	}
	signingTime := time.Now().Add(time.Duration(s.clockOffset.Load()))
	return httpRequest, s.signer.SignHTTP(ctx, credentials, httpRequest, payloadHash, "s3", region, signingTime)
}

// probeEndpoint reports whether e answers. A 403 counts, since HEAD on a bucket needs a permission of its own.
func (s *S3) probeEndpoint(ctx context.Context, e *endpoint) bool {
	reply, err := s.sendTo(ctx, s.location.Load().region, e, request{method: http.MethodHead})
	return err == nil && reply.status < http.StatusInternalServerError
}

// escapePath encodes every byte except '/' and the unreserved characters, as Signature Version 4 requires.
func escapePath(path string) string {
	return pathUnescaper.Replace(url.QueryEscape(path))
}

var pathUnescaper = strings.NewReplacer("+", "%20", "%2F", "/")

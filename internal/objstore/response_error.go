package objstore

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"
)

// statusClientClosedRequest is what MinIO sends to the requests that its own shutdown cancels.
const statusClientClosedRequest = 499

// ResponseError is an error response from the store.
type ResponseError struct {
	StatusCode int    `xml:"-"`
	Code       string `xml:"Code"`
	Message    string `xml:"Message"`
	// BucketRegion is set when the store names the bucket's region.
	BucketRegion string `xml:"Region"`
	// isCorrected is set when the client has removed the cause, so that a retry can succeed.
	isCorrected bool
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
	if e.Code == "NoSuchKey" {
		return ErrNotFound
	} else if e.isCorrected || e.isFull() || isTransientCode(e.Code) {
		return nil
	}
	switch e.StatusCode {
	case http.StatusPreconditionFailed:
		return ErrPreconditionFailed
	case http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests, statusClientClosedRequest,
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

// isFull reports whether the store refuses writes for lack of space or quota.
func (e *ResponseError) isFull() bool {
	return e.StatusCode == http.StatusInsufficientStorage || e.Code == "XMinioAdminBucketQuotaExceeded" || e.Code == "QuotaExceeded"
}

// isTransientCode reports whether an error code is transient under any HTTP status.
func isTransientCode(code string) bool {
	switch code {
	case "InternalError", "ServiceUnavailable", "OperationAborted", "SlowDownRead", "SlowDownWrite",
		"RequestTimeout", "IncompleteBody", "BadDigest", "XAmzContentSHA256Mismatch",
		// A request signed before a long pause is stale on arrival; its retry is signed afresh.
		"RequestTimeTooSkewed", "ExpiredToken", "TokenRefreshRequired":
		return true
	}
	return isThrottlingCode(code)
}

// isThrottlingCode covers the AWS SDK's codes that apply to S3, and that of KMS on a bucket with SSE-KMS.
func isThrottlingCode(code string) bool {
	switch code {
	case "SlowDown", "Throttling", "ThrottlingException", "KMS.ThrottlingException", "RequestLimitExceeded", "RequestThrottled":
		return true
	}
	return false
}

func isThrottled(err error) bool {
	failure, ok := errors.AsType[*ResponseError](err)
	return ok && (isThrottlingCode(failure.Code) || failure.StatusCode == http.StatusTooManyRequests)
}

func parseResponseError(r request, reply response) *ResponseError {
	failure := &ResponseError{StatusCode: reply.status}
	_ = xml.Unmarshal(reply.body, failure) // The status alone classifies a response without XML.
	failure.BucketRegion = cmp.Or(reply.header.Get("X-Amz-Bucket-Region"), failure.BucketRegion)
	if r.method == http.MethodHead && r.key != "" && reply.status == http.StatusNotFound {
		failure.Code = "NoSuchKey" // A response to HEAD has no body.
	}
	return failure
}

// correctClient applies what failure says about the credentials, the clock, the bucket's checksum requirement or
// its region to later requests. It reports whether that removes the cause of a rejection of r.
func (s *S3) correctClient(ctx context.Context, location *bucketLocation, e *endpoint, r request, reply response, failure *ResponseError) bool {
	switch failure.Code {
	case "ExpiredToken", "TokenRefreshRequired":
		s.credentials.scheduleRefresh()
	case "RequestTimeTooSkewed":
		if storeTime, err := http.ParseTime(reply.header.Get("Date")); err == nil {
			e.clockOffset.Store(int64(time.Until(storeTime)))
		}
	case "InvalidRequest", "MissingContentMD5":
		// A bucket with Object Lock retention requires a checksum header. Other buckets are spared a second hash.
		if r.method == http.MethodPut && r.key != "" && !r.hasContentMD5 && strings.Contains(strings.ToLower(failure.Message), "content-md5") {
			s.needsContentMD5.Store(true)
			return true
		}
	default:
		// Stores differ in their code for a key that has expired or been replaced.
		if failure.StatusCode == http.StatusForbidden || failure.Code == "InvalidToken" || failure.Code == "InvalidTokenId" {
			return s.credentials.replaceRefused(ctx, r.signingKey)
		}
	}
	return s.followRegion(location, failure)
}

package s3api

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"spate/internal/s3server/replica"
)

// maxReadAttempts bounds the lookups of an object that is replaced between the lookup and the read.
const maxReadAttempts = 4

func executeObjectRequest(r *request) (response, error) {
	if r.URL.RawQuery != "" {
		for name := range r.URL.Query() {
			if name != "x-id" { // The AWS SDKs name the operation this way.
				return response{}, newNotImplemented("the query parameter " + strconv.Quote(name))
			}
		}
	}
	if r.Method == http.MethodPut {
		return putObject(r)
	}
	if r.Header["If-Match"] != nil || r.Header["If-None-Match"] != nil {
		return response{}, newNotImplemented("conditions on " + r.Method)
	}
	switch r.Method {
	case http.MethodGet, http.MethodHead:
		for attempt := 1; ; attempt++ {
			reply, err := getObject(r)
			if !errors.Is(err, replica.ErrBodyUnavailable) || attempt == maxReadAttempts {
				return reply, err
			}
		}
	case http.MethodDelete:
		r.delay.Wait()
		return response{status: http.StatusNoContent}, r.node.Delete(r.Context(), []string{r.getName(r.key)})
	default:
		return response{}, newNotImplemented(r.Method + " on an object")
	}
}

func formatETag(etag replica.ETag) string { return `"` + hex.EncodeToString(etag[:]) + `"` }

func parseCondition(header http.Header) (condition replica.Condition, err error) {
	if values := header["If-None-Match"]; values != nil {
		if values[0] != "*" {
			return condition, newNotImplemented("If-None-Match with a value other than *")
		}
		condition.IfAbsent = true
	}
	if values := header["If-Match"]; values != nil {
		condition.IfPresent = true
		if values[0] == "*" {
			return condition, nil
		}
		etag, err := hex.DecodeString(strings.Trim(values[0], `"`))
		if err == nil && len(etag) == len(replica.ETag{}) {
			condition.IfETag = replica.ETag(etag)
		}
		if condition.IfETag == (replica.ETag{}) {
			condition.IfETag[0] = 1 // No body is known to have this digest, so it matches nothing.
		}
	}
	return condition, nil
}

func putObject(r *request) (response, error) {
	if r.Header["X-Amz-Copy-Source"] != nil {
		return response{}, newNotImplemented("CopyObject")
	}
	condition, err := parseCondition(r.Header)
	if err != nil {
		return response{}, err
	}
	release := func() {}
	if r.releaseBody != nil {
		release, r.releaseBody = r.releaseBody, nil
	}
	etag := replica.ETag(r.bodyDigest[:len(replica.ETag{})])
	if err := r.node.Put(r.Context(), &r.delay, r.getName(r.key), r.body, etag, condition, release); err != nil {
		return response{}, err
	}
	r.w.Header()["Etag"] = []string{formatETag(etag)}
	return response{status: http.StatusOK}, nil
}

func getObject(r *request) (response, error) {
	object, err := r.node.Lookup(r.Context(), &r.delay, r.getName(r.key))
	if err != nil {
		return response{}, err
	}
	reply := response{status: http.StatusOK}
	start, end, isRange := parseRange(r.Header.Get("Range"), object.Size)
	if isRange && start >= end {
		return response{}, &apiError{http.StatusRequestedRangeNotSatisfiable, "InvalidRange",
			fmt.Sprintf("The range is outside the object's %d bytes.", object.Size)}
	}
	if r.Method == http.MethodGet {
		readChunk := func(offset int64) ([]byte, error) {
			return r.node.ReadBody(r.Context(), object, offset, min(end-offset, replica.MaxReadSize))
		}
		if reply.body, err = readChunk(start); err != nil {
			return response{}, err
		}
		restStart := start + int64(len(reply.body))
		reply.restSize, reply.readRest = end-restStart, func(offset int64) ([]byte, error) { return readChunk(restStart + offset) }
	}
	header := r.w.Header()
	if isRange {
		reply.status = http.StatusPartialContent
		header["Content-Range"] = []string{fmt.Sprintf("bytes %d-%d/%d", start, end-1, object.Size)}
	}
	header["Etag"] = []string{formatETag(object.ETag)}
	header["Content-Length"] = []string{strconv.FormatInt(end-start, 10)}
	header["Content-Type"] = []string{"application/octet-stream"}
	header["Last-Modified"] = []string{time.Unix(object.ModifiedUnix, 0).UTC().Format(http.TimeFormat)}
	return reply, nil
}

// parseRange returns the bytes [start, end) that a Range header selects. As on S3, a header that is
// malformed or has several ranges selects the whole object.
func parseRange(header string, size int64) (start, end int64, isRange bool) {
	specification, hasUnit := strings.CutPrefix(header, "bytes=")
	firstText, lastText, hasDash := strings.Cut(specification, "-")
	if !hasUnit || !hasDash {
		return 0, size, false
	}
	first, firstErr := strconv.ParseUint(firstText, 10, 63)
	last, lastErr := strconv.ParseUint(lastText, 10, 63)
	switch {
	case firstText == "" && lastErr == nil:
		return max(size-int64(last), 0), size, true
	case firstErr == nil && lastText == "":
		return int64(first), size, true
	case firstErr == nil && lastErr == nil && first <= last:
		return int64(first), min(int64(last), size-1) + 1, true
	default:
		return 0, size, false
	}
}

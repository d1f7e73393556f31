// Package s3api serves a replica.Node over the S3 HTTP protocol, with injected latency and faults.
// It supports path addressing only. An object's name in the node is "bucket/key".
package s3api

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/semaphore"

	"spate/internal/base/latency"
	"spate/internal/base/placement"
	"spate/internal/base/priority"
	"spate/internal/s3server/replica"
)

const (
	maxKeyLength    = 1024
	maxBucketLength = 63
	// maxDocumentSize bounds the body of any request other than a PUT of an object.
	maxDocumentSize = 2 << 20
	// largeBodyBudget bounds the memory for the large bodies of Control and Log, and again for those of the other classes.
	largeBodyBudget = 2 * replica.MaxObjectSize
	// bodyReadTimeout bounds the wait for the next bytes of a large body.
	bodyReadTimeout = 10 * time.Second
	// maxPercentBeforeEffect bounds the part of a request's injected latency that precedes its effect.
	maxPercentBeforeEffect = 95
)

// maxConcurrentRequests holds, by class, the number of requests of all classes above which it is refused.
var maxConcurrentRequests = [priority.ClassCount]int64{8192, 7168, 5120, 3072}

// Counters holds the totals by class.
type Counters [priority.ClassCount]struct {
	// Bytes counts the bodies of requests and responses. Refusals counts the requests that overload refused with SlowDown.
	Requests, Bytes, Refusals atomic.Int64
	Latency                   latency.Histogram
}

// Faults gives the share of requests that suffer each injected fault.
type Faults struct {
	// TailProbability adds up to TailLatency to a request.
	TailProbability float64
	TailLatency     time.Duration
	// SlowDownProbability responds with 503 without effect.
	SlowDownProbability float64
	// ConflictProbability responds to a conditional PUT with 409 without effect.
	ConflictProbability float64
	// LostReplyProbability closes the connection after the request has taken effect.
	LostReplyProbability float64
}

// Options configures a Handler.
type Options struct {
	AccessKeyID, SecretAccessKey string
	MinLatency, MaxLatency       time.Duration
	Faults                       Faults
	// GetNode returns the running node, or nil while it restarts.
	GetNode  func() *replica.Node
	Counters *Counters
}

// Handler is the S3 API.
type Handler struct {
	options                     Options
	verifier                    verifier
	requestCount                atomic.Int64
	largeBodies, largeLogBodies *semaphore.Weighted
}

// NewHandler returns a Handler.
func NewHandler(options Options) *Handler {
	return &Handler{
		options:     options,
		verifier:    verifier{accessKeyID: options.AccessKeyID, secretAccessKey: options.SecretAccessKey},
		largeBodies: semaphore.NewWeighted(largeBodyBudget), largeLogBodies: semaphore.NewWeighted(largeBodyBudget),
	}
}

// request is an authenticated request whose body has been read and verified.
type request struct {
	*http.Request
	ctx         context.Context
	class       priority.Class
	w           http.ResponseWriter
	node        *replica.Node
	bucket, key string
	// delay is the injected latency that precedes the effect.
	delay      replica.Delay
	body       []byte
	bodyDigest [sha256.Size]byte
	// releaseBody returns the body's share of largeBodyBudget. Whoever calls it sets it to nil.
	releaseBody func()
}

// Context returns the context of the HTTP request, with its class.
func (r *request) Context() context.Context { return r.ctx }

func (r *request) getName(key string) string { return r.bucket + "/" + key }

// response is a result that has not been sent. Its headers are already in the ResponseWriter.
type response struct {
	status int
	body   []byte
	// restSize bytes follow body. readRest returns some of them, from offset.
	restSize int64
	readRest func(offset int64) ([]byte, error)
}

func (h *Handler) ServeHTTP(w http.ResponseWriter, httpRequest *http.Request) {
	defer h.requestCount.Add(-1)
	ctx := replica.NewRequestContext(httpRequest)
	class := priority.GetClass(ctx, priority.Read)
	r, counters := &request{Request: httpRequest, ctx: ctx, class: class, w: w}, &h.options.Counters[class]
	counters.Requests.Add(1)
	defer counters.Latency.RecordSince(time.Now())
	var err error = errSlowDown
	if h.requestCount.Add(1) <= maxConcurrentRequests[class] && !h.isLinkOverloaded(r) {
		err = h.readRequest(r)
	} else {
		counters.Refusals.Add(1)
	}
	defer func() {
		if r.releaseBody != nil {
			r.releaseBody()
		}
	}()

	start := time.Now()
	latency := h.drawLatency()
	r.delay.Deadline = start.Add(latency * maxPercentBeforeEffect / 100)
	var reply response
	if err == nil {
		reply, err = h.executeRequest(r)
	}
	if err != nil {
		reply = newErrorResponse(w, err)
	}
	if node := h.options.GetNode(); node != nil {
		if node.IsSpaceLow() {
			w.Header().Set(placement.LowSpaceHeader, "1")
		}
		if freeBytes := node.GetFreeBytes(); freeBytes < placement.MaxReportedFreeBytes {
			w.Header().Set(placement.FreeSpaceHeader, strconv.FormatInt(freeBytes, 10))
		}
	}
	r.delay.Wait()
	time.Sleep(latency - r.delay.EndTime.Sub(start))

	if drawFault(h.options.Faults.LostReplyProbability) {
		panic(http.ErrAbortHandler)
	}
	counters.Bytes.Add(int64(len(r.body)+len(reply.body)) + reply.restSize)
	if r.sendResponse(reply) != nil {
		panic(http.ErrAbortHandler) // The client must not take a partial body for the whole.
	}
}

func (h *Handler) isLinkOverloaded(r *request) bool {
	node := h.options.GetNode()
	return r.Method == http.MethodGet && node != nil && node.IsOverloaded(r.class)
}

func (r *request) sendResponse(reply response) error {
	r.w.WriteHeader(reply.status)
	if reply.status >= http.StatusMultipleChoices || len(reply.body) == 0 {
		_, _ = r.w.Write(reply.body) // It fails for HEAD, and for a client that has gone.
		return nil
	}
	transfer := r.node.NewTransfer(r.Context(), int64(len(reply.body))+reply.restSize)
	err := transfer.Send(reply.body, r.writeChunk)
	for offset := int64(0); err == nil && offset < reply.restSize; offset += int64(len(reply.body)) {
		if reply.body, err = reply.readRest(offset); err == nil {
			err = transfer.Send(reply.body, r.writeChunk)
		}
	}
	return err
}

func drawFault(probability float64) bool { return probability > 0 && rand.Float64() < probability }

func (h *Handler) drawLatency() time.Duration {
	latency := h.options.MinLatency + rand.N(h.options.MaxLatency-h.options.MinLatency+1)
	if drawFault(h.options.Faults.TailProbability) {
		latency += rand.N(h.options.Faults.TailLatency + 1)
	}
	return latency
}

func (h *Handler) readRequest(r *request) error {
	if err := h.verifier.verifyRequest(r.Request, time.Now()); err != nil {
		return err
	}
	r.bucket, r.key, _ = strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	if len(r.bucket) > maxBucketLength {
		return &apiError{http.StatusBadRequest, "InvalidBucketName", fmt.Sprintf("A bucket name has at most %d bytes.", maxBucketLength)}
	}
	if err := validateKey(r.key); err != nil {
		return err
	}
	declaredDigest := r.Header.Get("X-Amz-Content-Sha256")
	if strings.HasPrefix(declaredDigest, "STREAMING-") {
		return newNotImplemented("aws-chunked bodies")
	}
	if err := h.readBody(r); err != nil {
		return err
	}
	r.bodyDigest = sha256.Sum256(r.body)
	if declaredDigest != unsignedPayload && declaredDigest != hex.EncodeToString(r.bodyDigest[:]) {
		return &apiError{http.StatusBadRequest, "XAmzContentSHA256Mismatch", "The body does not match X-Amz-Content-Sha256."}
	}
	return nil
}

func validateKey(key string) error {
	if len(key) > maxKeyLength {
		return &apiError{http.StatusBadRequest, "KeyTooLongError", fmt.Sprintf("A key has at most %d bytes.", maxKeyLength)}
	}
	if !utf8.ValidString(key) {
		return newInvalidArgument("A key must be valid UTF-8.")
	}
	return nil
}

func (h *Handler) readBody(r *request) error {
	size, maxSize := r.ContentLength, int64(maxDocumentSize)
	if r.Method == http.MethodPut && r.key != "" {
		maxSize = replica.MaxObjectSize
	}
	var body io.Reader = r.Body
	switch {
	case size < 0:
		return &apiError{http.StatusLengthRequired, "MissingContentLength", "The request needs a Content-Length."}
	case size > maxSize:
		return &apiError{http.StatusBadRequest, "EntityTooLarge", fmt.Sprintf("The body exceeds %d bytes.", maxSize)}
	case size > replica.MaxInlineSize:
		budget := h.largeBodies
		if r.class <= priority.Log {
			budget = h.largeLogBodies
		}
		if budget.Acquire(r.Context(), size) != nil {
			return errSlowDown
		}
		r.releaseBody = func() { budget.Release(size) }
		// A client that stalls must not hold the budget forever.
		controller := http.NewResponseController(r.w)
		body = deadlineReader{r.Body, controller}
		defer controller.SetReadDeadline(time.Time{}) //nolint:errcheck // It fails only on a closed connection.
	}
	r.body = replica.NewBodyBuffer(size)
	var err error
	if node := h.options.GetNode(); node != nil && size > replica.MaxInlineSize {
		err = node.ReceiveLargeBody(r.Context(), time.Now(), body, r.body)
	} else {
		_, err = io.ReadFull(body, r.body)
	}
	if err != nil {
		return &apiError{http.StatusBadRequest, "IncompleteBody", "The body is shorter than its Content-Length."}
	}
	return nil
}

// deadlineReader gives each read bodyReadTimeout.
type deadlineReader struct {
	body       io.Reader
	controller *http.ResponseController
}

func (r deadlineReader) Read(buffer []byte) (int, error) {
	_ = r.controller.SetReadDeadline(time.Now().Add(bodyReadTimeout)) // It fails only on a closed connection.
	return r.body.Read(buffer)
}

func (h *Handler) executeRequest(r *request) (response, error) {
	if r.node = h.options.GetNode(); r.node == nil {
		return response{}, errNotServing
	}
	isConditionalPut := r.Method == http.MethodPut && (r.Header["If-None-Match"] != nil || r.Header["If-Match"] != nil)
	switch {
	case drawFault(h.options.Faults.SlowDownProbability):
		return response{}, errSlowDown
	case isConditionalPut && drawFault(h.options.Faults.ConflictProbability):
		return response{}, errConflict
	case r.bucket == "" && r.Method == http.MethodGet && r.URL.Query().Has("status"):
		r.w.Header().Set("Content-Type", "application/json")
		body, err := json.Marshal(r.node.GetStatus())
		return response{status: http.StatusOK, body: body}, err
	case r.bucket == "":
		return response{}, newNotImplemented("requests without a bucket in the path")
	case r.key == "":
		r.delay.Wait()
		return executeBucketRequest(r)
	default:
		return executeObjectRequest(r)
	}
}

package objstore

import (
	"crypto/hmac"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"hash"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"spate/internal/base/priority"
)

const (
	signatureAlgorithm = "AWS4-HMAC-SHA256"
	emptyPayloadHash   = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
)

// signingInputs are the inputs of Signature Version 4 that the requests of one second share.
type signingInputs struct {
	accessKeyID, secretAccessKey, sessionToken, region string
	unixSeconds                                        int64
}

// signingKey is what follows from signingInputs.
type signingKey struct {
	signingInputs
	timestamp, scope, key string
}

func (s *S3) getSigningKey(credentials aws.Credentials, region string, now time.Time) *signingKey {
	inputs := signingInputs{credentials.AccessKeyID, credentials.SecretAccessKey, credentials.SessionToken, region, now.Unix()}
	if last := s.lastSigningKey.Load(); last != nil && last.signingInputs == inputs {
		return last
	}
	next := &signingKey{signingInputs: inputs, timestamp: now.UTC().Format("20060102T150405Z"), key: "AWS4" + inputs.secretAccessKey}
	next.scope = next.timestamp[:8] + "/" + region + "/s3/aws4_request"
	for part := range strings.SplitSeq(next.scope, "/") {
		mac := hmac.New(sha256.New, []byte(next.key))
		mac.Write([]byte(part))
		next.key = string(mac.Sum(nil))
	}
	s.lastSigningKey.Store(next)
	return next
}

// requestEncoder writes the head of an HTTP/1.1 request and its canonical form in one pass, without allocating. The
// AWS SDK's signer, which the tests compare it with, took a sixth of a GET's CPU time; see journal/decisions/get-cost.md.
type requestEncoder struct {
	head, canonical, signedHeaders []byte
	err                            error
	mac                            hash.Hash
	macKey                         string
}

var encoderPool = sync.Pool{New: func() any { return &requestEncoder{} }}

func appendStrings(buffer []byte, parts ...string) []byte {
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	return buffer
}

// encodeRequest sets w.head.
func (w *requestEncoder) encodeRequest(r *request, e *endpoint, key *signingKey) error {
	w.signedHeaders, w.err = w.signedHeaders[:0], nil
	w.encodeRequestLine(r, e)
	// Signed headers are in alphabetical order.
	payloadHash := emptyPayloadHash
	if len(r.body) > 0 {
		digest := sha256.Sum256(r.body)
		payloadHash = hex.EncodeToString(digest[:])
		w.addSignedHeader("content-length", strconv.Itoa(len(r.body)))
	} else if r.method == http.MethodPut {
		w.head = append(w.head, "content-length: 0\r\n"...)
	}
	if r.hasContentMD5 {
		digest := md5.Sum(r.body)
		w.addSignedHeader("content-md5", base64.StdEncoding.EncodeToString(digest[:]))
	}
	w.addSignedHeader("host", e.host)
	w.addSignedHeader("if-match", r.condition.IfMatch)
	if r.condition.IfAbsent {
		w.addSignedHeader("if-none-match", "*")
	}
	w.addSignedHeader("range", r.byteRange)
	w.addSignedHeader("x-amz-content-sha256", payloadHash)
	w.addSignedHeader("x-amz-date", key.timestamp)
	w.addSignedHeader("x-amz-security-token", key.sessionToken)
	w.addAuthorization(payloadHash, key)
	return w.err
}

func (w *requestEncoder) encodeRequestLine(r *request, e *endpoint) {
	w.head = appendStrings(w.head[:0], r.method, " ", e.bucketPath)
	if r.key != "" || e.bucketPath == "" {
		w.head = appendEscapedPath(append(w.head, '/'), r.key)
	}
	w.canonical = append(appendStrings(w.canonical[:0], r.method, "\n"), w.head[len(r.method)+1:]...)
	query := strings.ReplaceAll(r.query.Encode(), "+", "%20")
	w.canonical = appendStrings(w.canonical, "\n", query, "\n")
	if query != "" {
		w.head = appendStrings(w.head, "?", query)
	}
	w.head = appendStrings(w.head, " HTTP/1.1\r\nuser-agent: spate\r\n", priority.Header, ": ", r.class.String(), "\r\n") // A proxy may remove it, so it is unsigned.
	if r.reserve != priority.NoReserve {
		w.head = appendStrings(w.head, priority.ReserveHeader, ": ", r.reserve.String(), "\r\n")
	}
}

// addSignedHeader omits a header without a value.
func (w *requestEncoder) addSignedHeader(name, value string) {
	if value == "" {
		return
	}
	w.checkHeaderValue(name, value)
	w.head = appendStrings(w.head, name, ": ", value, "\r\n")
	w.canonical = appendStrings(w.canonical, name, ":", value, "\n")
	w.signedHeaders = appendStrings(w.signedHeaders, ";", name)
}

func (w *requestEncoder) checkHeaderValue(name, value string) {
	if strings.IndexByte(value, '\r') >= 0 || strings.IndexByte(value, '\n') >= 0 {
		w.err = fmt.Errorf("%w: the value of the header %s contains a line break", ErrRejected, name)
	}
}

// addAuthorization ends the head.
func (w *requestEncoder) addAuthorization(payloadHash string, key *signingKey) {
	signedHeaders := w.signedHeaders[1:]
	w.canonical = appendStrings(append(append(w.canonical, '\n'), signedHeaders...), "\n", payloadHash)
	digest := sha256.Sum256(w.canonical)
	stringToSign := hex.AppendEncode(appendStrings(w.canonical[:0], signatureAlgorithm, "\n", key.timestamp, "\n", key.scope, "\n"), digest[:])
	if w.macKey != key.key {
		w.mac, w.macKey = hmac.New(sha256.New, []byte(key.key)), key.key
	}
	w.mac.Reset()
	w.mac.Write(stringToSign)
	signature := w.mac.Sum(stringToSign[:0])

	w.checkHeaderValue("authorization", key.accessKeyID)
	w.checkHeaderValue("authorization", key.scope)
	w.head = appendStrings(w.head, "authorization: ", signatureAlgorithm, " Credential=", key.accessKeyID, "/", key.scope, ", SignedHeaders=")
	w.head = append(append(w.head, signedHeaders...), ", Signature="...)
	w.head = append(hex.AppendEncode(w.head, signature), "\r\n\r\n"...)
}

// appendEscapedPath encodes every byte except '/' and the unreserved characters, as Signature Version 4 requires.
func appendEscapedPath(buffer []byte, path string) []byte {
	for segment := range strings.SplitSeq(path, "/") {
		buffer = appendStrings(buffer, strings.ReplaceAll(url.QueryEscape(segment), "+", "%20"), "/")
	}
	return buffer[:len(buffer)-1]
}

package s3api

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const (
	signatureAlgorithm = "AWS4-HMAC-SHA256"
	unsignedPayload    = "UNSIGNED-PAYLOAD"
	maxClockSkew       = 15 * time.Minute
)

// verifier checks AWS Signature Version 4 in the Authorization header. It accepts any region.
type verifier struct {
	accessKeyID, secretAccessKey string
	lastKey                      atomic.Pointer[signingKey]
}

type signingKey struct {
	scope string
	key   []byte
}

func computeHMAC(key []byte, message string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(message))
	return mac.Sum(nil)
}

// getSigningKey derives the key for a scope of the form date/region/service/aws4_request.
func (v *verifier) getSigningKey(scope string) []byte {
	if last := v.lastKey.Load(); last != nil && last.scope == scope {
		return last.key
	}
	key := []byte("AWS4" + v.secretAccessKey)
	for part := range strings.SplitSeq(scope, "/") {
		key = computeHMAC(key, part)
	}
	v.lastKey.Store(&signingKey{scope, key})
	return key
}

// verifyRequest checks everything except that the body matches X-Amz-Content-Sha256.
func (v *verifier) verifyRequest(r *http.Request, now time.Time) *apiError {
	parameters, isV4 := strings.CutPrefix(r.Header.Get("Authorization"), signatureAlgorithm+" ")
	if !isV4 {
		return &apiError{http.StatusForbidden, "AccessDenied", "The request needs an " + signatureAlgorithm + " Authorization header."}
	}
	var credential, signedHeaders, signature string
	for parameter := range strings.SplitSeq(parameters, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(parameter), "="); name {
		case "Credential":
			credential = value
		case "SignedHeaders":
			signedHeaders = value
		case "Signature":
			signature = value
		}
	}
	accessKeyID, scope, _ := strings.Cut(credential, "/")
	if accessKeyID != v.accessKeyID {
		return &apiError{http.StatusForbidden, "InvalidAccessKeyId", "The access key ID is unknown."}
	}
	timestamp := r.Header.Get("X-Amz-Date")
	signedAt, err := time.Parse("20060102T150405Z", timestamp)
	if err != nil || !strings.HasPrefix(scope, timestamp[:8]+"/") || !strings.HasSuffix(scope, "/s3/aws4_request") ||
		strings.Count(scope, "/") != 3 || !isValidHeaderList(signedHeaders) {
		return &apiError{http.StatusBadRequest, "AuthorizationHeaderMalformed", "X-Amz-Date, the credential scope or SignedHeaders is invalid."}
	}
	digest := sha256.Sum256(buildCanonicalRequest(r, signedHeaders))
	expected := computeHMAC(v.getSigningKey(scope), signatureAlgorithm+"\n"+timestamp+"\n"+scope+"\n"+hex.EncodeToString(digest[:]))
	if received, err := hex.DecodeString(signature); err != nil || !hmac.Equal(received, expected) {
		return &apiError{http.StatusForbidden, "SignatureDoesNotMatch", "The signature is wrong. Check the secret access key."}
	}
	if now.Sub(signedAt).Abs() > maxClockSkew {
		return &apiError{http.StatusForbidden, "RequestTimeTooSkewed", "X-Amz-Date differs from the server's clock by more than 15 minutes."}
	}
	return nil
}

// isValidHeaderList reports whether signedHeaders includes host and has lowercase names in strictly ascending order.
// A repeated name would multiply the size of the canonical request before the signature is checked.
func isValidHeaderList(signedHeaders string) bool {
	previous, hasHost := "", false
	for name := range strings.SplitSeq(signedHeaders, ";") {
		if name <= previous || name != strings.ToLower(name) {
			return false
		}
		previous, hasHost = name, hasHost || name == "host"
	}
	return hasHost
}

func buildCanonicalRequest(r *http.Request, signedHeaders string) []byte {
	canonical := make([]byte, 0, 512)
	appendLine := func(parts ...string) {
		for _, part := range parts {
			canonical = append(canonical, part...)
		}
		canonical = append(canonical, '\n')
	}
	appendLine(r.Method)
	appendLine(r.URL.EscapedPath())
	appendLine(getCanonicalQuery(r.URL))
	for name := range strings.SplitSeq(signedHeaders, ";") {
		switch name {
		case "host":
			appendLine("host:", r.Host)
		case "content-length":
			appendLine("content-length:", strconv.FormatInt(r.ContentLength, 10))
		default:
			value := strings.Join(r.Header.Values(name), ",")
			if strings.Contains(value, "  ") {
				value = strings.Join(strings.Fields(value), " ")
			}
			appendLine(name, ":", value)
		}
	}
	appendLine()
	appendLine(signedHeaders)
	return append(canonical, r.Header.Get("X-Amz-Content-Sha256")...)
}

func getCanonicalQuery(address *url.URL) string {
	if address.RawQuery == "" {
		return ""
	}
	query := address.Query()
	for _, values := range query {
		slices.Sort(values)
	}
	return strings.ReplaceAll(query.Encode(), "+", "%20")
}

package s3api

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRepeatedSignedHeaderIsRefusedBeforeHashing(t *testing.T) {
	for signedHeaders, expectedCode := range map[string]string{
		"host;x-amz-date":            "SignatureDoesNotMatch",
		"host;x-amz-date;x-amz-date": "AuthorizationHeaderMalformed",
		"X-Amz-Date;host;x-amz-date": "AuthorizationHeaderMalformed",
		"x-amz-date":                 "AuthorizationHeaderMalformed",
	} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/bucket/key", nil)
		request.Header.Set("X-Amz-Date", "20260101T000000Z")
		request.Header.Set("Authorization", signatureAlgorithm+" Credential=key/20260101/any/s3/aws4_request, Signature=00, SignedHeaders="+signedHeaders)
		require.Equal(t, expectedCode, (&verifier{accessKeyID: "key"}).verifyRequest(request, time.Now()).code, signedHeaders)
	}
}

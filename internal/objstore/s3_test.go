package objstore

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// These tests imitate responses that Amazon S3 documents and the built-in store never sends.

func openTestClient(t *testing.T, handlers ...http.HandlerFunc) *S3 {
	config := Config{URL: "s3://bucket/prefix", AccessKeyID: "key", SecretAccessKey: "secret"}
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		config.Endpoints = append(config.Endpoints, server.URL)
	}
	client, err := Open(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

// buildTestRequest builds a GET without sending it.
func buildTestRequest(t *testing.T, client *S3, key string) *http.Request {
	location := client.location.Load()
	e, encoder := location.endpoints.endpoints[0], &requestEncoder{}
	require.NoError(t, client.signRequest(t.Context(), encoder, location.region, e, &request{method: http.MethodGet, key: key}))
	built, err := parseRequest(t.Context(), e, encoder.head, nil)
	require.NoError(t, err)
	return built
}

func writeError(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}

func writeETag(w http.ResponseWriter, _ *http.Request) { w.Header().Set("ETag", `"etag"`) }

func TestErrorResponsesAreClassified(t *testing.T) {
	for _, c := range []struct {
		status   int
		code     string
		expected error // nil for a transient error.
	}{
		{412, "PreconditionFailed", ErrPreconditionFailed},
		{404, "NoSuchKey", ErrPreconditionFailed},
		{404, "NoSuchBucket", ErrRejected},
		{403, "AccessDenied", ErrRejected},
		{301, "PermanentRedirect", ErrRejected},
		{501, "NotImplemented", ErrRejected},
		{409, "ConditionalRequestConflict", nil},
		{503, "SlowDown", nil},
		{400, "KMS.ThrottlingException", nil},
		{400, "ThrottlingException", nil},
		{500, "InternalError", nil},
		{400, "RequestTimeout", nil},
		{400, "ExpiredToken", nil},
		{403, "RequestTimeTooSkewed", nil},
		{307, "TemporaryRedirect", nil},
	} {
		client := openTestClient(t, func(w http.ResponseWriter, _ *http.Request) { writeError(w, c.status, c.code) })
		_, err := client.Put(t.Context(), "name", []byte("data"), Condition{IfMatch: `"etag"`})
		if c.expected == nil {
			require.True(t, IsTransient(err), "%s: %v", c.code, err)
		} else {
			require.ErrorIs(t, err, c.expected, c.code)
		}
	}
}

func TestHeadTakesTheErrorCodeFromGet(t *testing.T) {
	client := openTestClient(t, func(w http.ResponseWriter, _ *http.Request) { writeError(w, 400, "ExpiredToken") })
	_, err := client.Head(t.Context(), "name")
	require.True(t, IsTransient(err), "%v", err)
}

func TestMisleadingSuccessesAreErrors(t *testing.T) {
	client := openTestClient(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodPost:
			fmt.Fprint(w, "<DeleteResult><Error><Key>prefix/a</Key><Code>InternalError</Code></Error></DeleteResult>")
		case r.URL.Query().Has("list-type"):
			fmt.Fprint(w, "<Error><Code>InternalError</Code></Error>")
		case r.URL.Path == "/bucket/prefix/short":
			writeETag(w, r)
			w.Header().Set("Content-Length", "10")
			fmt.Fprint(w, "12345")
		default:
			fmt.Fprint(w, "12345")
		}
	})
	require.True(t, IsTransient(client.Delete(t.Context(), []string{"a"})))
	_, err := client.List(t.Context(), "")
	require.True(t, IsTransient(err))
	_, _, err = client.Get(t.Context(), "short")
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	_, err = client.GetRange(t.Context(), "range-ignored", 1, 5)
	require.Error(t, err)
	_, err = client.Put(t.Context(), "no-etag", nil, Condition{})
	require.Error(t, err)
}

func TestListingSurvivesEmptyPagesAndRetriesOnePage(t *testing.T) {
	var requestCount atomic.Int32
	client := openTestClient(t, func(w http.ResponseWriter, r *http.Request) {
		if requestCount.Add(1) == 3 {
			writeError(w, 503, "SlowDown")
			return
		}
		fmt.Fprintf(w, "<ListBucketResult><EncodingType>url</EncodingType>%s</ListBucketResult>", map[string]string{
			"":      "<Contents><Key>prefix/z+z%2B</Key></Contents><IsTruncated>true</IsTruncated><NextContinuationToken>a+b/=</NextContinuationToken>",
			"a+b/=": "<IsTruncated>true</IsTruncated><NextContinuationToken>c</NextContinuationToken>",
			"c":     "<Contents><Key>prefix/a</Key><Size>3</Size></Contents>",
		}[r.URL.Query().Get("continuation-token")])
	})
	objects, err := NewReliable(client).List(t.Context(), "")
	require.NoError(t, err)
	require.Equal(t, []Object{{Name: "z z+"}, {Name: "a", Size: 3}}, objects)
	require.EqualValues(t, 4, requestCount.Load())
}

// Without Reliable there is no attempt timeout, so only the failover ends a call to the unresponsive endpoint.
func TestUnresponsiveEndpointIsAvoidedUntilItResponds(t *testing.T) {
	resumed := make(chan struct{})
	var resumedPutCount atomic.Int32
	client := openTestClient(t, writeETag, func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-resumed:
			if r.Method == http.MethodPut {
				resumedPutCount.Add(1)
			}
			writeETag(w, r)
		case <-r.Context().Done():
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var failureCount int
	for i := range 50 {
		callCtx, cancelCall := context.WithCancel(ctx)
		_, err := client.Put(withAttemptOptions(callCtx, attemptOptions{startFailover: cancelCall}), fmt.Sprint(i), nil, Condition{})
		cancelCall()
		if err != nil {
			require.ErrorIs(t, err, context.Canceled)
			failureCount++
		}
	}
	require.Positive(t, failureCount)
	require.Less(t, failureCount, 10)

	close(resumed)
	for i := 0; resumedPutCount.Load() == 0; i++ {
		_, _ = client.Put(ctx, fmt.Sprint(i), nil, Condition{})
		require.NoError(t, ctx.Err())
	}
}

// It builds requests and sends none.
func TestAddressing(t *testing.T) {
	for _, c := range []struct {
		config   Config
		expected string
	}{
		{Config{URL: "s3://bucket", Region: "eu-west-1"}, "https://bucket.s3.eu-west-1.amazonaws.com/a%20b%2Bc"},
		{Config{URL: "s3://bucket", Region: "cn-north-1"}, "https://bucket.s3.cn-north-1.amazonaws.com.cn/a%20b%2Bc"},
		{Config{URL: "s3://bucket", Region: "eusc-de-east-1"}, "https://bucket.s3.eusc-de-east-1.amazonaws.eu/a%20b%2Bc"},
		{Config{URL: "s3://bucket", Endpoints: []string{"https://s3-fips.us-east-2.amazonaws.com"}}, "https://bucket.s3-fips.us-east-2.amazonaws.com/a%20b%2Bc"},
		{Config{URL: "s3://bucket", Endpoints: []string{"http://minio.us-east-1.elb.amazonaws.com"}}, "http://minio.us-east-1.elb.amazonaws.com/bucket/a%20b%2Bc"},
		{Config{URL: "s3://Legacy_Bucket"}, "https://s3.us-east-1.amazonaws.com/Legacy_Bucket/a%20b%2Bc"},
		{Config{URL: "s3://my.bucket"}, "https://s3.us-east-1.amazonaws.com/my.bucket/a%20b%2Bc"},
		{Config{URL: "s3://bucket", Addressing: AddressingPath}, "https://s3.us-east-1.amazonaws.com/bucket/a%20b%2Bc"},
		{Config{URL: "s3://bucket", Endpoints: []string{"http://store.test:9000"}}, "http://store.test:9000/bucket/a%20b%2Bc"},
		{Config{URL: "s3://bucket", Endpoints: []string{"https://store.test"}, Addressing: AddressingVirtualHost}, "https://bucket.store.test/a%20b%2Bc"},
	} {
		c.config.AccessKeyID, c.config.SecretAccessKey = "key", "secret"
		client, err := Open(t.Context(), c.config)
		require.NoError(t, err)
		require.Equal(t, c.expected, buildTestRequest(t, client, "a b+c").URL.String())
	}
	for _, config := range []Config{{URL: "bucket"}, {URL: "s3:///prefix"}, {URL: "s3://bucket", Endpoints: []string{"host:9000"}}} {
		config.AccessKeyID, config.SecretAccessKey = "key", "secret"
		_, err := Open(t.Context(), config)
		require.Error(t, err)
	}
}

// The chain stops at the static keys in the environment, and the metadata service is disabled besides.
func TestCredentialChainReadsTheEnvironment(t *testing.T) {
	configFile := filepath.Join(t.TempDir(), "config")
	require.NoError(t, os.WriteFile(configFile, []byte("[default]\nregion = eu-north-1\n"), 0o600))
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "environment-key", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_SESSION_TOKEN": "token",
		"AWS_CONFIG_FILE": configFile, "AWS_SHARED_CREDENTIALS_FILE": configFile, "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_PROFILE": "", "AWS_REGION": "", "AWS_DEFAULT_REGION": "",
	} {
		t.Setenv(name, value)
	}
	client, err := Open(t.Context(), Config{URL: "s3://bucket", Endpoints: []string{"http://store.test"}})
	require.NoError(t, err)
	built := buildTestRequest(t, client, "name")
	require.Regexp(t, `Credential=environment-key/\d+/eu-north-1/s3/`, built.Header.Get("Authorization"))
	require.Equal(t, "token", built.Header.Get("X-Amz-Security-Token"))
}

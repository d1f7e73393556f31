package objstore

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"spate/internal/base/priority"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"
)

// putReliably fails the test unless a PUT succeeds after retries.
func putReliably(t *testing.T, client *S3) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := NewReliable(client).Put(ctx, "name", []byte("data"), Condition{IfAbsent: true})
	require.NoError(t, err)
}

func TestClientSignsForTheRegionThatTheStoreNames(t *testing.T) {
	handler := func(w http.ResponseWriter, r *http.Request) {
		if !strings.Contains(r.Header.Get("Authorization"), "/eu-west-1/s3/") {
			w.WriteHeader(http.StatusBadRequest)
			fmt.Fprint(w, "<Error><Code>AuthorizationHeaderMalformed</Code><Region>eu-west-1</Region></Error>")
			return
		}
		writeETag(w, r)
		fmt.Fprint(w, "x")
	}
	putReliably(t, openTestClient(t, handler))
	_, err := NewReliable(openTestClient(t, handler)).Head(t.Context(), "name")
	require.NoError(t, err)
}

func TestRedirectFromAnExplicitEndpointNamesTheRegion(t *testing.T) {
	client := openTestClient(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("X-Amz-Bucket-Region", "eu-west-1")
		writeError(w, http.StatusMovedPermanently, "PermanentRedirect")
	})
	_, _, err := client.Get(t.Context(), "name")
	require.ErrorIs(t, err, ErrRejected)
	require.ErrorContains(t, err, "eu-west-1")
}

// It builds requests and sends none.
func TestRedirectMovesTheDefaultEndpoint(t *testing.T) {
	client, err := Open(t.Context(), Config{URL: "s3://bucket", AccessKeyID: "key", SecretAccessKey: "secret"})
	require.NoError(t, err)
	first := client.location.Load()
	for _, failure := range []ResponseError{
		{StatusCode: 301}, {StatusCode: 301, BucketRegion: "other.test/"}, {StatusCode: 400, BucketRegion: "us-east-1"}, {StatusCode: 403, BucketRegion: "eu-west-1"},
	} {
		require.False(t, client.followRegion(first, &failure), "%+v", failure)
	}
	for range 2 { // The second request was in flight when the first was redirected.
		require.True(t, client.followRegion(first, &ResponseError{StatusCode: 301, BucketRegion: "eu-west-1"}))
	}
	built := buildTestRequest(t, client, "name")
	require.Equal(t, "https://bucket.s3.eu-west-1.amazonaws.com/name", built.URL.String())
	require.Contains(t, built.Header.Get("Authorization"), "/eu-west-1/s3/")
}

func TestClientSignsWithTheClockOfTheStore(t *testing.T) {
	putReliably(t, openTestClient(t, func(w http.ResponseWriter, r *http.Request) {
		storeTime := time.Now().Add(-time.Hour).UTC()
		w.Header().Set("Date", storeTime.Format(http.TimeFormat))
		if signingTime, _ := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date")); storeTime.Sub(signingTime).Abs() > 15*time.Minute {
			writeError(w, http.StatusForbidden, "RequestTimeTooSkewed")
			return
		}
		writeETag(w, r)
	}))
}

func TestClientSendsTheChecksumThatObjectLockAndDeleteObjectsRequire(t *testing.T) {
	client := openTestClient(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if digest := md5.Sum(body); r.Header.Get("Content-MD5") != base64.StdEncoding.EncodeToString(digest[:]) {
			w.WriteHeader(http.StatusBadRequest)
			fmt.Fprint(w, "<Error><Code>InvalidRequest</Code><Message>Content-MD5 OR x-amz-checksum- HTTP header is required</Message></Error>")
			return
		}
		writeETag(w, r)
		fmt.Fprint(w, "<DeleteResult/>")
	})
	require.NoError(t, client.Delete(t.Context(), []string{"name"}))
	putReliably(t, client)
}

func TestErrorsOfDeletedKeysAreClassified(t *testing.T) {
	deleteKeys := func(codes ...string) error {
		return openTestClient(t, func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, "<DeleteResult><Error><Code>%s</Code></Error></DeleteResult>", strings.Join(codes, "</Code></Error><Error><Code>"))
		}).Delete(t.Context(), codes)
	}
	require.NoError(t, deleteKeys("NoSuchKey"))
	require.ErrorIs(t, deleteKeys("AllAccessDisabled", "NoSuchKey"), ErrRejected)
	require.True(t, IsTransient(deleteKeys("AccessDenied", "InternalError")))
	require.True(t, isThrottled(deleteKeys("SlowDown")))
	require.True(t, IsTransient(deleteKeys("SlowDownWrite")), "MinIO lacks its write quorum")
}

func TestThrottlingLengthensTheBackoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		class := priority.Read
		countAttempts := func(failure *ResponseError) (attemptCount int) {
			ctx, cancel := context.WithTimeout(priority.WithClass(t.Context(), class), 250*time.Millisecond)
			defer cancel()
			_, err := runWithRetries(ctx, NewReliable(nil), OpPut, 0, func(context.Context) (struct{}, error) {
				attemptCount++
				return struct{}{}, failure
			})
			require.Error(t, err)
			return attemptCount
		}
		require.Equal(t, 5, countAttempts(&ResponseError{StatusCode: 503, Code: "SlowDown"}))
		require.GreaterOrEqual(t, countAttempts(&ResponseError{StatusCode: 503, Code: "ServiceUnavailable"}), 7)
		class = priority.Control
		require.Contains(t, []int{6, 7}, countAttempts(&ResponseError{StatusCode: 503, Code: "SlowDown"}))
	})
}

func TestSlowOrFailedRefreshKeepsThePreviousCredentials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var callCount atomic.Int32
		cache := &credentialCache{retrieve: func(context.Context) (aws.Credentials, error) {
			time.Sleep(5 * time.Second)
			number := callCount.Add(1)
			if number%2 == 1 {
				return aws.Credentials{}, errors.New("the token service is unavailable")
			}
			return aws.Credentials{AccessKeyID: fmt.Sprint(number), SecretAccessKey: "secret", CanExpire: true, Expires: time.Now().Add(time.Hour)}, nil
		}}
		_, err := cache.getCredentials(t.Context())
		require.ErrorContains(t, err, "the token service is unavailable")
		time.Sleep(minRefreshInterval)
		credentials, err := cache.getCredentials(t.Context())
		require.NoError(t, err)
		for credentials.AccessKeyID == "2" {
			time.Sleep(time.Second)
			start := time.Now()
			credentials, err = cache.getCredentials(t.Context())
			require.NoError(t, err)
			require.Zero(t, time.Since(start))
			require.Greater(t, time.Until(credentials.Expires), 29*time.Minute)
		}
		require.Equal(t, "4", credentials.AccessKeyID)
	})
}

// The chain stops at the static keys in the file, and the metadata service is disabled besides.
func TestChainUsesTheCABundleAndRereadsExpiredCredentials(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("X-Amz-Security-Token") != "second" {
			writeError(w, http.StatusBadRequest, "ExpiredToken")
			return
		}
		writeETag(w, r)
	}))
	defer server.Close()
	credentialsFile, bundleFile := filepath.Join(t.TempDir(), "credentials"), filepath.Join(t.TempDir(), "ca.pem")
	writeCredentials := func(token string) {
		text := "[default]\naws_access_key_id = key\naws_secret_access_key = secret\naws_session_token = " + token + "\n"
		require.NoError(t, os.WriteFile(credentialsFile, []byte(text), 0o600))
	}
	writeCredentials("first")
	require.NoError(t, os.WriteFile(bundleFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	for name, value := range map[string]string{
		"AWS_CONFIG_FILE": credentialsFile, "AWS_SHARED_CREDENTIALS_FILE": credentialsFile, "AWS_CA_BUNDLE": bundleFile, "AWS_EC2_METADATA_DISABLED": "true",
	} {
		t.Setenv(name, value)
	}
	client, err := Open(t.Context(), Config{URL: "s3://bucket", Endpoints: []string{server.URL}})
	require.NoError(t, err)
	defer client.Close()
	_, _, err = client.Get(t.Context(), "name")
	require.ErrorContains(t, err, "ExpiredToken")
	writeCredentials("second")
	putReliably(t, client)
}

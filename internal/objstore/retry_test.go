package objstore

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"

	"spate/internal/base/ctxtime"
)

func TestRetriesAvoidAnEndpointThatFailsOneKey(t *testing.T) {
	healthy := httptest.NewServer(http.HandlerFunc(writeETag))
	defer healthy.Close()
	failing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodHead {
			writeError(w, http.StatusServiceUnavailable, "ServiceUnavailable")
		}
	}))
	defer failing.Close()
	for _, endpoints := range [][]string{{healthy.URL, failing.URL}, {failing.URL, healthy.URL}} {
		client, err := Open(t.Context(), Config{URL: "s3://bucket", Endpoints: endpoints, AccessKeyID: "key", SecretAccessKey: "secret"})
		require.NoError(t, err)
		putReliably(t, client)
		client.Close()
	}
}

func TestRequestEndsSoonAfterAnOutageThatLosesAttempts(t *testing.T) {
	for _, test := range []struct{ outage, latency, expectedDelay time.Duration }{
		{35 * time.Second, 0, baseAttemptTimeout}, {20 * time.Minute, 0, baseAttemptTimeout + maxBackoff}, {0, 10 * time.Second, 30 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			repairTime := time.Now().Add(test.outage)
			result, err := runWithRetries(t.Context(), NewReliable(nil), OpPut, 0, func(ctx context.Context) (string, error) {
				if time.Now().Before(repairTime) || !ctxtime.Sleep(ctx, test.latency) {
					<-ctx.Done()
					return "", ctx.Err()
				}
				return "etag", nil
			})
			require.NoError(t, err)
			require.Equal(t, "etag", result)
			require.LessOrEqual(t, time.Since(repairTime), test.expectedDelay, "in virtual time")
		})
	}
}

func TestRefusedKeyIsReplacedIfTheChainHasAnother(t *testing.T) {
	client := openTestClient(t, func(w http.ResponseWriter, r *http.Request) {
		if !strings.Contains(r.Header.Get("Authorization"), "Credential=current/") {
			writeError(w, http.StatusForbidden, "InvalidAccessKeyId")
			return
		}
		writeETag(w, r)
		fmt.Fprint(w, "x")
	})
	getWithStoredKey := func(accessKeyID string) error {
		client.credentials = &credentialCache{
			credentials: aws.Credentials{AccessKeyID: "expired", SecretAccessKey: "secret"}, refreshedAt: time.Now().Add(-time.Hour),
			retrieve: func(context.Context) (aws.Credentials, error) {
				return aws.Credentials{AccessKeyID: accessKeyID, SecretAccessKey: "secret"}, nil
			},
		}
		_, _, err := NewReliable(client).Get(t.Context(), "name")
		return err
	}
	require.ErrorIs(t, getWithStoredKey("expired"), ErrRejected)
	require.NoError(t, getWithStoredKey("current"))
}

// limitedStore throttles every Delete of more than three names.
type limitedStore struct {
	Store
	mu           sync.Mutex
	deletedNames []string
}

func (s *limitedStore) Delete(_ context.Context, names []string) error {
	if len(names) > 3 {
		return &ResponseError{StatusCode: http.StatusServiceUnavailable, Code: "SlowDown"}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.deletedNames = append(s.deletedNames, names...)
	return nil
}

func TestThrottledDeleteSendsFewerNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		store, names := &limitedStore{}, strings.Split("abcdefghijklmnopqrstuvwxyz", "")
		require.NoError(t, NewReliable(store).Delete(ctx, names))
		require.ElementsMatch(t, names, store.deletedNames)
	})
}

func TestOneFailingRequestAmongOthersIsNoOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewReliable(nil)
		go func() {
			_, _ = r.runPut(t.Context(), "name", nil, func(context.Context) (string, error) { return "", context.DeadlineExceeded })
		}()
		time.Sleep(time.Minute)
		_, err := r.runPut(t.Context(), "name", nil, func(context.Context) (string, error) { return "etag", nil })
		require.NoError(t, err)
		require.NoError(t, r.CheckHealth())
		time.Sleep(unavailableAge)
		require.ErrorIs(t, r.CheckHealth(), ErrUnavailable)
	})
}

func TestThrottledUploadsOfOnePrefixAreNoOutage(t *testing.T) {
	for names, expected := range map[string]error{
		"0a/file/first 0a/file/second": nil, "0a/file/first 0b/file/second": ErrUnavailable, "0a/file/first 0a/log/1": ErrUnavailable,
		"0a/checkpoint/1/2 0a/file/1/2 0a/ring/1/2": nil, "_history/1": nil, "_replication/1": nil,
		"0a/ring/1/2 _spare/0a/ring/1/2": ErrUnavailable, "_spare/0a/body/1/2": ErrUnavailable, "cluster/root": ErrUnavailable, "probe/health": ErrUnavailable,
	} {
		synctest.Test(t, func(t *testing.T) {
			r := NewReliable(nil)
			for name := range strings.FieldsSeq(names) {
				go func() {
					_, _ = r.runPut(t.Context(), name, nil, func(context.Context) (string, error) {
						return "", &ResponseError{StatusCode: http.StatusServiceUnavailable, Code: "SlowDown"}
					})
				}()
			}
			time.Sleep(2 * unavailableAge)
			require.ErrorIs(t, r.CheckHealth(), expected, names)
		})
	}
}

func TestTemporaryRedirectIsFollowedOnlyWithinAmazonS3(t *testing.T) {
	const location = "https://bucket.s3-eu-west-1.amazonaws.com/name"
	newRedirect := func(location string) response {
		return response{status: http.StatusTemporaryRedirect, header: http.Header{"Location": {location}}}
	}
	client := openTestClient(t, http.RedirectHandler(location, http.StatusTemporaryRedirect).ServeHTTP)
	require.Nil(t, client.findRedirectTarget(newRedirect(location)), "the endpoint is explicit")
	client.hasExplicitEndpoints = false
	require.Nil(t, client.findRedirectTarget(newRedirect("https://bucket.s3.other.test/name")))
	target := client.findRedirectTarget(newRedirect(location))
	require.Equal(t, location, target.scheme+"://"+target.host+target.bucketPath+"/name")

	// A local server takes the place of that host, so no request leaves the machine.
	server := httptest.NewServer(http.HandlerFunc(writeETag))
	defer server.Close()
	target.scheme, target.host = "http", server.Listener.Addr().String()
	require.Same(t, target, client.findRedirectTarget(newRedirect(location)))
	putReliably(t, client)
}

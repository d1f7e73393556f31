package objstore

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"

	"spate/internal/base/priority"
)

func TestSignatureEqualsThatOfTheAWSSDK(t *testing.T) {
	client, encoder := &S3{}, &requestEncoder{}
	rapid.Check(t, func(t *rapid.T) {
		drawText := func(label string, values ...string) string { return rapid.SampledFrom(values).Draw(t, label) }
		r := &request{
			method: drawText("method", "GET", "HEAD", "PUT", "POST"), key: rapid.String().Draw(t, "key"), query: url.Values{},
			byteRange: drawText("range", "", "bytes=0-9"), body: rapid.SliceOf(rapid.Byte()).Draw(t, "body"),
			condition:     Condition{IfAbsent: rapid.Bool().Draw(t, "if absent"), IfMatch: drawText("etag", "", `"abc"`)},
			hasContentMD5: rapid.Bool().Draw(t, "md5"),
		}
		for _, name := range []string{"prefix", "list-type", "delete"}[:rapid.IntRange(0, 3).Draw(t, "parameter count")] {
			r.query.Set(name, rapid.String().Draw(t, name))
		}
		address := drawText("endpoint", "https://s3.eu-west-1.amazonaws.com", "https://store.test:443", "http://[::1]:9000")
		endpoints, err := parseEndpoints([]string{address}, AddressingAuto, "bucket", "")
		require.NoError(t, err)
		credentials := aws.Credentials{AccessKeyID: "key", SecretAccessKey: drawText("secret", "a/b", "c"), SessionToken: drawText("token", "", "t+/=")}
		region, now := drawText("region", "us-east-1", "eu-west-1"), time.Unix(rapid.Int64Range(0, 3).Draw(t, "time")*50_000, 0)
		require.NoError(t, encoder.encodeRequest(r, endpoints[0], client.getSigningKey(credentials, region, now)))

		sent, err := parseRequest(t.Context(), endpoints[0], encoder.head, r.body)
		require.NoError(t, err)
		require.True(t, strings.HasSuffix(sent.URL.Path, r.key))
		sent.Header.Del(priority.Header)
		actual := sent.Header.Get("Authorization")
		signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
		require.NoError(t, signer.SignHTTP(t.Context(), credentials, sent, sent.Header.Get("X-Amz-Content-Sha256"), "s3", region, now))
		require.Equal(t, sent.Header.Get("Authorization"), actual)
	})
}

func TestLineBreakInHeaderIsRefused(t *testing.T) {
	_, err := openTestClient(t, writeETag).Put(t.Context(), "name", nil, Condition{IfMatch: "a\r\nrange: b"})
	require.ErrorIs(t, err, ErrRejected)
}

// openTLSClient also returns the server and the count of its connections.
func openTLSClient(t *testing.T, handler http.HandlerFunc) (*S3, *httptest.Server, *atomic.Int32) {
	server, connectionCount := httptest.NewUnstartedServer(handler), &atomic.Int32{}
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	server.StartTLS()
	t.Cleanup(server.Close)
	config := Config{URL: "s3://bucket", Endpoints: []string{server.URL}, AccessKeyID: "key", SecretAccessKey: "secret", RootCAs: x509.NewCertPool()}
	config.RootCAs.AddCert(server.Certificate())
	client, err := Open(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client, server, connectionCount
}

func echoPath(w http.ResponseWriter, r *http.Request) {
	writeETag(w, r)
	fmt.Fprint(w, r.URL.Path)
}

func requireEcho(t *testing.T, client *S3, name string) {
	data, _, err := client.Get(t.Context(), name)
	require.NoError(t, err)
	require.Equal(t, "/bucket/"+name, string(data))
}

func TestCancelledRequestKeepsItsConnection(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	released := make(chan struct{})
	client, _, connectionCount := openTLSClient(t, func(w http.ResponseWriter, r *http.Request) {
		cancel()
		<-released
		echoPath(w, r)
	})
	_, _, err := client.Get(ctx, "cancelled")
	require.ErrorIs(t, err, context.Canceled)
	close(released)
	pool := &client.transport.connections
	require.Eventually(t, func() bool {
		pool.mu.Lock()
		defer pool.mu.Unlock()
		return pool.expiryTimer != nil
	}, time.Minute, time.Millisecond)
	requireEcho(t, client, "next")
	require.EqualValues(t, 1, connectionCount.Load())
}

func TestOnlyReadsAreRepeatedAfterTheServerClosedAnIdleConnection(t *testing.T) {
	client, server, connectionCount := openTLSClient(t, echoPath)
	requireEcho(t, client, "first")
	server.CloseClientConnections()
	requireEcho(t, client, "second")
	server.CloseClientConnections()
	_, err := client.Put(t.Context(), "name", []byte("data"), Condition{IfAbsent: true})
	require.ErrorIs(t, err, errStaleConnection)
	require.True(t, IsTransient(err))
	require.EqualValues(t, 2, connectionCount.Load())
}

func TestResponseFramings(t *testing.T) {
	client, _, connectionCount := openTLSClient(t, func(w http.ResponseWriter, r *http.Request) {
		writeETag(w, r)
		switch r.URL.Path {
		case "/bucket/chunked":
			w.(http.Flusher).Flush()
		case "/bucket/informational":
			w.WriteHeader(http.StatusProcessing)
		case "/bucket/long-header":
			w.Header().Set("X-Amz-Id-2", strings.Repeat("x", 10*tlsBufferBytes))
		case "/bucket/endless-header":
			w.Header().Set("X-Amz-Id-2", strings.Repeat("x", 2*maxResponseHeadBytes))
		case "/bucket/closing":
			w.Header().Set("Connection", "close")
		}
		echoPath(w, r)
	})
	for _, name := range []string{"chunked", "informational", "long-header", "closing", "plain"} {
		requireEcho(t, client, name)
	}
	require.EqualValues(t, 2, connectionCount.Load())
	_, _, err := client.Get(t.Context(), "endless-header")
	require.Error(t, err)
}

func TestRefusalBeforeTheBodyIsRead(t *testing.T) {
	client, _, _ := openTLSClient(t, func(w http.ResponseWriter, _ *http.Request) { writeError(w, http.StatusForbidden, "AccessDenied") })
	_, err := client.Put(t.Context(), "name", make([]byte, 32<<20), Condition{})
	require.ErrorContains(t, err, "AccessDenied")
}

func TestUntrustedCertificateIsRefused(t *testing.T) {
	client, _, _ := openTLSClient(t, echoPath)
	client.transport.connections.tlsConfig.RootCAs = x509.NewCertPool()
	_, _, err := client.Get(t.Context(), "name")
	require.ErrorContains(t, err, "certificate")
}

func TestRequestsGoThroughTheProxy(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		w.Header().Set("ETag", fmt.Sprintf("%s %s %s", r.RequestURI, r.Header.Get("If-None-Match"), body))
	}))
	defer proxy.Close()
	client, err := Open(t.Context(), Config{URL: "s3://bucket", Endpoints: []string{"http://store.test"}, AccessKeyID: "key", SecretAccessKey: "secret"})
	require.NoError(t, err)
	client.transport = newTransport(nil, &url.URL{Scheme: "http", Host: proxy.Listener.Addr().String()})
	defer client.Close()
	etag, err := client.Put(t.Context(), "a+b", []byte("data"), Condition{IfAbsent: true})
	require.NoError(t, err)
	require.Equal(t, "http://store.test/bucket/a%2Bb * data", etag)
}

func TestBurstSharesConnectionsWhileHandshakesAreSlow(t *testing.T) {
	client, _, _ := openTLSClient(t, echoPath)
	requireEcho(t, client, "first")
	var handshakeCount atomic.Int32
	client.transport.connections.tlsConfig.VerifyConnection = func(tls.ConnectionState) error {
		handshakeCount.Add(1)
		<-t.Context().Done()
		return nil
	}
	const requestCount = 200
	var requests errgroup.Group
	for range requestCount {
		requests.Go(func() error {
			_, _, err := client.Get(t.Context(), "name")
			return err
		})
	}
	require.NoError(t, requests.Wait())
	require.Less(t, handshakeCount.Load(), int32(requestCount))
}

func TestRequestsUsePreconnectedConnections(t *testing.T) {
	client, _, connectionCount := openTLSClient(t, echoPath)
	NewReliable(client).Preconnect(3)
	require.Eventually(t, func() bool { return connectionCount.Load() == 3 }, time.Minute, time.Millisecond)
	requireEcho(t, client, "name")
	require.EqualValues(t, 3, connectionCount.Load())
}

func TestClosedConnectionDoesNotMoveAnObjectToItsSpareName(t *testing.T) {
	paths := make(chan string, 3)
	client, server, _ := openTLSClient(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			paths <- r.URL.Path
		}
		echoPath(w, r)
	})
	requireEcho(t, client, "first")
	server.CloseClientConnections()
	_, err := NewReliable(client).CreateWithSpare(t.Context(), "name", []byte("data"))
	require.NoError(t, err)
	require.Equal(t, "/bucket/name", <-paths)
}

func TestWaitersGetConnectionsByClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, order := &endpoint{}, make(chan int)
		pool := &connectionPool{byEndpoint: map[*endpoint]*endpointPool{e: {dialCount: maxDialCount}}}
		for index, class := range []priority.Class{priority.Read, priority.Log, priority.Background, priority.Log} {
			go func() {
				_, _ = pool.takeConnection(t.Context(), e, class)
				order <- index
			}()
			synctest.Wait()
		}
		for _, expected := range []int{1, 3, 0, 2} {
			pool.returnConnection(e, &connection{})
			require.Equal(t, expected, <-order)
		}
	})
}

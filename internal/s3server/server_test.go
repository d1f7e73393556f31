package s3server_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
	"spate/internal/s3server"
	"spate/internal/s3server/replica"
	"spate/internal/s3server/s3servertest"
)

func hasStatusCode(err error, expected int) bool {
	failure, ok := errors.AsType[*objstore.ResponseError](err)
	return ok && failure.StatusCode == expected
}

func TestWrongCredentialsAreRefused(t *testing.T) {
	t.Parallel()
	cluster := s3servertest.NewCluster(t, 3, nil)
	for _, change := range []func(*objstore.Config){
		func(config *objstore.Config) { config.AccessKeyID = "other" },
		func(config *objstore.Config) { config.SecretAccessKey = "other" },
	} {
		config := cluster.GetClientConfig()
		change(&config)
		client, err := objstore.Open(t.Context(), config)
		require.NoError(t, err)
		_, err = objstore.NewReliable(client).Put(newTimeoutContext(t), "name", []byte("data"), objstore.Condition{})
		require.ErrorIs(t, err, objstore.ErrRejected)
		require.True(t, hasStatusCode(err, http.StatusForbidden))
	}

	response, err := http.Post("http://"+cluster.Configs[0].PeerAddresses[1]+"/shards/1/execute", "", nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusForbidden, response.StatusCode, "a peer request without the token")
}

func TestMalformedRequestsGetErrors(t *testing.T) {
	t.Parallel()
	cluster := s3servertest.NewCluster(t, 3, nil)
	countSuspicions := func() (count int64) {
		for index := range cluster.Configs {
			count += cluster.GetStatus(index).Suspicions
		}
		return count
	}
	objects := putObjects(t, cluster, "object/", 2)
	credentials := aws.Credentials{AccessKeyID: s3servertest.AccessKeyID, SecretAccessKey: s3servertest.SecretAccessKey}
	for _, c := range []struct {
		method, target, body, header, value string
		age                                 time.Duration
		isUnsigned                          bool
		expected                            string
	}{
		{method: "GET", target: "/bucket/test/object/1", isUnsigned: true, expected: "AccessDenied"},
		{method: "GET", target: "/bucket/test/object/1", age: time.Hour, expected: "RequestTimeTooSkewed"},
		{method: "GET", target: "/bucket/test/object/1", header: "Range", value: "bytes=9223372036854775807-", expected: "InvalidRange"},
		{method: "GET", target: "/bucket/" + strings.Repeat("k", 1025), expected: "KeyTooLongError"},
		{method: "PUT", target: "/bucket/k", body: "x", header: "X-Amz-Content-Sha256", value: strings.Repeat("0", 64), expected: "XAmzContentSHA256Mismatch"},
		{method: "PUT", target: "/bucket/k", header: "If-None-Match", value: `"abc"`, expected: "NotImplemented"},
		{method: "PUT", target: "/bucket/k", header: "If-Match", value: `"abc"`, expected: "NoSuchKey"},
		{method: "PUT", target: "/bucket/k?partNumber=1", expected: "NotImplemented"},
		{method: "POST", target: "/bucket?delete=", body: "<Delete><Object>", expected: "MalformedXML"},
		{method: "GET", target: "/bucket?list-type=2&continuation-token=%21", expected: "InvalidArgument"},
		{method: "GET", target: "/bucket?list-type=2&max-keys=-1", expected: "InvalidArgument"},
		{method: "GET", target: "/?status=", expected: `"node_index":0`},
	} {
		request, err := http.NewRequest(c.method, cluster.GetClientConfig(0).Endpoints[0]+c.target, strings.NewReader(c.body))
		require.NoError(t, err)
		request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		if c.header != "" {
			request.Header.Set(c.header, c.value)
		}
		if !c.isUnsigned {
			payloadHash := request.Header.Get("X-Amz-Content-Sha256")
			require.NoError(t, v4.NewSigner().SignHTTP(t.Context(), credentials, request, payloadHash, "s3", "any", time.Now().Add(-c.age)))
		}
		var body []byte
		// A node responds with 503 while it suspects both peers, which a scheduling delay of 100 ms can cause. No other 503 is repeated.
		cluster.WaitUntil(fmt.Sprintf("the status of %s %.40s is not 503", c.method, c.target), func() bool {
			attempt := request.Clone(t.Context())
			attempt.Body, err = request.GetBody()
			require.NoError(t, err)
			response, err := http.DefaultClient.Do(attempt)
			require.NoError(t, err)
			body, err = io.ReadAll(response.Body)
			require.NoError(t, errors.Join(err, response.Body.Close()))
			return response.StatusCode != http.StatusServiceUnavailable || countSuspicions() == 0
		})
		require.Contains(t, string(body), c.expected, "%s %.40s", c.method, c.target)
	}
	requireObjects(t, cluster.OpenClient(0), objects)
}

func newSelfSignedTLS(t *testing.T) *tls.Config {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	certificate, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	pool := x509.NewCertPool()
	pool.AddCert(certificate)
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}}, RootCAs: pool, ClientCAs: pool}
}

func TestTLS(t *testing.T) {
	t.Parallel()
	tlsConfig := newSelfSignedTLS(t)
	cluster := s3servertest.NewCluster(t, 3, func(config *s3server.Config) { config.PeerTLS, config.S3TLS = tlsConfig, tlsConfig })
	config := cluster.GetClientConfig(0)
	config.RootCAs = tlsConfig.RootCAs
	client, err := objstore.Open(t.Context(), config)
	require.NoError(t, err)
	require.NoError(t, objstore.Probe(newTimeoutContext(t), objstore.NewReliable(client)))

	_, err = cluster.OpenClient(0).Head(t.Context(), "name")
	require.ErrorContains(t, err, "certificate", "a client without the root")

	withoutCertificate := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: tlsConfig.RootCAs}}}
	_, err = withoutCertificate.Get("https://" + cluster.Configs[0].PeerAddresses[1])
	require.Error(t, err, "a peer without a certificate")
}

func TestDirectoryOfAnotherNodeIsRefused(t *testing.T) {
	t.Parallel()
	cluster := s3servertest.NewCluster(t, 3, nil)
	cluster.StopNode(0)
	config := cluster.Configs[1]
	config.FileSystem, config.Logger = cluster.Disks[0], slog.New(slog.DiscardHandler)
	config.S3Address, config.PeerListenAddress = "127.0.0.1:0", "127.0.0.1:0"
	require.ErrorIs(t, s3server.Run(newTimeoutContext(t), config), replica.ErrWrongDirectory)
}

// Only the lower bound is checked, which a busy machine cannot break.
func TestLatencyIsInjectedIntoEveryRequest(t *testing.T) {
	t.Parallel()
	const latency = 40 * time.Millisecond
	cluster := s3servertest.NewCluster(t, 3, func(config *s3server.Config) { config.MinLatency, config.MaxLatency = latency, latency })
	ctx, client := t.Context(), cluster.OpenClient(0)
	for i := range 4 { // Some of the names belong to shards that other nodes lead.
		name := strings.Repeat("n", i+1)
		for operation, send := range map[string]func(){
			"put":       func() { _, _ = client.Put(ctx, name, nil, objstore.Condition{IfAbsent: true}) },
			"large put": func() { _, _ = client.Put(ctx, name, make([]byte, 300<<10), objstore.Condition{}) },
			"get":       func() { _, _, _ = client.Get(ctx, name) },
			"head":      func() { _, _ = client.Head(ctx, "absent") },
			"list":      func() { _, _ = client.List(ctx, name) },
			"delete":    func() { _ = client.Delete(ctx, []string{name}) },
		} {
			start := time.Now()
			send()
			require.GreaterOrEqual(t, time.Since(start), latency, operation)
		}
	}
}

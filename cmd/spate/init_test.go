package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
	"spate/internal/ops/datadir"
	"spate/internal/ops/dev"
	"spate/internal/s3server/s3servertest"
)

func TestInitRefusesTheDirectoryOfAnotherCluster(t *testing.T) {
	directory, expected := datadir.Directory(t.TempDir()), datadir.Store{URL: "s3://bucket/first"}
	require.NoError(t, directory.WriteStore(expected))
	for _, adoptFlag := range []string{"--adopt=false", "--adopt"} {
		command := newInitCommand()
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		command.SetArgs([]string{"--data-dir", string(directory), "--store", "s3://bucket/second", "--stand-in", "--store-endpoint", "invalid", adoptFlag})
		require.ErrorContains(t, command.ExecuteContext(t.Context()), "belongs to the cluster in s3://bucket/first")
		recorded, err := directory.ReadStore()
		require.NoError(t, err)
		require.Equal(t, expected, recorded)
	}
}

// prepareInit sets the credentials of the test servers, and returns a function that runs `spate init`.
func prepareInit(t *testing.T) func(directory, endpoint string, flags ...string) error {
	t.Setenv("AWS_ACCESS_KEY_ID", s3servertest.AccessKeyID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", s3servertest.SecretAccessKey)
	t.Setenv("AWS_REGION", "us-east-1")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	return func(directory, endpoint string, flags ...string) error {
		command := newInitCommand()
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		command.SetArgs(append([]string{"--data-dir", directory, "--store", "s3://spate", "--store-endpoint", endpoint}, flags...))
		return command.ExecuteContext(t.Context())
	}
}

func TestInitRefusesBucketWithUndeletableVersions(t *testing.T) {
	runInit := prepareInit(t)
	target, err := url.Parse(s3servertest.NewCluster(t, 3, nil).GetClientConfig().Endpoints[0])
	require.NoError(t, err)
	var listingStatus atomic.Int64
	forwarder := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("versions") {
			w.WriteHeader(int(listingStatus.Load()))
			return
		}
		w.Header().Set("X-Amz-Version-Id", "version")
		forwarder.ServeHTTP(w, r)
	}))
	defer server.Close()

	directory := t.TempDir()
	listingStatus.Store(http.StatusForbidden)
	require.ErrorIs(t, runInit(directory, server.URL), objstore.ErrUndeletableVersions)
	listingStatus.Store(http.StatusNotImplemented)
	require.NoError(t, runInit(directory, server.URL))
	listingStatus.Store(http.StatusForbidden)
	require.NoError(t, runInit(directory, server.URL), "the cluster exists")
}

func TestInitAcceptsOtherEndpointsOnlyForTheSameCluster(t *testing.T) {
	runInit := prepareInit(t)
	servers := s3servertest.NewCluster(t, 3, nil)
	endpoints := servers.GetClientConfig().Endpoints
	otherEndpoint := s3servertest.NewCluster(t, 3, nil).GetClientConfig().Endpoints[0]
	directory, otherDirectory := t.TempDir(), t.TempDir()
	_, err := datadir.Directory(directory).CreateCredentials()
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(otherDirectory, os.DirFS(directory)))
	require.NoError(t, runInit(directory, endpoints[0]))

	require.ErrorContains(t, runInit(directory, otherEndpoint), "belongs to the cluster at")
	require.NoError(t, runInit(otherDirectory, otherEndpoint))
	require.ErrorContains(t, runInit(directory, otherEndpoint), "they hold another cluster")
	require.ErrorContains(t, runInit(directory, otherEndpoint, "--adopt"), "--adopt creates another cluster")
	openStore := func(endpoint string) objstore.Store {
		client, err := datadir.Directory(directory).OpenStore(t.Context(), datadir.Store{URL: "s3://spate", Endpoints: []string{endpoint}})
		require.NoError(t, err)
		return objstore.NewReliable(client)
	}
	original, copied := openStore(endpoints[0]), openStore(otherEndpoint)
	objects, err := original.List(t.Context(), "cluster/")
	require.NoError(t, err)
	for _, object := range objects {
		data, _, err := original.Get(t.Context(), object.Name)
		require.NoError(t, err)
		_, err = copied.Put(t.Context(), object.Name, data, objstore.Condition{})
		require.NoError(t, err)
	}
	require.ErrorContains(t, runInit(directory, otherEndpoint), "they hold a copy")
	require.ErrorContains(t, runInit(directory, otherEndpoint, "--store-moved"), "they hold a copy")
	for index := range endpoints {
		mixed := strings.Join(slices.Replace(slices.Clone(endpoints), index, index+1, otherEndpoint), ",")
		require.Error(t, runInit(directory, mixed))
		require.ErrorContains(t, runInit(t.TempDir(), mixed, "--adopt"), "belong to one store")
	}
	recorded, err := datadir.Directory(directory).ReadStore()
	require.NoError(t, err)
	require.Equal(t, endpoints[:1], recorded.Endpoints)

	require.NoError(t, runInit(directory, endpoints[1]))
	recorded, err = datadir.Directory(directory).ReadStore()
	require.NoError(t, err)
	require.Equal(t, endpoints[1:2], recorded.Endpoints)
	require.NoError(t, runInit(directory, strings.Join(endpoints, ",")))

	for index := range endpoints {
		servers.StopNode(index)
	}
	require.ErrorContains(t, runInit(directory, otherEndpoint), "they may hold a copy")
	require.NoError(t, datadir.Directory(directory).WriteStore(datadir.Store{URL: "s3://spate", Endpoints: []string{startAbsentStore(t)}}))
	_, err = dev.Start(t.Context(), dev.Config{Directory: datadir.Directory(directory), Store: datadir.Store{Endpoints: []string{otherEndpoint}}})
	require.ErrorContains(t, err, "they may hold a copy")
	require.NoError(t, runInit(directory, otherEndpoint, "--store-moved"))
}

// startAbsentStore returns an endpoint that has no bucket, and so fails without a timeout.
func startAbsentStore(t *testing.T) string {
	server := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(server.Close)
	return server.URL
}

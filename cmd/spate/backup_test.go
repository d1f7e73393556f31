package main

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/history/backup"
	"spate/internal/objstore"
	"spate/internal/ops/datadir"
	"spate/internal/s3server/s3servertest"
)

func TestOverlapsClusterObjects(t *testing.T) {
	for url, expected := range map[string]bool{
		"s3://live/a": true, "s3://live//a/": true, "s3://live": true, "s3://live/a/cluster": true, "s3://live/a/3f": true,
		"s3://live/a/3f/log/7": true, "s3://live/a/_spare": true, "s3://live/a/probe": true,
		"s3://live/ab": false, "s3://live/b": false, "s3://lives/a": false, "s3://live/a/backups/monday": false, "s3://live/a/clusters": false,
	} {
		assert.Equal(t, expected, datadir.OverlapsClusterObjects(url, "s3://live/a"), url)
	}
}

func TestBackupRefusesPrefixOfClusterOnlyOnItsServers(t *testing.T) {
	endpoints := s3servertest.NewCluster(t, 3, nil).GetClientConfig().Endpoints
	otherEndpoints := s3servertest.NewCluster(t, 3, nil).GetClientConfig().Endpoints
	runInit, directory, otherDirectory := prepareInit(t), t.TempDir(), t.TempDir()
	require.NoError(t, runInit(directory, endpoints[0]))
	require.NoError(t, runInit(otherDirectory, otherEndpoints[0], "--store", "s3://other/cluster"))
	for _, arguments := range [][]string{
		{"s3://spate"}, {"s3://spate/cluster", "--backup-endpoint", endpoints[1]}, {"s3://other", "--backup-data-dir", otherDirectory},
	} {
		command := newBackupCommand()
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		command.SetArgs(append(arguments, "--data-dir", directory))
		require.ErrorContains(t, command.ExecuteContext(t.Context()), "overlaps the objects of the cluster", arguments)
	}
	const branchURL = "s3://spate/_branch/copy-0123456789abcdef"
	branchFlags := backupFlags{node: nodeFlags{directory: datadir.Directory(t.TempDir())}}
	branchFlags.endpoints = endpoints
	require.NoError(t, branchFlags.node.directory.WriteStore(datadir.Store{URL: branchURL, Endpoints: endpoints}))
	for _, url := range []string{branchURL + "/backups", "s3://spate/cluster/backups"} {
		require.ErrorContains(t, branchFlags.checkTarget(t.Context(), url), "overlaps the objects of the cluster in s3://spate:", url)
	}
	require.NoError(t, branchFlags.checkTarget(t.Context(), "s3://spate/backups"))
	require.ErrorContains(t, runInit(t.TempDir(), otherEndpoints[0], "--store", "s3://other/cluster/_branch/nested"), "overlaps the objects of the cluster")
	nested := datadir.Store{URL: "s3://other/cluster/_history/moved", Endpoints: otherEndpoints}
	nestedStore, err := datadir.Directory(otherDirectory).OpenStore(t.Context(), nested)
	require.NoError(t, err)
	require.NoError(t, cluster.Initialize(t.Context(), objstore.NewReliable(nestedStore)))
	require.ErrorContains(t, runInit(t.TempDir(), otherEndpoints[0], "--adopt", "--store", nested.URL), "overlaps the objects of the cluster")

	flags := backupFlags{node: nodeFlags{directory: datadir.Directory(directory)}}
	require.NoError(t, flags.checkTarget(t.Context(), "s3://spate/backups/monday"))
	flags.endpoints = otherEndpoints
	require.NoError(t, flags.checkTarget(t.Context(), "s3://spate"))
}

func TestSnapshotEndsWhenTheRecordedEndpointsChange(t *testing.T) {
	endpoint := s3servertest.NewCluster(t, 3, nil).GetClientConfig().Endpoints[0]
	target, err := url.Parse(endpoint)
	require.NoError(t, err)
	directory := datadir.Directory(t.TempDir())
	recordNewEndpoint := sync.OnceFunc(func() {
		store, err := directory.ReadStore()
		assert.NoError(t, err)
		store.Endpoints = []string{endpoint}
		assert.NoError(t, directory.WriteStore(store))
	})
	var isStopped atomic.Bool
	forwarder := httputil.NewSingleHostReverseProxy(target)
	oldServer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isStopped.Load() && strings.HasPrefix(r.URL.Path, "/backups") {
			recordNewEndpoint()
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		forwarder.ServeHTTP(w, r)
	}))
	defer oldServer.Close()
	require.NoError(t, prepareInit(t)(string(directory), oldServer.URL))
	isStopped.Store(true)

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	command := newBackupCommand()
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	command.SetContext(ctx)
	flags, client := backupFlags{node: nodeFlags{directory: directory}}, newBackupClient(command, "%d of %d")
	require.ErrorContains(t, flags.createSnapshot(command, client, "s3://backups/a"), "endpoints changed")
	require.NoError(t, flags.createSnapshot(command, client, "s3://backups/a"))
}

// cancelingWriter calls cancel after each write.
type cancelingWriter struct {
	strings.Builder
	cancel func()
}

func (w *cancelingWriter) Write(data []byte) (int, error) {
	defer w.cancel()
	return w.Builder.Write(data)
}

func TestContinuousBackupOutlastsARefusedDeletion(t *testing.T) {
	target, err := url.Parse(s3servertest.NewCluster(t, 3, nil).GetClientConfig().Endpoints[0])
	require.NoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/backups") && (r.Method == http.MethodPost || r.Method == http.MethodDelete) {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		forwarder.ServeHTTP(w, r)
	}))
	defer server.Close()
	directory := t.TempDir()
	require.NoError(t, prepareInit(t)(directory, server.URL))
	flags := backupFlags{node: nodeFlags{directory: datadir.Directory(directory)}}
	store, err := flags.openStore(t.Context(), "s3://backups/a")
	require.NoError(t, err)
	_, err = store.Put(t.Context(), "files/0000000000000000-1-1", []byte("unused"), objstore.Condition{})
	require.NoError(t, err)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	command, output := newBackupCommand(), &cancelingWriter{cancel: cancel}
	command.SetErr(output)
	command.SetArgs([]string{"s3://backups/a", "--every", "1h", "--data-dir", directory})
	require.NoError(t, command.ExecuteContext(ctx))
	require.Contains(t, output.String(), "unused objects remain")

	ctx, cancel = context.WithCancel(t.Context())
	defer cancel()
	output = &cancelingWriter{cancel: cancel}
	command.SetErr(output)
	command.SetContext(ctx)
	client := &backup.Client{IsIncremental: true, Retention: time.Nanosecond, ReportProgress: func(backup.Progress) {}}
	require.NoError(t, flags.repeatSnapshots(command, client, "s3://backups/a", 0))
	require.Contains(t, output.String(), "is stored, but unused objects remain")
	require.NotContains(t, output.String(), "This snapshot failed")

	server.Close()
	ctx, cancel = context.WithCancel(t.Context())
	cancel()
	_, err = flags.openStore(ctx, "s3://backups/a")
	require.ErrorContains(t, err, "if a `spate dev` runs that store, start it")
}

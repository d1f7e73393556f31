package main

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/compute"
	"spate/internal/ops/datadir"
	"spate/internal/s3server/s3servertest"
)

func TestSignalDuringStartOfComputeNodeIsNoError(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, prepareInit(t)(directory, s3servertest.NewCluster(t, 3, nil).GetClientConfig().Endpoints[0]))
	signalled, sendSignal := context.WithCancel(t.Context())
	sendSignal() // No controller runs, so the start cannot complete.
	flags := &nodeFlags{directory: datadir.Directory(directory), listen: "127.0.0.1:0"}
	require.NoError(t, runCompute(t.Context(), signalled, flags, compute.Config{Cores: 1}))
}

package provision

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newLocal(t *testing.T, script string) *Local {
	directory := t.TempDir()
	local := &Local{Executable: filepath.Join(directory, "node"), Directory: filepath.Join(directory, "instances"), Arguments: []string{"--flag", "two words"}}
	require.NoError(t, os.WriteFile(local.Executable, []byte("#!/bin/sh\n"+script+"\n"), 0o700))
	t.Cleanup(func() { require.NoError(t, local.StopAll(context.Background())) })
	return local
}

func countInstances(t *testing.T, local *Local) int {
	instances, err := local.List(t.Context())
	require.NoError(t, err)
	return len(instances)
}

func TestSuccessorManagesInstance(t *testing.T) {
	local := newLocal(t, `printf '%s|' "$@" "$SETTING"; exec sleep 600`)
	local.Environment = []string{"SETTING=1"}
	require.NoError(t, local.Start(t.Context(), "first"))
	require.Error(t, local.Start(t.Context(), "first"))
	require.Eventually(t, func() bool {
		output, _ := os.ReadFile(filepath.Join(local.Directory, "first.log"))
		return string(output) == "compute|--flag|two words|--instance|first|1|"
	}, time.Minute, 5*time.Millisecond)
	successor := &Local{Directory: local.Directory}
	require.Equal(t, 1, countInstances(t, successor))
	require.NoError(t, successor.Stop(t.Context(), "first"))
	require.Zero(t, countInstances(t, local))
	require.NoError(t, local.Stop(t.Context(), "first"))
}

func TestInstanceIsListedAndStoppedDuringStartDelay(t *testing.T) {
	local := newLocal(t, "echo started")
	local.StartDelay = 10 * time.Minute
	require.NoError(t, local.Start(t.Context(), "slow"))
	require.Equal(t, 1, countInstances(t, local))
	require.NoError(t, local.Stop(t.Context(), "slow"))
	require.Zero(t, countInstances(t, local))
}

func TestExitedInstanceIsNotListed(t *testing.T) {
	local := newLocal(t, "exit 1")
	require.NoError(t, local.Start(t.Context(), "failing"))
	require.Eventually(t, func() bool { return countInstances(t, local) == 0 }, time.Minute, 5*time.Millisecond)
}

func TestStopSparesProcessWithReusedID(t *testing.T) {
	local := &Local{Directory: t.TempDir()}
	unrelated := exec.Command("sleep", "600")
	unrelated.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	require.NoError(t, unrelated.Start())
	require.NoError(t, os.WriteFile(filepath.Join(local.Directory, "stale.pid"), []byte(strconv.Itoa(unrelated.Process.Pid)), 0o600))
	require.NoError(t, local.Stop(t.Context(), "stale"))
	require.NoError(t, unrelated.Process.Signal(syscall.SIGTERM))
	require.ErrorContains(t, unrelated.Wait(), "terminated")
}

func TestNameMustBeFileName(t *testing.T) {
	require.Error(t, (&Local{Directory: t.TempDir()}).Start(t.Context(), "../outside"))
}

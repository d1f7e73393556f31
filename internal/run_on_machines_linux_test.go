package internal

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const serverVariable = "SPATE_TEST_IS_KILLED_SERVER"

var killFunctionsPattern = regexp.MustCompile(`(?ms)^(list_pids|kill_processes)\(\) \{$.*?^\}\n`)

// delayExit keeps one thread of process pid in its exit, as the release of a large heap does, until the test ends.
func delayExit(t *testing.T, pid int) {
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	require.NoError(t, err)
	threadID := pid
	for _, thread := range threads {
		if thread.Name() != strconv.Itoa(pid) {
			threadID, err = strconv.Atoi(thread.Name())
			require.NoError(t, err)
		}
	}
	require.NotEqual(t, pid, threadID, "the server has only its main thread")
	runtime.LockOSThread() // the tracer is a thread
	t.Cleanup(runtime.UnlockOSThread)
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SEIZE, uintptr(threadID), 0, unix.PTRACE_O_TRACEEXIT, 0, 0); errno != 0 {
		t.Skipf("ptrace is unavailable: %v", errno)
	}
	t.Cleanup(func() {
		_ = unix.Kill(pid, unix.SIGKILL) // the script has sent it, unless the test has failed
		for status := unix.WaitStatus(0); ; _ = unix.PtraceCont(threadID, 0) {
			if _, err := unix.Wait4(threadID, &status, unix.WALL, nil); err != unix.EINTR && (err != nil || !status.Stopped()) {
				return
			}
		}
	})
}

// This test is expected to fail: it passes while its bug shows. See journal/bugs/testing/controller-restart-precedes-close-of-sockets.md.
func TestKnownBugKillProcessesReturnsBeforeSocketsClose(t *testing.T) {
	if os.Getenv(serverVariable) != "" {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		fmt.Println(listener.Addr())
		_, _ = os.Stdin.Read(make([]byte, 1)) // returns if the parent exits
		return
	}
	for _, program := range []string{"bash", "awk", "timeout"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	directory := t.TempDir() // list_pids looks for it in the command line
	server := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$", directory)
	server.Env = append(os.Environ(), serverVariable+"=1")
	_, err := server.StdinPipe()
	require.NoError(t, err)
	output, err := server.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, server.Start())
	t.Cleanup(func() { _, _ = server.Process.Kill(), server.Wait() })
	address, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	pidPath := filepath.Join(directory, "server.pid")
	require.NoError(t, os.WriteFile(pidPath, []byte(strconv.Itoa(server.Process.Pid)), 0o600))
	delayExit(t, server.Process.Pid)

	script, err := os.ReadFile("../scripts/run-on-machines")
	require.NoError(t, err)
	functions := strings.Join(killFunctionsPattern.FindAllString(string(script), -1), "")
	result, err := exec.Command("timeout", "60", "bash", "-c", functions+`data=$1; kill_processes "$2"`, "bash", directory, pidPath).CombinedOutput()
	require.NoError(t, err, "kill_processes did not return before the exit of the server: %s", result)
	commandLine, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", server.Process.Pid))
	require.NoError(t, err)
	require.Empty(t, commandLine, "the server was not killed")
	_, err = net.Listen("tcp", strings.TrimSpace(address))
	require.ErrorIs(t, err, syscall.EADDRINUSE)
}

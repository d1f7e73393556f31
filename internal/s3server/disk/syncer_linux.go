package disk

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// syncer writes and syncs on a thread that Go's scheduler sees in one endless system call.
//
// An ordinary fsync holds its processor until the runtime's monitor thread takes it away, and makes that thread poll
// every 20 µs. Here the caller waits in the network poller, so a node needs one processor and the monitor sleeps.
// See journal/decisions/storage-wakeups.md.
type syncer struct {
	// requests and results are the caller's ends of two pipes. One byte passes the fields below to the other side.
	requests      int
	results       *os.File
	resultsPoller syscall.RawConn

	descriptor uintptr
	data       []byte
	errno      syscall.Errno
}

func newSyncer() (*syncer, error) {
	var requests, results [2]int
	if err := syscall.Pipe2(requests[:], syscall.O_CLOEXEC); err != nil {
		return nil, err
	}
	if err := syscall.Pipe2(results[:], syscall.O_CLOEXEC|syscall.O_NONBLOCK); err != nil {
		return nil, errors.Join(err, syscall.Close(requests[0]), syscall.Close(requests[1]))
	}
	s := &syncer{requests: requests[1], results: os.NewFile(uintptr(results[0]), "sync results")}
	s.resultsPoller, _ = s.results.SyscallConn() // It fails only for a nil file.
	go func() {
		s.serveRequests(uintptr(requests[0]), uintptr(results[1]))
		_ = errors.Join(syscall.Close(requests[0]), syscall.Close(results[1]))
	}()
	return s, nil
}

// close ends the thread. No writeAndSync may be in progress.
func (s *syncer) close() { _ = errors.Join(syscall.Close(s.requests), s.results.Close()) }

// writeAndSync is the function of that name, for one caller at a time.
func (s *syncer) writeAndSync(file vfs.File, data []byte) error {
	s.descriptor = file.Fd()
	if s.descriptor == vfs.InvalidFd {
		return writeAndSync(file, data)
	}
	s.data = data
	var signal [1]byte
	errno := transferAll(syscall.SYS_WRITE, uintptr(s.requests), signal[:])
	if errno != 0 {
		return fmt.Errorf("signal the sync thread: %w", errno)
	}
	err := s.resultsPoller.Read(func(results uintptr) bool {
		errno = transferAll(syscall.SYS_READ, results, signal[:])
		return errno != syscall.EAGAIN
	})
	if err != nil || errno != 0 {
		return fmt.Errorf("wait for the sync thread: %w", cmp.Or(err, error(errno)))
	}
	s.data = nil
	if s.errno != 0 {
		return s.errno
	}
	return nil
}

// serveRequests returns when requests is closed. It has no processor, so it must not allocate, grow its stack or
// store a pointer.
//
//go:nosplit
//go:norace
func (s *syncer) serveRequests(requests, results uintptr) {
	var signal [1]byte
	enterSystemCall()
	for transferAll(syscall.SYS_READ, requests, signal[:]) == 0 {
		s.errno = transferAll(syscall.SYS_WRITE, s.descriptor, s.data)
		for needsSync := s.errno == 0; needsSync; needsSync = s.errno == syscall.EINTR {
			_, _, s.errno = syscall.RawSyscall6(syscall.SYS_FDATASYNC, s.descriptor, 0, 0, 0, 0, 0)
		}
		_ = transferAll(syscall.SYS_WRITE, results, signal[:]) // The pipe is empty, and open while a caller waits.
	}
	exitSystemCall()
}

// transferAll repeats the system call read or write until data ends. It returns EIO if a call transfers nothing.
//
//go:nosplit
//go:norace
func transferAll(trap, descriptor uintptr, data []byte) syscall.Errno {
	for len(data) > 0 {
		count, _, errno := syscall.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), 0, 0, 0)
		switch {
		case errno == syscall.EINTR:
		case errno != 0:
			return errno
		case count == 0:
			return syscall.EIO
		default:
			data = data[count:]
		}
	}
	return 0
}

// The runtime keeps both functions available to other packages; see go.dev/issue/67401.

//go:linkname enterSystemCall runtime.entersyscallblock
func enterSystemCall()

//go:linkname exitSystemCall runtime.exitsyscall
func exitSystemCall()

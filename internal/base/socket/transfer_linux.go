package socket

import (
	"syscall"
	"unsafe"
)

// MaxTransferBytes bounds one system call, during which the goroutine cannot be preempted.
const MaxTransferBytes = 256 << 10

// Receive reads once from a non-blocking socket, without telling Go's scheduler.
func Receive(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	return transferOnce(syscall.SYS_RECVFROM, descriptor, buffer, 0)
}

// Send writes to a non-blocking socket until data ends or an error such as EAGAIN occurs, without telling Go's scheduler.
func Send(descriptor uintptr, data []byte) (written int, errno syscall.Errno) {
	for errno == 0 && written < len(data) {
		var count int
		count, errno = transferOnce(syscall.SYS_SENDTO, descriptor, data[written:], syscall.MSG_NOSIGNAL)
		written += count
	}
	return written, errno
}

func transferOnce(trap, descriptor uintptr, data []byte, flags uintptr) (int, syscall.Errno) {
	length := uintptr(min(len(data), MaxTransferBytes))
	for {
		count, _, errno := syscall.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), length, flags, 0, 0)
		if errno == 0 {
			return int(count), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

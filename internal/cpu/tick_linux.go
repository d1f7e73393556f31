package cpu

import (
	"syscall"
	"time"
	"unsafe"
)

// sleepWithProcessor sleeps without telling Go's scheduler, which therefore polls no socket meanwhile.
func sleepWithProcessor(duration time.Duration) {
	timeout := syscall.NsecToTimespec(int64(duration))
	_, _, _ = syscall.RawSyscall(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0) // a signal only shortens it
}

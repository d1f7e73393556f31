package host

import (
	fmt "fmt"
	"runtime/debug"
)

// ExitOnPanic ends the process after a panic, which leaves the node's log to recovery. Every function that takes
// the central mutex or a latch on a caller's goroutine must defer it: the SQL layer recovers from panics, and would leave the mutex
// locked or the engine's state half changed.
func ExitOnPanic() {
	value := recover()
	if value == nil {
		return
	}
	message := fmt.Sprintf("panic in the transaction layer: %v\n%s", value, debug.Stack())
	go func() { panic(message) }()
	select {}
}

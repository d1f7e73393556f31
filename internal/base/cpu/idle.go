package cpu

import (
	"context"
	"os"
	"runtime"
)

// yieldCount lets the goroutines that one poll wakes finish first: a socket's reader, the workers that it starts, and
// the writer of their replies, which itself yields once.
const yieldCount = 3

// NewIdleWaiter returns a function that blocks until a processor has no other goroutine to run, or for about 10 ms. It
// waits for a pipe that is already readable: the runtime polls descriptors only when its run queues are empty, and
// otherwise every 10 ms. Sockets are therefore also polled before it returns, which runtime.Gosched does not ensure.
// One goroutine at a time may call it. Once ctx has ended, it returns at once.
func NewIdleWaiter(ctx context.Context) (waitForIdle func(), _ error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() {
		_ = reader.Close()
		_ = writer.Close()
	})
	raw, err := reader.SyscallConn()
	token := make([]byte, 1)
	return func() {
		isWritten := false
		_ = raw.Read(func(uintptr) (isDone bool) {
			if isWritten {
				return true
			}
			isWritten = true
			_, err := writer.Write(token)
			return err != nil
		})
		_, _ = reader.Read(token) // it fails only if the pipe is closed
		for range yieldCount {
			runtime.Gosched()
		}
	}, err
}

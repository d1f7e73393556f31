// Package epoll reports which of many TCP connections are readable, so that an idle one needs no goroutine, and a
// busy server can take its requests in batches. It works on Linux; elsewhere NewPoller returns errors.ErrUnsupported.
package epoll

import "time"

// Handler receives the events of a Poller, on the goroutine that calls Run.
type Handler interface {
	// HandleBatch calls notify, which calls the onReady functions of eventCount connections. It returns how long after
	// the start of this batch the next one may start, or 0.
	HandleBatch(eventCount int, notify func()) time.Duration
}

// ErrWouldBlock is the result of a non-blocking Read that finds no data. It is a temporary net.Error, so a
// tls.Conn stays usable after it.
var ErrWouldBlock error = wouldBlockError{}

type wouldBlockError struct{}

func (wouldBlockError) Error() string   { return "read would block" }
func (wouldBlockError) Timeout() bool   { return false }
func (wouldBlockError) Temporary() bool { return true }

// Waker is the owner of a Conn.
type Waker interface {
	// Wake must not block.
	Wake()
}

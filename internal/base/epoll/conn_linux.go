package epoll

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"spate/internal/base/socket"
	"spate/internal/base/wakeup"
)

// Conn is a net.Conn whose socket a Poller watches. One goroutine at a time may read or write it. Any may close it or set
// its deadlines. Its system calls never block, so they bypass Go's scheduler.
type Conn struct {
	// mu is held during each system call, so that none uses a descriptor that has been closed and reused.
	mu         sync.Mutex
	descriptor int
	isClosed   atomic.Bool
	// isReadable is set by an event, and cleared by a read that empties the socket, so no read gets EAGAIN. The end of
	// the stream raises no event after the data that precedes it has been read, so isHungUp stays set.
	isReadable, isHungUp, isReset, isWritable atomic.Bool
	// isWaiting asks for a signal on wake.
	isWaiting     atomic.Bool
	isNonBlocking bool
	// The deadlines are in Unix nanoseconds, or 0.
	readDeadline, writeDeadline atomic.Int64
	waker                       Waker

	wake                        chan struct{}
	poller                      *Poller
	localAddress, remoteAddress net.Addr
}

// SetNonBlocking selects whether Read returns ErrWouldBlock instead of waiting.
func (c *Conn) SetNonBlocking(isNonBlocking bool) { c.isNonBlocking = isNonBlocking }

// IsHungUp reports whether the peer sends no more.
func (c *Conn) IsHungUp() bool { return c.isHungUp.Load() }

// IsReset reports whether the peer receives no more either.
func (c *Conn) IsReset() bool { return c.isReset.Load() }

// CountUnreadBytes returns the number of bytes that the socket has received and Read has not returned. Any goroutine may call it.
func (c *Conn) CountUnreadBytes() int {
	if !c.isReadable.Load() {
		return 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	byteCount, _ := unix.IoctlGetInt(c.descriptor, unix.SIOCINQ) // a closed socket has none
	return byteCount
}

func (c *Conn) notify(events uint32) {
	const endEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	if events&(unix.EPOLLOUT|endEvents) != 0 {
		c.isWritable.Store(true)
	}
	if events&(unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		c.isReset.Store(true)
	}
	if events&endEvents != 0 {
		c.isHungUp.Store(true)
	}
	if events&(unix.EPOLLIN|endEvents) != 0 {
		c.isReadable.Store(true)
		c.waker.Wake()
	}
	c.signal()
}

func (c *Conn) signal() {
	if c.isWaiting.Load() {
		wakeup.Send(c.wake)
	}
}

func (c *Conn) checkUsable(deadline *atomic.Int64) error {
	if c.isClosed.Load() {
		return net.ErrClosed
	} else if nanos := deadline.Load(); nanos != 0 && nanos <= time.Now().UnixNano() {
		return os.ErrDeadlineExceeded
	}
	return nil
}

// waitFor returns when isReady is set, or deadline has passed or changed, and sometimes earlier.
func (c *Conn) waitFor(isReady *atomic.Bool, deadline *atomic.Int64) {
	c.isWaiting.Store(true)
	defer c.isWaiting.Store(false)
	if isReady.Load() || c.isClosed.Load() {
		return
	}
	var expired <-chan time.Time
	if nanos := deadline.Load(); nanos != 0 {
		timer := time.NewTimer(time.Until(time.Unix(0, nanos)))
		defer timer.Stop()
		expired = timer.C
	}
	select {
	case <-c.wake:
	case <-expired:
	}
}

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) {
	for {
		if err := c.checkUsable(&c.readDeadline); err != nil || len(buffer) == 0 {
			return 0, err
		}
		wasReadable := c.isReadable.Swap(false)
		if wasReadable || c.isHungUp.Load() {
			c.mu.Lock()
			count, errno := socket.Receive(uintptr(c.descriptor), buffer)
			c.mu.Unlock()
			switch {
			case errno == unix.EAGAIN:
			case errno != 0:
				return 0, os.NewSyscallError("recvfrom", errno)
			case count == 0:
				return 0, io.EOF
			default:
				if count == min(len(buffer), socket.MaxTransferBytes) {
					c.isReadable.Store(true)
				}
				return count, nil
			}
		}
		if c.isNonBlocking {
			return 0, ErrWouldBlock
		}
		c.waitFor(&c.isReadable, &c.readDeadline)
	}
}

// Write implements net.Conn.
func (c *Conn) Write(data []byte) (int, error) {
	for written := 0; written < len(data); {
		if err := c.checkUsable(&c.writeDeadline); err != nil {
			return written, err
		}
		c.isWritable.Store(false)
		c.mu.Lock()
		count, errno := socket.Send(uintptr(c.descriptor), data[written:])
		c.mu.Unlock()
		written += count
		switch errno {
		case 0:
		case unix.EAGAIN:
			c.waitFor(&c.isWritable, &c.writeDeadline)
		default:
			return written, os.NewSyscallError("sendto", errno)
		}
	}
	return len(data), nil
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	descriptor := c.descriptor
	if descriptor < 0 {
		return net.ErrClosed
	}
	c.descriptor = -1
	c.isClosed.Store(true)
	c.signal()
	c.poller.setConn(descriptor, nil)
	_ = unix.EpollCtl(c.poller.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil) // fails if it was never added
	return unix.Close(descriptor)
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.localAddress }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.remoteAddress }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(deadline time.Time) error {
	_ = c.SetWriteDeadline(deadline)
	return c.SetReadDeadline(deadline)
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error {
	if c.storeDeadline(&c.readDeadline, deadline) {
		c.waker.Wake()
	}
	return nil
}

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error {
	c.storeDeadline(&c.writeDeadline, deadline)
	return nil
}

func (c *Conn) storeDeadline(target *atomic.Int64, deadline time.Time) (isExpired bool) {
	isExpired = !deadline.IsZero() && !deadline.After(time.Now())
	switch {
	case isExpired:
		target.Store(1) // stays expired if the wall clock is set back
	case deadline.IsZero():
		target.Store(0)
	default:
		target.Store(deadline.UnixNano())
	}
	c.signal()
	return isExpired
}

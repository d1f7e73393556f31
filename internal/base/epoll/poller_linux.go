package epoll

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"spate/internal/base/cpu"
)

const maxBatchEvents = 256

// Poller watches the connections that it has adopted.
type Poller struct {
	descriptor int
	// trigger is an epoll instance that holds only descriptor, and that Go's own poller watches. While batches are
	// paced it is disarmed, so an arriving packet wakes no thread.
	trigger           *os.File
	triggerDescriptor int
	isArmed           bool
	isClosed          atomic.Bool

	mu sync.Mutex
	// conns is indexed by file descriptor.
	conns []*Conn
}

// NewPoller returns a poller. The caller must call Run.
func NewPoller() (*Poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create epoll instance: %w", err)
	}
	trigger, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err == nil {
		err = cmp.Or(unix.SetNonblock(trigger, true), unix.EpollCtl(trigger, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{}))
	}
	if err != nil {
		_ = unix.Close(descriptor)
		_ = unix.Close(trigger)
		return nil, fmt.Errorf("create epoll trigger: %w", err)
	}
	return &Poller{descriptor: descriptor, trigger: os.NewFile(uintptr(trigger), "epoll"), triggerDescriptor: trigger}, nil
}

// Close makes Run return. Every Conn must be closed first.
func (p *Poller) Close() {
	p.isClosed.Store(true)
	_ = p.trigger.SetDeadline(time.Unix(1, 0))
}

// Run delivers events until Close, and then releases the poller.
func (p *Poller) Run(handler Handler) error {
	defer unix.Close(p.descriptor)
	defer p.trigger.Close()
	trigger, err := p.trigger.SyscallConn()
	var buffer [maxBatchEvents]unix.EpollEvent
	var events []unix.EpollEvent
	poll := func(uintptr) bool {
		count, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor), uintptr(unsafe.Pointer(&buffer)), maxBatchEvents, 0, 0, 0)
		events = nil
		if errno == 0 {
			events = buffer[:count]
		}
		return len(events) > 0 || errno == unix.EINTR
	}
	notify := func() { p.notifyConns(events) }
	for interval := time.Duration(0); err == nil && !p.isClosed.Load(); {
		err = p.setArmed(interval == 0)
		if err == nil && interval == 0 {
			err = trigger.Read(poll)
		} else {
			poll(0)
		}
		if err == nil {
			start := time.Now()
			interval = handler.HandleBatch(len(events), notify)
			if interval > 0 && len(events) < maxBatchEvents {
				time.Sleep(interval - time.Since(start))
			} else {
				runtime.Gosched() // the next poll finds more once this batch has run
			}
		}
	}
	if p.isClosed.Load() {
		return nil
	}
	return fmt.Errorf("wait for epoll events: %w", err)
}

func (p *Poller) setArmed(isArmed bool) error {
	if p.isArmed == isArmed {
		return nil
	}
	var event unix.EpollEvent
	p.isArmed = isArmed
	if isArmed {
		event.Events = unix.EPOLLIN
	}
	return unix.EpollCtl(p.triggerDescriptor, unix.EPOLL_CTL_MOD, p.descriptor, &event)
}

// notifyConns may notify a connection that has reused a descriptor, whose next read then gets EAGAIN.
func (p *Poller) notifyConns(events []unix.EpollEvent) {
	p.mu.Lock()
	defer p.mu.Unlock()
	// The atomic operations of notify would wait for one cache miss after another.
	for _, event := range events {
		if conn := p.conns[event.Fd]; conn != nil {
			cpu.Prefetch(conn)
		}
	}
	for _, event := range events {
		if conn := p.conns[event.Fd]; conn != nil {
			conn.notify(event.Events)
		}
	}
}

// Adopt initializes conn with the socket of original, and closes original. waker is woken when data may have
// arrived, or a read deadline is set that has passed. After an error, original is still usable.
func (p *Poller) Adopt(conn *Conn, original *net.TCPConn, waker Waker) error {
	raw, err := original.SyscallConn()
	if err != nil {
		return err
	}
	var descriptor int
	if err := cmp.Or(raw.Control(func(source uintptr) { descriptor, err = unix.FcntlInt(source, unix.F_DUPFD_CLOEXEC, 0) }), err); err != nil {
		return fmt.Errorf("duplicate socket: %w", err)
	}
	conn.poller = p
	conn.descriptor = descriptor
	conn.waker = waker
	conn.localAddress = original.LocalAddr()
	conn.remoteAddress = original.RemoteAddr()
	conn.wake = make(chan struct{}, 1)
	p.setConn(descriptor, conn)
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(descriptor)}
	if err := unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &event); err != nil {
		_ = conn.Close()
		return fmt.Errorf("watch socket: %w", err)
	}
	_ = original.Close() // the duplicate keeps the connection open
	return nil
}

func (p *Poller) setConn(descriptor int, conn *Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if missing := descriptor + 1 - len(p.conns); missing > 0 {
		p.conns = append(p.conns, make([]*Conn, missing)...)
	}
	p.conns[descriptor] = conn
}

//go:build !linux

package epoll

import (
	"errors"
	"net"
)

// Poller is not available on this system.
type Poller struct{}

// Conn is not available on this system.
type Conn struct{ net.Conn }

// NewPoller returns errors.ErrUnsupported.
func NewPoller() (*Poller, error) { return nil, errors.ErrUnsupported }

// Run returns errors.ErrUnsupported.
func (*Poller) Run(Handler) error { return errors.ErrUnsupported }

// Close does nothing.
func (*Poller) Close() {}

// Adopt returns errors.ErrUnsupported.
func (*Poller) Adopt(*Conn, *net.TCPConn, Waker) error { return errors.ErrUnsupported }

// SetNonBlocking does nothing.
func (*Conn) SetNonBlocking(bool) {}

// IsHungUp returns false.
func (*Conn) IsHungUp() bool { return false }

// IsReset returns false.
func (*Conn) IsReset() bool { return false }

// CountUnreadBytes returns 0.
func (*Conn) CountUnreadBytes() int { return 0 }

//go:build !linux || race

package socket

import "net"

// Wrap returns conn. The race detector infers from package syscall that a write precedes the read of its bytes.
func Wrap(conn net.Conn) net.Conn { return conn }

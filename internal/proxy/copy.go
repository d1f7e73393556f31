package proxy

import (
	"strings"

	"spate/internal/protocol"
	"spate/internal/sql/sqlerr"
)

// The COPY data in a continuation grows with what has been sent, from minCopyChunkBytes to copyChunkBytes. A
// statement that waits for memory at its start therefore holds little.
const minCopyChunkBytes, copyChunkBytes = 32 << 10, 256 << 10

// readCopyData reads the client's next portion of COPY FROM STDIN into continuation, or sets fatalErr.
func (c *client) readCopyData(continuation *protocol.Continuation, sentBytes int) {
	for len(continuation.Input) < min(max(sentBytes/4, minCopyChunkBytes), copyChunkBytes) {
		messageType, body, err := c.readMessage()
		if err != nil {
			return
		}
		switch messageType {
		case 'd':
			continuation.Input = append(continuation.Input, body...)
		case 'H', 'S': // clients send these before they know that the statement is COPY
		case 'c':
			continuation.IsInputComplete = true
			return
		case 'f':
			continuation.InputError = new(strings.ToValidUTF8(strings.TrimRight(string(body), "\x00"), "?"))
			return
		default:
			c.fatalErr = sqlerr.New(sqlerr.ProtocolViolation, "unexpected message type 0x%02X during COPY from stdin", messageType)
			return
		}
	}
}

package pgclient

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

const (
	messageHeaderSize = 5 // the type and the length
	maxMessageSize    = 1 << 28
	initialInputSize  = 1024
	// executeAndSync is an Execute message for the unnamed portal and a Sync message.
	executeAndSync = "E\x00\x00\x00\x09\x00\x00\x00\x00\x00S\x00\x00\x00\x04"
)

var binaryFormat = []int16{1}

// executePrepared executes a prepared statement and reads up to ReadyForQuery. The command tag is valid
// until the next exchange. It bypasses pgconn, whose timers and layered readers cost a tenth of the
// load generator's CPU time (journal/decisions/load-generator.md).
func (c *Conn) executePrepared(name string, values [][]byte, onRow func(*Row)) (tag []byte, err error) {
	bind := pgproto3.Bind{PreparedStatement: name, ParameterFormatCodes: binaryFormat, Parameters: values, ResultFormatCodes: binaryFormat}
	if c.output, err = bind.Encode(c.output[:0]); err != nil {
		return nil, err
	}
	c.output = append(c.output, executeAndSync...)
	if _, err := c.socket.Write(c.output); err != nil {
		return nil, err
	}
	c.tag = c.tag[:0]
	var statementErr error
	for {
		messageType, body, err := c.readMessage()
		if err != nil {
			return nil, err
		}
		switch messageType {
		case 'D':
			if err := c.row.message.Decode(body); err != nil {
				return nil, err
			}
			if onRow != nil {
				onRow(&c.row)
			}
		case 'C':
			c.tag = append(c.tag[:0], bytes.TrimSuffix(body, []byte{0})...)
		case 'E':
			var response pgproto3.ErrorResponse
			if err := response.Decode(body); err != nil {
				return nil, err
			}
			if statementErr = pgconn.ErrorResponseToPgError(&response); GetSQLState(statementErr) == "" {
				return nil, statementErr
			}
		case 'Z':
			return c.tag, statementErr
		}
	}
}

// readMessage returns the next message. Its body is valid until the next call.
func (c *Conn) readMessage() (messageType byte, body []byte, err error) {
	for {
		unread, size := c.input[c.inputOffset:], messageHeaderSize
		if len(unread) >= messageHeaderSize {
			size = 1 + int(binary.BigEndian.Uint32(unread[1:]))
			if size < messageHeaderSize || size > maxMessageSize {
				return 0, nil, fmt.Errorf("the server sent a message with type=%q size=%d", unread[0], size)
			}
			if len(unread) >= size {
				c.inputOffset += size
				return unread[0], unread[messageHeaderSize:size], nil
			}
		}
		// The buffer starts small, to stay in cache, and grows while reads fill it.
		if len(c.input) == cap(c.input) {
			size = max(size, min(2*cap(c.input), 1<<16), initialInputSize)
		}
		c.input, c.inputOffset = slices.Grow(append(c.input[:0], unread...), size-len(unread)), 0
		readCount, err := c.socket.Read(c.input[len(c.input):cap(c.input)])
		if err != nil && readCount == 0 {
			return 0, nil, err
		}
		c.input = c.input[:len(c.input)+readCount]
	}
}

package proxy

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"

	"spate/internal/protocol/pgwire"
	"spate/internal/sql/sqlerr"
)

const (
	// maxMessageBytes bounds one message of a client.
	maxMessageBytes = 64 << 20
	// A connection's buffers start at initialBufferBytes, and return to it when they have grown beyond
	// maxRetainedBytes and the connection is idle.
	initialBufferBytes = 1 << 10
	maxRetainedBytes   = 16 << 10
)

// reader splits a client's stream into messages. Its buffer grows only as data arrives.
type reader struct {
	source io.Reader
	buffer []byte
	// buffer[start:end] is unread.
	start, end int
	// remainingBytes is the unread part of a message that is returned as several CopyData messages.
	remainingBytes int
}

func (r *reader) hasBuffered() bool { return r.start < r.end }

// peekHeader returns the type and the size of the body of the next message.
func (r *reader) peekHeader() (messageType byte, size int, err error) {
	if r.remainingBytes > 0 {
		return pgwire.CopyData, r.remainingBytes, nil
	}
	if len(r.buffer) > copyChunkBytes {
		r.releaseBuffer()
	}
	if err := r.fillBuffer(pgwire.HeaderLength); err != nil {
		return 0, 0, err
	}
	return r.buffer[r.start], int(binary.BigEndian.Uint32(r.buffer[r.start+1:])) - 4, nil
}

// peekType returns the type of the next message, or 0 if the source fails. Unlike peekHeader, it leaves earlier bodies valid.
func (r *reader) peekType() byte {
	if r.remainingBytes > 0 {
		return pgwire.CopyData
	}
	if !r.hasBuffered() {
		var first [1]byte
		if count, _ := r.source.Read(first[:]); count == 0 { // the next read meets a lasting error again
			return 0
		}
		r.unreadMessages(first[:])
	}
	return r.buffer[r.start]
}

// splitMessage follows peekHeader, and turns the body of size bytes into CopyData messages, which are ignored outside COPY.
func (r *reader) splitMessage(size int) {
	r.start += pgwire.HeaderLength
	r.remainingBytes = size
}

// readMessage returns the next message, or a part of a large CopyData message. The body is valid until the next call.
func (r *reader) readMessage(maxBytes int) (messageType byte, body []byte, err error) {
	messageType, size, err := r.peekHeader()
	if err != nil {
		return 0, nil, err
	}
	if messageType == pgwire.CopyData && r.remainingBytes == 0 && size > copyChunkBytes && size <= maxBytes {
		r.splitMessage(size)
	}
	if length := min(r.remainingBytes, minCopyChunkBytes); length > 0 {
		if err := r.fillBuffer(length); err != nil {
			return 0, nil, err
		}
		r.start += length
		r.remainingBytes -= length
		return messageType, r.buffer[r.start-length : r.start], nil
	}
	r.start++
	body, err = r.readUntyped(maxBytes)
	return messageType, body, err
}

// readUntyped reads a size and the body that follows it.
func (r *reader) readUntyped(maxBytes int) ([]byte, error) {
	if err := r.fillBuffer(4); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(r.buffer[r.start:]))
	if size < 4 {
		return nil, sqlerr.New(sqlerr.ProtocolViolation, "invalid message length")
	} else if size-4 > maxBytes {
		return nil, sqlerr.New(sqlerr.ProgramLimitExceeded, "message size of %d bytes exceeds the limit of %d bytes", size-4, maxBytes)
	}
	if err := r.fillBuffer(size); err != nil {
		return nil, err
	}
	r.start += size
	return r.buffer[r.start-size+4 : r.start : r.start], nil
}

// fillBuffer reads until length bytes are unread.
func (r *reader) fillBuffer(length int) error {
	for r.end-r.start < length {
		unread := r.buffer[r.start:r.end]
		// A full buffer means a large message or a fast sender.
		if r.end == len(r.buffer) && len(r.buffer) < max(length, copyChunkBytes) {
			r.buffer = make([]byte, max(initialBufferBytes, min(4*len(r.buffer), max(length, copyChunkBytes))))
			r.start = 0
			r.end = copy(r.buffer, unread)
		} else if r.start > 0 {
			r.start = 0
			r.end = copy(r.buffer, unread)
		}
		count, err := r.source.Read(r.buffer[r.end:])
		r.end += count
		if count == 0 && err != nil {
			return err
		}
	}
	return nil
}

// unreadMessages inserts messages before the unread ones.
func (r *reader) unreadMessages(messages []byte) {
	r.buffer = slices.Concat(messages, r.buffer[r.start:r.end])
	r.start, r.end = 0, len(r.buffer)
}

func (r *reader) releaseBuffer() {
	if len(r.buffer) > maxRetainedBytes && !r.hasBuffered() {
		r.buffer = nil
		r.start = 0
		r.end = 0
	}
}

// splitString returns the zero-terminated string at the start of body, and the bytes after it.
func splitString(body []byte) (text, rest []byte, err error) {
	end := bytes.IndexByte(body, 0)
	if end < 0 {
		return nil, nil, pgwire.NewFormatError()
	}
	return body[:end], body[end+1:], nil
}

// decodeString returns the zero-terminated string that is the whole of body.
func decodeString(body []byte) ([]byte, error) {
	text, rest, err := splitString(body)
	if len(rest) > 0 {
		return nil, pgwire.NewFormatError()
	}
	return text, err
}

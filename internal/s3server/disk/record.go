// Package disk holds the built-in store's checksummed files: the journal, atomically replaced files and
// the encoding of object bodies.
package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"syscall"
)

// RecordHeaderSize is the size of the checksum and the length that precede a record's payload.
const RecordHeaderSize = 8

// ErrCorrupt reports bytes that fail their checksum or are cut short.
var ErrCorrupt = errors.New("corrupt data")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// AppendRecord appends a record whose payload is what appendPayload appends. A record is valid only
// under the same seed, which keeps the stale contents of a reused file from being read as records.
func AppendRecord(buffer []byte, seed uint32, appendPayload func([]byte) []byte) []byte {
	start := len(buffer)
	buffer = appendPayload(append(buffer, make([]byte, RecordHeaderSize)...))
	record := buffer[start:]
	binary.LittleEndian.PutUint32(record[4:], uint32(len(record)-RecordHeaderSize))
	binary.LittleEndian.PutUint32(record, crc32.Update(seed, castagnoli, record[4:]))
	return buffer
}

// ReadRecord returns the next payload, in buffer if that is large enough. It returns io.EOF at the end
// of the input, and ErrCorrupt for a partial record, a wrong checksum or a length above maxLength.
func ReadRecord(reader io.Reader, seed uint32, maxLength int64, buffer []byte) ([]byte, error) {
	var header [RecordHeaderSize]byte
	if _, err := io.ReadFull(reader, header[:]); errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, fmt.Errorf("%w: partial record header", ErrCorrupt)
	} else if err != nil {
		return nil, err
	}
	length := int(binary.LittleEndian.Uint32(header[4:]))
	if int64(length) > maxLength {
		return nil, fmt.Errorf("%w: record length %d exceeds %d", ErrCorrupt, length, maxLength)
	}
	if cap(buffer) < length {
		buffer = make([]byte, length)
	}
	payload := buffer[:length]
	if _, err := io.ReadFull(reader, payload); errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%w: partial record", ErrCorrupt)
	} else if err != nil {
		return nil, err
	}
	if crc32.Update(crc32.Update(seed, castagnoli, header[4:]), castagnoli, payload) != binary.LittleEndian.Uint32(header[:]) {
		return nil, fmt.Errorf("%w: wrong record checksum", ErrCorrupt)
	}
	return payload, nil
}

// NewPrefixReader returns the contents of file up to its first unreadable sector, which thus looks like a truncation.
func NewPrefixReader(file io.Reader) io.Reader { return &prefixReader{file: file} }

type prefixReader struct {
	file     io.Reader
	hasEnded bool
}

func (r *prefixReader) Read(buffer []byte) (count int, err error) {
	if !r.hasEnded {
		count, err = r.file.Read(buffer)
		r.hasEnded = errors.Is(err, syscall.EIO)
	}
	if r.hasEnded {
		err = io.EOF
	}
	return count, err
}

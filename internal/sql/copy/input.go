package copy

import (
	"errors"
	"io"
	"unsafe"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
)

const (
	chunkSize = 256 << 10
	// maxLineSize allows for the largest row in the least compact format.
	maxLineSize = 4 * table.MaxRowSize
)

// inputBuffer reads a stream into chunks that are never overwritten, so that values can alias them.
type inputBuffer struct {
	source io.Reader
	// data is the unconsumed input; its capacity is the free part of the current chunk.
	data  []byte
	isEOF bool
}

// fillBuffer reads until data has length bytes, and reports false if the input ends first.
func (b *inputBuffer) fillBuffer(length int) (bool, error) {
	for len(b.data) < length {
		if b.isEOF {
			return false, nil
		}
		if length > maxLineSize {
			return false, newLineSizeError()
		}
		if len(b.data) == cap(b.data) {
			b.data = append(make([]byte, 0, max(chunkSize, 2*len(b.data))), b.data...)
		}
		count, err := b.source.Read(b.data[len(b.data):cap(b.data)])
		b.data = b.data[:len(b.data)+count]
		if b.isEOF = errors.Is(err, io.EOF); err != nil && !b.isEOF {
			return false, err
		}
	}
	return true, nil
}

// consumeBytes consumes length bytes, which data must hold.
func (b *inputBuffer) consumeBytes(length int) []byte {
	taken := b.data[:length:length]
	b.data = b.data[length:]
	return taken
}

// aliasString returns data, which must never change, without a copy.
func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

func newFormatError(format string, arguments ...any) *sqlerr.Error {
	return sqlerr.New(sqlerr.BadCopyFileFormat, format, arguments...)
}

func newLineSizeError() error {
	return sqlerr.New(sqlerr.ProgramLimitExceeded, "COPY row exceeds the limit of %d bytes", maxLineSize)
}

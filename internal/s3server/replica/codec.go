package replica

import (
	"encoding/binary"
	"errors"
)

var errMalformed = errors.New("malformed message")

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func appendString(buffer []byte, text string) []byte {
	return append(appendUvarints(buffer, uint64(len(text))), text...)
}

func appendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// decoder reads what the append functions write. After the first error every read returns zero.
type decoder struct {
	rest []byte
	err  error
}

func (d *decoder) fail() {
	d.rest, d.err = nil, errMalformed
}

func (d *decoder) readUvarint() uint64 {
	value, size := binary.Uvarint(d.rest)
	if size <= 0 {
		d.fail()
		return 0
	}
	d.rest = d.rest[size:]
	return value
}

// readInt reads a value that may not exceed limit.
func (d *decoder) readInt(limit int) int {
	value := d.readUvarint()
	if value > uint64(limit) {
		d.fail()
		return 0
	}
	return int(value)
}

// readCount reads the length of a list whose elements take at least one byte each.
func (d *decoder) readCount() int { return d.readInt(len(d.rest)) }

func (d *decoder) readBool() bool { return d.readUvarint() != 0 }

func (d *decoder) readBytes(length int) []byte {
	if length > len(d.rest) {
		d.fail()
		return nil
	}
	data := d.rest[:length]
	d.rest = d.rest[length:]
	return data
}

func (d *decoder) readString() string { return string(d.readBytes(d.readCount())) }

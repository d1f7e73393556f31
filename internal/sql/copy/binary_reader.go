package copy

import (
	"encoding/binary"
	"io"
)

const binarySignature = "PGCOPY\n\xff\r\n\x00"

// binaryReader reads the binary format.
type binaryReader struct {
	input      *inputBuffer
	fieldCount int
	rowNumber  int64
}

func (r *binaryReader) getLine() (int64, string) { return r.rowNumber, "" }

func (r *binaryReader) readBytes(length int) ([]byte, error) {
	if isAvailable, err := r.input.fillBuffer(length); err != nil {
		return nil, err
	} else if !isAvailable {
		return nil, newFormatError("unexpected EOF in COPY data")
	}
	return r.input.consumeBytes(length), nil
}

func (r *binaryReader) readHeader() error {
	const headerLength = len(binarySignature) + 8
	isAvailable, err := r.input.fillBuffer(headerLength)
	if err != nil {
		return err
	}
	if !isAvailable || string(r.input.consumeBytes(len(binarySignature))) != binarySignature {
		return newFormatError("COPY file signature not recognized")
	}
	if binary.BigEndian.Uint32(r.input.consumeBytes(4))>>16 != 0 {
		return newFormatError("unrecognized critical flags in COPY file header")
	}
	_, err = r.readBytes(int(binary.BigEndian.Uint32(r.input.consumeBytes(4))))
	return err
}

func (r *binaryReader) readRecord(fields []rawField) ([]rawField, error) {
	if r.rowNumber == 0 {
		if err := r.readHeader(); err != nil {
			return fields, err
		}
	}
	r.rowNumber++
	if isAvailable, err := r.input.fillBuffer(2); err != nil {
		return fields, err
	} else if !isAvailable {
		return fields, io.EOF
	}
	count := int(int16(binary.BigEndian.Uint16(r.input.consumeBytes(2))))
	if count == -1 {
		if hasMore, err := r.input.fillBuffer(1); err != nil {
			return fields, err
		} else if hasMore {
			return fields, newFormatError("received copy data after EOF marker")
		}
		return fields, io.EOF
	}
	if count != r.fieldCount {
		return fields, newFormatError("row field count is %d, expected %d", count, r.fieldCount)
	}
	for rowSize := 0; count > 0; count-- {
		data, err := r.readBytes(4)
		if err != nil {
			return fields, err
		}
		length := int(int32(binary.BigEndian.Uint32(data)))
		if rowSize += length; length < -1 {
			return fields, newFormatError("invalid field size")
		} else if rowSize > maxLineSize {
			return fields, newLineSizeError()
		}
		if data, err = r.readBytes(max(length, 0)); err != nil {
			return fields, err
		}
		fields = append(fields, rawField{text: aliasString(data), isNull: length == -1})
	}
	return fields, nil
}

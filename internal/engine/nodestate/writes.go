package nodestate

import (
	"encoding/binary"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	"spate/internal/engine/lsm"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

// Write is one change of one key.
type Write struct {
	Key, Value []byte
	Columns    row.Mask
	Kind       lsm.Kind
	// MustNotExist is used between a coordinator and a participant; it is false in the log.
	MustNotExist bool
}

const mustNotExistFlag = 0x80

var errInvalidWrite = errors.New("invalid encoded write")

// GetEncodedSize returns the number of bytes that AppendWrite appends.
func (w *Write) GetEncodedSize() int {
	return 1 + protowire.SizeVarint(^w.Columns) + protowire.SizeBytes(len(w.Key)) + protowire.SizeBytes(len(w.Value))
}

// AppendWrite appends the kind (1 byte), the complement of the column mask (varint), and the key and
// the value, each prefixed by its length (varint).
func AppendWrite(buffer []byte, write *Write) []byte {
	kind := byte(write.Kind)
	if write.MustNotExist {
		kind |= mustNotExistFlag
	}
	buffer = binary.AppendUvarint(append(buffer, kind), ^write.Columns)
	return protowire.AppendBytes(protowire.AppendBytes(buffer, write.Key), write.Value)
}

// DecodeWrite decodes the first write of a non-empty sequence, aliasing it, and returns the rest.
func DecodeWrite(encoded []byte, write *Write) (rest []byte, err error) {
	write.Kind = lsm.Kind(encoded[0] &^ mustNotExistFlag)
	write.MustNotExist = encoded[0]&mustNotExistFlag != 0
	columns, length := protowire.ConsumeVarint(encoded[1:])
	if length < 0 || write.Kind > lsm.Delta {
		return nil, errInvalidWrite
	}
	rest = encoded[1+length:]
	key, length := protowire.ConsumeBytes(rest)
	if len(key) < keys.PrefixLength {
		return nil, errInvalidWrite
	}
	rest = rest[length:]
	value, length := protowire.ConsumeBytes(rest)
	if length < 0 {
		return nil, errInvalidWrite
	}
	write.Columns = ^columns
	write.Key = key[:len(key):len(key)]
	write.Value = value[:len(value):len(value)]
	return rest[length:], nil
}

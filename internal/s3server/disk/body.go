package disk

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// An encoded body is a sequence of blocks, each up to BlockSize bytes followed by a checksum. The node
// that receives a PUT encodes it once; replicas store and copy the encoded bytes unchanged.
const (
	BlockSize        = 4096
	checksumSize     = 4
	encodedBlockSize = BlockSize + checksumSize
)

// BodyID identifies the body of one PUT. It is random.
type BodyID [16]byte

// GetEncodedSize returns the encoded size of a body of size bytes.
func GetEncodedSize(size int64) int64 {
	return size + (size+BlockSize-1)/BlockSize*checksumSize
}

// GetEncodedRange returns the whole encoded blocks that cover a non-empty range of a body of size bytes.
func GetEncodedRange(size, offset, length int64) (encodedOffset, encodedLength int64) {
	encodedOffset = offset / BlockSize * encodedBlockSize
	end := min((offset+length+BlockSize-1)/BlockSize*encodedBlockSize, GetEncodedSize(size))
	return encodedOffset, end - encodedOffset
}

// getBlockChecksum depends on the body and the block's index, so it also detects a misdirected read.
func getBlockChecksum(id BodyID, blockIndex int64, block []byte) uint32 {
	return crc32.Update(binary.LittleEndian.Uint32(id[:])+uint32(blockIndex), castagnoli, block)
}

// EncodeBody encodes data in place if its capacity is at least GetEncodedSize, and otherwise in a copy.
func EncodeBody(id BodyID, data []byte) []byte {
	size := int64(len(data))
	encoded := append(data, make([]byte, GetEncodedSize(size)-size)...) //nolint:gocritic // data is consumed.
	for i := (size+BlockSize-1)/BlockSize - 1; i >= 0; i-- {
		target := encoded[i*encodedBlockSize:]
		length := copy(target, encoded[i*BlockSize:min((i+1)*BlockSize, size)])
		binary.LittleEndian.PutUint32(target[length:], getBlockChecksum(id, i, target[:length]))
	}
	return encoded
}

// VerifyBlocks checks the encoded blocks that start at encodedOffset of body id.
func VerifyBlocks(id BodyID, encodedOffset int64, encoded []byte) error {
	for i := encodedOffset / encodedBlockSize; len(encoded) > 0; i++ {
		length := min(len(encoded), encodedBlockSize) - checksumSize
		if length <= 0 || getBlockChecksum(id, i, encoded[:length]) != binary.LittleEndian.Uint32(encoded[length:]) {
			return fmt.Errorf("%w: block %d of body %x", ErrCorrupt, i, id)
		}
		encoded = encoded[length+checksumSize:]
	}
	return nil
}

// DecodeRange extracts a range, in place, from the verified blocks that GetEncodedRange names for it.
func DecodeRange(encoded []byte, offset, length int64) []byte {
	data := encoded[:0]
	for len(encoded) > 0 {
		blockLength := min(len(encoded), encodedBlockSize)
		data = append(data, encoded[:blockLength-checksumSize]...)
		encoded = encoded[blockLength:]
	}
	return data[offset%BlockSize:][:length]
}

// IsEncodedRange reports whether a range consists of whole encoded blocks of a body of size bytes.
func IsEncodedRange(size, encodedOffset, encodedLength int64) bool {
	end, encodedSize := encodedOffset+encodedLength, GetEncodedSize(size)
	return encodedOffset%encodedBlockSize == 0 && end <= encodedSize && (end%encodedBlockSize == 0 || end == encodedSize)
}

package lsm

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// VerifyFile returns ErrCorrupt unless data is a sequence of blocks of file with valid checksums. It does not notice missing last blocks.
func VerifyFile(data []byte, file FileID) error {
	const headerBytes = len(fileMagic) + 1
	if len(data) <= headerBytes || !bytes.HasPrefix(data, []byte(fileMagic)) {
		return fmt.Errorf("%w: the file has no header or no block", ErrCorrupt)
	}
	version := data[headerBytes-1]
	for previousStart, start := 0, headerBytes; start < len(data); {
		end := findBlockEnd(data, file, version, start, start)
		if end > 0 {
			previousStart = start
		} else if previousStart > 0 { // The payload of the previous block may contain what looks like its trailer.
			end = findBlockEnd(data, file, version, previousStart, start-trailerBytes+1)
		}
		if end == 0 {
			return fmt.Errorf("%w: checksum mismatch in the block at offset %d", ErrCorrupt, start)
		}
		start = end
	}
	return nil
}

// findBlockEnd returns the end of the first valid trailer from minTrailerOffset on, for a block at start, or 0. A file does not list its blocks.
func findBlockEnd(data []byte, file FileID, version byte, start, minTrailerOffset int) int {
	checksum, checkedEnd := computeChecksum(nil, file, uint32(start)), start
	for offset := minTrailerOffset; offset+trailerBytes <= len(data); offset++ {
		distance := bytes.IndexByte(data[offset+1:len(data)-crc32.Size], version)
		if distance < 0 {
			break
		} else if offset += distance; blockType(data[offset]) < typeData || blockType(data[offset]) >= typeCount {
			continue
		}
		checksum, checkedEnd = crc32.Update(checksum, castagnoli, data[checkedEnd:offset+2]), offset+2
		if checksum == binary.LittleEndian.Uint32(data[checkedEnd:]) {
			return offset + trailerBytes
		}
	}
	return 0
}

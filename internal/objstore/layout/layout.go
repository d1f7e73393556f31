// Package layout names the objects in storage and frames their contents.
package layout

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"

	"spate/internal/base/placement"
)

// Kind is a family of objects, each identified by a node ID and a sequence number.
type Kind string

// Object families.
const (
	Slot       Kind = "log"
	Head       Kind = placement.ReplicaSegment
	File       Kind = "file"
	Checkpoint Kind = "checkpoint"
)

// prefixCount spreads requests over enough name prefixes for S3's request limit per prefix.
const prefixCount = 64

// Name returns the object name, for example "3f/log/12/907".
func (k Kind) Name(node, sequence uint64) string {
	stride := uint64(1)
	if k == Head {
		stride = prefixCount / 3 // Adjacent prefixes are likely to share a request limit.
	}
	return fmt.Sprintf("%02x/%s/%d/%d", (node*23+stride*sequence)%prefixCount, k, node, sequence)
}

// ListPrefixes returns the prefixes that together cover every object of the family.
func (k Kind) ListPrefixes() []string {
	prefixes := make([]string, prefixCount)
	for index := range prefixes {
		prefixes[index] = fmt.Sprintf("%02x/%s/", index, k)
	}
	if k == Slot {
		prefixes = append(prefixes, placement.SpareDirectory)
	}
	return prefixes
}

// ListNodePrefixes returns the prefixes that together cover the first names of the objects of one node.
func (k Kind) ListNodePrefixes(node uint64) []string {
	prefixes := k.ListPrefixes()[:prefixCount]
	for index := range prefixes {
		prefixes[index] += strconv.FormatUint(node, 10) + "/"
	}
	return prefixes
}

// ParseName is the inverse of Name. It also accepts the spare name of a slot.
func (k Kind) ParseName(name string) (node, sequence uint64, ok bool) {
	name = strings.TrimPrefix(name, placement.SpareDirectory)
	parts := strings.Split(name, "/")
	if len(parts) != 4 {
		return 0, 0, false
	}
	node, nodeErr := strconv.ParseUint(parts[2], 10, 64)
	sequence, sequenceErr := strconv.ParseUint(parts[3], 10, 64)
	return node, sequence, nodeErr == nil && sequenceErr == nil && k.Name(node, sequence) == name
}

// MayStartName reports whether the name of an object that a cluster needs can start with prefix.
func MayStartName(prefix string) bool {
	directories := slices.Concat(Slot.ListPrefixes(), Head.ListPrefixes(), File.ListPrefixes(), Checkpoint.ListPrefixes(), []string{"cluster/"})
	return slices.ContainsFunc(directories, func(directory string) bool {
		return strings.HasPrefix(directory, prefix) || strings.HasPrefix(prefix, directory)
	})
}

// FileName returns the name of a sorted file.
func FileName(node, sequence uint64) string { return File.Name(node, sequence) }

// FormatVersion is the newest envelope version that this build reads, and the one that it writes.
const FormatVersion = 5

// TrailerLength is the number of bytes that Wrap appends.
const TrailerLength = 8

// ErrCorrupt reports an object whose checksum or structure is invalid.
var ErrCorrupt = errors.New("object is corrupt")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(name string, data []byte) uint32 {
	return crc32.Update(crc32.Checksum([]byte(name), castagnoli), castagnoli, data)
}

// Wrap appends the format version and a CRC-32C of name, payload and version to payload.
func Wrap(name string, payload []byte) []byte {
	data := binary.LittleEndian.AppendUint32(payload, FormatVersion)
	return binary.LittleEndian.AppendUint32(data, computeChecksum(name, data))
}

// GetChecksum returns the checksum of an object that Wrap has returned or Unwrap has accepted.
func GetChecksum(object []byte) uint32 { return binary.LittleEndian.Uint32(object[len(object)-4:]) }

// Unwrap verifies an object written by Wrap and returns its payload.
func Unwrap(name string, data []byte) ([]byte, error) {
	length := len(data) - TrailerLength
	if length < 0 || GetChecksum(data) != computeChecksum(name, data[:length+4]) {
		return nil, fmt.Errorf("%w: checksum mismatch in %s", ErrCorrupt, name)
	}
	if version := binary.LittleEndian.Uint32(data[length:]); version > FormatVersion {
		return nil, fmt.Errorf("%s has format version %d, but this build reads up to %d: upgrade Spate", name, version, FormatVersion)
	}
	return data[:length:length], nil
}

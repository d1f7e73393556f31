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
	// Slot is for the entries of a log's ring. The sequence is the position.
	Slot Kind = "ring"
	// Segment is for archived slots. Up to format version 5, each slot was such an object.
	Segment Kind = "log"
	// Body is for the records of a large slot.
	Body Kind = "body"
	// Head is for the heads of the logs of format version 5.
	Head       Kind = "head"
	File       Kind = "file"
	Checkpoint Kind = "checkpoint"
)

// prefixCount spreads requests over enough name prefixes for S3's request limit per prefix.
const prefixCount = 64

// Name returns the object name, for example "3f/log/12/907".
func (k Kind) Name(node, sequence uint64) string {
	return fmt.Sprintf("%02x/%s/%d/%d", (node*23+sequence)%prefixCount, k, node, sequence)
}

// ListPrefixes returns the prefixes that together cover every object of the family. They cover spare names only for Segment and Slot.
func (k Kind) ListPrefixes() []string {
	prefixes := make([]string, prefixCount)
	for index := range prefixes {
		prefixes[index] = fmt.Sprintf("%02x/%s/", index, k)
	}
	spareCount := map[Kind]int{Segment: 1, Slot: len(placement.SpareDirectories)}[k]
	for _, directory := range placement.SpareDirectories[:spareCount] {
		for _, prefix := range prefixes[:prefixCount] {
			prefixes = append(prefixes, directory+prefix)
		}
	}
	return prefixes
}

// ListNodePrefixes returns the prefixes that together cover the objects of one node.
func (k Kind) ListNodePrefixes(node uint64) []string {
	prefixes := k.ListPrefixes()
	for index := range prefixes {
		prefixes[index] += strconv.FormatUint(node, 10) + "/"
	}
	return prefixes
}

// ParseName is the inverse of Name. It also accepts spare names.
func (k Kind) ParseName(name string) (node, sequence uint64, ok bool) {
	for _, directory := range placement.SpareDirectories {
		name = strings.TrimPrefix(name, directory)
	}
	parts := strings.Split(name, "/")
	if len(parts) != 4 {
		return 0, 0, false
	}
	node, nodeErr := strconv.ParseUint(parts[2], 10, 64)
	sequence, sequenceErr := strconv.ParseUint(parts[3], 10, 64)
	return node, sequence, nodeErr == nil && sequenceErr == nil && k.Name(node, sequence) == name
}

// ReplicationDirectory holds the replication slots.
const ReplicationDirectory = "_replication/"

// MayStartName reports whether the name of an object that a cluster needs can start with prefix.
func MayStartName(prefix string) bool {
	directories := append([]string{"cluster/", HistoryDirectory, BranchDirectory, ReplicationDirectory}, placement.SpareDirectories[:]...)
	for _, kind := range []Kind{Slot, Segment, Body, Head, File, Checkpoint} {
		directories = append(directories, kind.ListPrefixes()...)
	}
	return slices.ContainsFunc(directories, func(directory string) bool {
		return strings.HasPrefix(directory, prefix) || strings.HasPrefix(prefix, directory)
	})
}

// FileName returns the name of a sorted file.
func FileName(node, sequence uint64) string { return File.Name(node, sequence) }

// FormatVersion is the newest envelope version that this build reads, and the one that it writes.
const FormatVersion = 7

// TrailerLength is the number of bytes that Wrap appends.
const TrailerLength = 8

// ErrCorrupt reports an object whose checksum or structure is invalid.
var ErrCorrupt = errors.New("object is corrupt")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(name string, data []byte) uint32 {
	return crc32.Update(crc32.Checksum([]byte(name), castagnoli), castagnoli, data)
}

// Wrap appends the format version and a CRC-32C of name, payload and version to payload.
func Wrap(name string, payload []byte) []byte { return WrapWithVersion(name, payload, FormatVersion) }

// WrapWithVersion is Wrap for an object that the builds of an earlier format version must still read.
func WrapWithVersion(name string, payload []byte, version uint32) []byte {
	data := binary.LittleEndian.AppendUint32(payload, version)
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

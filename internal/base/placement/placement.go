// Package placement holds the hash by which the built-in store assigns a key to a shard, and a client to an endpoint.
package placement

import (
	"hash/crc32"
	"strings"
)

// ReplicaCount is the number of nodes that hold a shard.
const ReplicaCount = 3

// SpareDirectory is a path segment that places a key on the shard after that of the same key without the segment.
const SpareDirectory = "_spare/"

// Hash returns the hash of "bucket/key". Its remainder selects the shard.
func Hash(bucketAndKey string) uint32 {
	before, after, isSpare := strings.Cut(bucketAndKey, "/"+SpareDirectory)
	if isSpare {
		return Hash(before+"/"+after) + 1
	}
	return crc32.ChecksumIEEE([]byte(bucketAndKey))
}

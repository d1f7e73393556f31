// Package placement holds the hash by which the built-in store assigns a key to a shard, and a client to an endpoint.
package placement

import (
	"hash/crc32"
	"strings"
)

// ReplicaCount is the number of nodes that hold a shard.
const ReplicaCount = 3

// SpareDirectories holds path segments that place a key one and two shards after the same key without the segment.
var SpareDirectories = [...]string{"_spare/", "_spare2/"}

// Hash returns the hash of "bucket/key". Its remainder selects the shard.
func Hash(bucketAndKey string) uint32 {
	for index, directory := range SpareDirectories {
		if before, after, isSpare := strings.Cut(bucketAndKey, "/"+directory); isSpare {
			return Hash(before+"/"+after) + uint32(index) + 1
		}
	}
	return crc32.ChecksumIEEE([]byte(bucketAndKey))
}

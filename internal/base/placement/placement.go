// Package placement holds the hash by which the built-in store assigns a key to a shard, and a client to an endpoint.
package placement

import (
	"hash/crc32"
	"strings"
)

// SpareDirectory is a path segment that places a key on the shard after that of the same key without the segment.
const SpareDirectory = "_spare/"

// ReplicaSegment is a path segment that places the keys which end in ReplicaSegment/GROUP/DIGIT on consecutive shards for each GROUP.
const ReplicaSegment = "_head"

// Hash returns the hash of "bucket/key". Its remainder selects the shard.
func Hash(bucketAndKey string) uint32 {
	before, after, isSpare := strings.Cut(bucketAndKey, "/"+SpareDirectory)
	if isSpare {
		return Hash(before+"/"+after) + 1
	}
	if _, replica, isReplica := strings.Cut(bucketAndKey, "/"+ReplicaSegment+"/"); isReplica {
		if group, index, _ := strings.Cut(replica, "/"); len(index) == 1 {
			return crc32.ChecksumIEEE([]byte(group)) + uint32(index[0])
		}
	}
	return crc32.ChecksumIEEE([]byte(bucketAndKey))
}

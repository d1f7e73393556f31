package placement

import (
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheSpareDirectoryChangesTheHash(t *testing.T) {
	require.Equal(t, Hash("bucket/prefix/name")+1, Hash("bucket/prefix/_spare/name"))
	require.Equal(t, Hash("bucket/name")+1, Hash("bucket/_spare/name"))
	for _, key := range []string{"bucket/prefix/name", "bucket/my_spare/name", "bucket/_spare"} {
		require.Equal(t, crc32.ChecksumIEEE([]byte(key)), Hash(key), "stored objects must stay on their shards")
	}
}

func TestReplicasHaveConsecutiveHashes(t *testing.T) {
	require.Equal(t, Hash("bucket/17/_head/1/0")+1, Hash("bucket/2c/_head/1/1"))
	require.Equal(t, Hash("bucket/17/_head/1/0")+2, Hash("bucket/01/_head/1/2"))
	for _, key := range []string{"bucket/_head/17/log/1/0", "bucket/_head/cluster/state"} {
		require.Equal(t, crc32.ChecksumIEEE([]byte(key)), Hash(key), "stored objects must stay on their shards")
	}
}

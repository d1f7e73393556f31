package placement

import (
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheSpareDirectoryChangesTheHash(t *testing.T) {
	require.Equal(t, Hash("bucket/prefix/name")+1, Hash("bucket/prefix/_spare/name"))
	require.Equal(t, Hash("bucket/name")+1, Hash("bucket/_spare/name"))
	require.Equal(t, Hash("bucket/name")+2, Hash("bucket/_spare2/name"))
	for _, key := range []string{"bucket/prefix/name", "bucket/my_spare/name", "bucket/_spare"} {
		require.Equal(t, crc32.ChecksumIEEE([]byte(key)), Hash(key), "stored objects must stay on their shards")
	}
}

package spill

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMapEqualsMapInMemory(t *testing.T) {
	for _, maxFileBytes := range []int{0, 3 * blockBytes, 1 << 30} {
		pool := &Pool{Directories: []string{t.TempDir()}, MaxFileBytes: maxFileBytes}
		random, expected := rand.New(rand.NewPCG(1, 2)), map[Digest]uint32{}
		pickKey := func() Digest { return NewDigest([]byte(strconv.Itoa(random.IntN(30_000)))) }
		var actual Map
		for range 30_000 {
			entry := Entry{pickKey(), random.Uint32N(5)}
			previous, err := actual.SwapValue(pool, entry)
			require.NoError(t, err)
			require.Equal(t, expected[entry.Key], previous)
			expected[entry.Key] = entry.Value

			key := pickKey()
			value, err := actual.GetValue(key)
			require.NoError(t, err)
			require.Equal(t, expected[key], value)
		}
		require.Equal(t, maxFileBytes == 1<<30, pool.GetMemoryBytes() == 0)
		actual.Clear(pool)
		require.Zero(t, pool.GetMemoryBytes())
		require.Nil(t, pool.file)
	}
}

func TestArrayRangeSpansBlocks(t *testing.T) {
	pool := &Pool{Directories: []string{t.TempDir()}, MaxMemoryBytes: blockBytes, MaxFileBytes: 1 << 30}
	var array Array
	defer array.Clear(pool)
	require.NoError(t, array.WriteAt(pool, []byte("spans"), blockBytes-2))
	buffer := make([]byte, 7)
	require.NoError(t, array.ReadAt(buffer, blockBytes-3))
	require.Equal(t, "\x00spans\x00", string(buffer))
}

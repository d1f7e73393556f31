package disk

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestBodyRangesRoundTripAndDetectCorruption(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.Int64Range(1, 5*BlockSize).Draw(t, "size")
		offset := rapid.Int64Range(0, size-1).Draw(t, "offset")
		length := rapid.Int64Range(1, size-offset).Draw(t, "length")
		id, data := BodyID{1}, make([]byte, size, GetEncodedSize(size))
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		expected := bytes.Clone(data[offset : offset+length])

		encodedOffset, encodedLength := GetEncodedRange(size, offset, length)
		require.True(t, IsEncodedRange(size, encodedOffset, encodedLength))
		blocks := EncodeBody(id, data)[encodedOffset:][:encodedLength]
		require.NoError(t, VerifyBlocks(id, encodedOffset, blocks))
		require.ErrorIs(t, VerifyBlocks(BodyID{2}, encodedOffset, blocks), ErrCorrupt)
		require.ErrorIs(t, VerifyBlocks(id, encodedOffset+encodedBlockSize, blocks), ErrCorrupt)
		damaged := bytes.Clone(blocks)
		damaged[rapid.IntRange(0, len(damaged)-1).Draw(t, "damaged byte")] ^= 1
		require.ErrorIs(t, VerifyBlocks(id, encodedOffset, damaged), ErrCorrupt)
		require.Equal(t, expected, DecodeRange(blocks, offset, length))
	})
}

func openTestJournal(t *testing.T, fileSystem vfs.FS) *Journal {
	directory, err := OpenDirectory(fileSystem, "/journal")
	require.NoError(t, err)
	journal, err := OpenJournal(directory, 100)
	require.NoError(t, err)
	return journal
}

// startWriter returns a function that durably appends payloads.
func startWriter(t *testing.T, journal *Journal) func(payloads ...string) {
	synced := make(chan int64, 1000)
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		assert.NoError(t, journal.Run(ctx, func(position int64, _ time.Duration) { synced <- position }))
	})
	t.Cleanup(func() { cancel(); writer.Wait() })
	return func(payloads ...string) {
		for _, payload := range payloads {
			journal.Append(func(buffer []byte) []byte { return append(buffer, payload...) })
		}
		journal.Flush()
		for position := int64(0); position < journal.GetPosition(); {
			position = <-synced
		}
	}
}

func replayAll(t *testing.T, fileSystem vfs.FS, firstSegment uint32) (payloads []string) {
	journal := openTestJournal(t, fileSystem)
	require.NoError(t, journal.Replay(firstSegment, func(payload []byte, location Location) error {
		stored := make([]byte, len(payload))
		require.NoError(t, journal.ReadAt(location, stored))
		require.Equal(t, payload, stored)
		payloads = append(payloads, string(payload))
		return nil
	}))
	return payloads
}

func TestReplayReturnsAPrefixAfterAnyCorruption(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	journal := openTestJournal(t, fileSystem)
	var expected []string
	for i := range 20 {
		expected = append(expected, fmt.Sprint("record ", i))
	}
	startWriter(t, journal)(expected...)
	require.Equal(t, expected, replayAll(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), 1))

	for number, size := range journal.GetSegmentSizes() {
		for offset := range size {
			damaged := fileSystem.CrashClone(vfs.CrashCloneCfg{})
			contents, err := damaged.UnsafeGetFileDataBuffer("/journal/" + getSegmentName(number))
			require.NoError(t, err)
			contents[offset] ^= 0x10
			payloads := replayAll(t, damaged, 1)
			require.Less(t, len(payloads), len(expected))
			require.ElementsMatch(t, expected[:len(payloads)], payloads)
		}
	}
}

func TestRecycledSegmentHidesItsOldRecords(t *testing.T) {
	fileSystem := vfs.NewMem()
	journal := openTestJournal(t, fileSystem)
	appendDurably := startWriter(t, journal)
	appendDurably("old 1", "old 2", "old 3")
	journal.Rotate()
	appendDurably("kept")
	require.NoError(t, journal.RemoveSegment(1))
	journal.Rotate()
	appendDurably("new 1")
	names, err := fileSystem.List("/journal")
	require.NoError(t, err)
	require.Len(t, names, 2)
	require.Equal(t, []string{"kept", "new 1"}, replayAll(t, fileSystem, 2))
}

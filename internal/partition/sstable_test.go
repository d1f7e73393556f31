//go:build sstable

package partition

import (
	"context"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"
)

func setFileNumber[T ~uint64](target *T, value int) { *target = T(value) }

// BenchmarkSstable is BenchmarkReadSixLayers' Get on five of Pebble's sstables, without the memtable
// and without decoding versions.
func BenchmarkSstable(b *testing.B) {
	ctx, policy := context.Background(), bloom.FilterPolicy(filterBitsPerKey)
	for _, format := range []sstable.TableFormat{sstable.TableFormatPebblev4, sstable.TableFormatPebblev7} {
		for _, rowCount := range []int{5000, 200_000} {
			handle := pebble.NewCache(1 << 30).NewHandle()
			var readers []*sstable.Reader
			for depth := 4; depth >= 0; depth-- {
				object := &objstorage.MemObj{}
				w := sstable.NewWriter(object, sstable.WriterOptions{
					TableFormat: format, BlockSize: 8 << 10, IndexBlockSize: 1 << 30, FilterPolicy: policy, Compression: sstable.NoCompression,
				})
				for number := 0; number < rowCount; number += 1 << (2 * depth) {
					require.NoError(b, w.Set(makeKey(1, number), makeRow(int64(number), 71)))
				}
				require.NoError(b, w.Close())
				options := sstable.ReaderOptions{Filters: map[string]sstable.FilterPolicy{policy.Name(): policy}}
				options.CacheOpts.CacheHandle = handle
				setFileNumber(&options.CacheOpts.FileNum, depth+1)
				reader, err := sstable.NewReader(ctx, object, options)
				require.NoError(b, err)
				readers = append(readers, reader)
			}
			findKey := func(key []byte) bool {
				for _, reader := range readers {
					iterator, _ := reader.NewPointIter(ctx, sstable.IterOptions{FilterBlockSizeLimit: sstable.AlwaysUseFilterBlock})
					pair := iterator.SeekPrefixGE(key, key, 0)
					isFound := pair != nil && string(pair.K.UserKey) == string(key)
					if iterator.Close(); isFound {
						return true
					}
				}
				return false
			}
			present := makeRandomKeys(1<<14, 0, rowCount)
			for _, key := range present {
				require.True(b, findKey(key))
			}
			for name, keys := range map[string][][]byte{"Get": present, "GetAbsent": makeRandomKeys(1<<14, rowCount, 2*rowCount)} {
				b.Run(fmt.Sprintf("%s/%s/rows=%d", format, name, rowCount), func(b *testing.B) {
					b.ReportAllocs()
					for index := 0; b.Loop(); index++ {
						findKey(keys[index&(len(keys)-1)])
					}
				})
			}
		}
	}
}

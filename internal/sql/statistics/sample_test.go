package statistics

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/keys"
)

func TestEstimatesOfSampledIndexes(t *testing.T) {
	const rowCount = 200_000
	for name, appendElement := range map[string]func(key []byte, n int64) []byte{
		"serial":      keys.AppendInteger,
		"foreign key": func(key []byte, n int64) []byte { return keys.AppendInteger(key, n%20_000) },
		"skewed":      func(key []byte, n int64) []byte { return keys.AppendInteger(key, rowCount/(n+1)) },
		"status":      func(key []byte, n int64) []byte { return keys.AppendBytes(key, fmt.Append(nil, n%5000 == 0)) },
		"hexadecimal": func(key []byte, n int64) []byte {
			return keys.AppendBytes(key, fmt.Appendf(nil, "%x", md5.Sum(fmt.Append(nil, n))))
		},
		"email": func(key []byte, n int64) []byte {
			return keys.AppendBytes(key, fmt.Appendf(nil, "user%d@example.com", n))
		},
	} {
		t.Run(name, func(t *testing.T) {
			var entries []kv.Entry
			frequencies := map[string]float64{}
			for n := range int64(rowCount) {
				prefix := appendElement(keys.AppendPrefix(nil, 20, 20), n)
				frequencies[string(prefix)]++
				entries = append(entries, kv.Entry{Key: keys.AppendInteger(prefix, n)})
			}
			slices.SortFunc(entries, func(a, b kv.Entry) int { return bytes.Compare(a.Key, b.Key) })
			findIndex := func(key []byte) int {
				index, _ := slices.BinarySearchFunc(entries, key, func(entry kv.Entry, key []byte) int { return bytes.Compare(entry.Key, key) })
				return index
			}
			runCount, whole := 0, keys.GetIndexSpan(20, 20)
			histogram, err := sampleIndex(func(span keys.Span, isReverse bool, limit int) ([]kv.Entry, error) {
				runCount++
				found := entries[findIndex(span.Start):max(findIndex(span.Start), findIndex(span.End))]
				if !isReverse {
					return found[:min(limit, len(found))], nil
				}
				found = slices.Clone(found[max(len(found)-limit, 0):])
				slices.Reverse(found)
				return found, nil
			}, whole)
			require.NoError(t, err)

			getError := func(estimate, actual float64) float64 { return math.Max(estimate/actual, actual/estimate) }
			rowError := getError(histogram.Total.GetRowCount(), rowCount)
			distinctError := getError(histogram.Total.GetDistinctCount(1), float64(len(frequencies)))
			valueError, rangeError := 1.0, 1.0
			for index := 0; index < rowCount*9/10; index += 997 {
				prefix := keys.Join(20, keys.TruncateRoute(keys.GetRoute(entries[index].Key), 1))
				estimate := histogram.EstimateRows([]keys.Span{{Start: prefix, End: keys.PrefixEnd(prefix)}}, 1, false)
				valueError = max(valueError, getError(max(estimate, maxUnseenRows), max(frequencies[string(prefix)], maxUnseenRows)))
				estimate = histogram.EstimateRows([]keys.Span{{Start: entries[index].Key, End: entries[index+rowCount/10].Key}}, 0, true)
				rangeError = max(rangeError, getError(estimate, rowCount/10))
			}
			t.Logf("%d runs; error factors: rows %.2f, distinct %.2f, worst value %.2f, worst range %.2f", runCount, rowError, distinctError, valueError, rangeError)
			assert.Less(t, runCount, 1500)
			assert.Less(t, rowError, 1.5)
			assert.Less(t, distinctError, 2.0)
			assert.Less(t, valueError, 10.0)
			assert.Less(t, rangeError, 5.0)
		})
	}
}

func TestSamplerDoesNotRetainRows(t *testing.T) {
	reply := make([]byte, 100)
	s := &sampler{read: func(keys.Span, bool, int) ([]kv.Entry, error) {
		return []kv.Entry{{Key: reply[:10], Value: reply[10:]}}, nil
	}}
	run, _ := s.readKeys(keys.Span{}, false, 1)
	require.NotSame(t, &reply[0], &run[0][0])
}

package locktable

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

func getHeight(node *intervalNode[int]) int {
	if node == nil {
		return 0
	}
	return 1 + max(getHeight(node.left), getHeight(node.right))
}

func TestIntervalTreeMatchesList(t *testing.T) {
	for _, startCount := range []int{1, 200} {
		random := rand.New(rand.NewPCG(1, 2))
		drawSpan := func() keys.Span {
			start := random.IntN(startCount)
			return keys.Span{Start: []byte{byte(start)}, End: []byte{byte(start + 1 + random.IntN(20))}}
		}
		var tree intervalTree[int]
		var nodes []*intervalNode[int]
		for value := range 2000 {
			nodes = append(nodes, &intervalNode[int]{})
			tree.insert(nodes[len(nodes)-1], drawSpan(), value)
			if index := random.IntN(2 * len(nodes)); index < len(nodes) {
				tree.remove(nodes[index])
				nodes = slices.Delete(nodes, index, index+1)
			}
			query := drawSpan()
			if value%2 == 0 {
				query.End = nil
			}
			var expected, actual []int
			for _, node := range nodes {
				if node.span.Contains(query.Start) || query.End != nil && node.span.Overlaps(query) {
					expected = append(expected, node.value)
				}
			}
			tree.visitOverlaps(query, func(found int) bool {
				actual = append(actual, found)
				return true
			})
			slices.Sort(actual)
			require.Equal(t, expected, actual)
		}
		require.Less(t, getHeight(tree.root), 40)
	}
}

// One transaction locks a range and writes into it, while 2,000 others hold range locks in the same index.
func BenchmarkRangeLockAmongMany(b *testing.B) {
	newRange := func(number int64) Range {
		start := keys.AppendInteger(keys.AppendPrefix(nil, keys.FirstUserID, keys.FirstUserID), number)
		return Range{Read: Read{Span: keys.Span{Start: start, End: keys.PrefixEnd(start)}, Columns: row.AllColumns}, Mode: UpdateRange}
	}
	table, request := New(func(ShardSet) {}), newRange(2001)
	for number := range int64(2000) {
		table.GrantRange(&Owner{}, newRange(2*number))
	}
	for b.Loop() {
		owner := &Owner{}
		table.FindRangeBlocker(owner, &request)
		table.GrantRange(owner, request)
		table.VisitReaders(owner, nil, request.Span.Start, &Write{Columns: row.AllColumns}, true, func(*Owner) bool { return true })
		table.End(owner)
	}
}

package row

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLatestAssignmentWinsInAnyOrderAndGrouping(t *testing.T) {
	newDelta := func(field []byte, commit, start uint64) []byte {
		delta := append(AppendInteger(nil, 1, 1), field...)
		assigned, _ := DecodeField(field)
		return CommitAssignments(AppendBytes(delta, OrderColumn, AppendOrder(nil, assigned.Column, start, 1)), commit)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		versions := [][]byte{
			AppendInteger(AppendInteger(nil, 1, 10), 3, 100),
			newDelta(AppendBytes(nil, 2, []byte("earlier")), 5, 4),
			newDelta(AppendNull(nil, 2), 7, 1),
			newDelta(AppendBytes(nil, 2, []byte("latest")), 7, 2),
			newDelta(AppendInteger(nil, 3, 8), 4, 3),
			newDelta(AppendInteger(nil, 3, 9), 9, 0),
		}
		random.Shuffle(len(versions)-1, func(i, j int) { versions[i+1], versions[j+1] = versions[j+1], versions[i+1] })
		for len(versions) > 1 {
			index := random.IntN(len(versions) - 1)
			versions[index+1] = AppendSum(nil, versions[index], versions[index+1])
			versions = append(versions[:index], versions[index+1:]...)
		}
		require.EqualValues(t, 15, FindField(versions[0], 1).Integer)
		require.Equal(t, "latest", string(FindField(versions[0], 2).Bytes))
		require.EqualValues(t, 9, FindField(versions[0], 3).Integer)
	}
}

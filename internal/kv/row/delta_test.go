package row

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// newStoredAssignment returns the delta in which format version 6 has assigned field, as it is after its commit.
func newStoredAssignment(field []byte, commit, start uint64) []byte {
	assigned, _ := DecodeField(field)
	order := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 8), start), 1)
	return CommitAssignments(AppendBytes(field, OrderColumn, AppendBytes(nil, assigned.Column, order)), commit)
}

// listSums returns the sum of versions for every placement of parentheses.
func listSums(versions [][]byte) (sums [][]byte) {
	if len(versions) == 1 {
		return versions
	}
	for split := 1; split < len(versions); split++ {
		for _, older := range listSums(versions[:split]) {
			for _, newer := range listSums(versions[split:]) {
				sums = append(sums, AppendSum(nil, older, newer))
			}
		}
	}
	return sums
}

func TestAssignmentsAndAdditionsHaveOneSumInEveryGrouping(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		values, latestCommits := map[ColumnID]int64{1: 10, 2: 20, 3: 30}, map[ColumnID]uint64{}
		versions := [][]byte{AppendInteger(AppendInteger(AppendInteger(nil, 1, 10), 2, 20), 3, 30)}
		for _, commit := range rapid.Permutation([]uint64{1, 2, 3, 4, 5, 6}).Draw(t, "commits") {
			column, value := rapid.SampledFrom([]ColumnID{1, 2, 2, 2, 3}).Draw(t, "column"), rapid.Int64Range(-300, 300).Draw(t, "value")
			delta := AppendInteger(nil, column, value)
			if rapid.Bool().Draw(t, "isAddition") {
				values[column] += value
			} else if delta = newStoredAssignment(delta, commit, 1); commit > latestCommits[column] {
				values[column], latestCommits[column] = value, commit
			}
			versions = append(versions, delta)
		}
		sums := listSums(versions)
		for _, sum := range sums {
			for column, expected := range values {
				require.Equal(t, expected, FindField(sum, column).Integer, "column %d", column)
			}
			require.Equal(t, sums[0], sum)
		}
	})
}

func TestAdditionSurvivesSumWithSupersededAssignment(t *testing.T) {
	latest := newStoredAssignment(AppendInteger(nil, 1, 5), 2, 1)
	for _, field := range [][]byte{AppendInteger(nil, 1, 100), AppendNull(nil, 1), AppendBytes(nil, 1, []byte("NaN"))} {
		for _, sum := range listSums([][]byte{AppendInteger(nil, 1, 0), latest, newStoredAssignment(field, 1, 1), AppendInteger(nil, 1, -1)}) {
			require.Equal(t, Field{Column: 1, Kind: Integer, Integer: 4}, FindField(sum, 1))
		}
	}
}

func TestLatestAssignmentWinsInAnyOrderAndGrouping(t *testing.T) {
	newDelta := func(field []byte, commit, start uint64) []byte {
		return append(AppendInteger(nil, 1, 1), newStoredAssignment(field, commit, start)...)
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

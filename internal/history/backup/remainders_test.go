package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
)

func TestLargeRemainderSpansObjects(t *testing.T) {
	remainders := []string{"a", "0123456789", "", "bcde"}
	checkpoint := &nodestate.Checkpoint{}
	for _, remainder := range remainders {
		checkpoint.Partitions = append(checkpoint.Partitions, &nodestate.OwnedImage{Range: &cluster.Range{}, Image: &lsm.Image{Remainder: []byte(remainder)}})
	}
	var decoded []*nodestate.Checkpoint
	for _, object := range splitRemainders(checkpoint, 4) {
		for _, owned := range object.Partitions {
			require.LessOrEqual(t, len(owned.Image.Remainder), 4)
		}
		encoded, err := object.MarshalVT()
		require.NoError(t, err)
		decoded = append(decoded, &nodestate.Checkpoint{})
		require.NoError(t, decoded[len(decoded)-1].UnmarshalVT(encoded))
	}
	require.Len(t, decoded, 3)
	images, err := joinRemainders(decoded)
	require.NoError(t, err)
	require.Len(t, images, len(remainders))
	for index, owned := range images {
		require.Equal(t, remainders[index], string(owned.Image.Remainder))
	}
}

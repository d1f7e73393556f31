package lsm

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMissDoesNotWaitForABackgroundLoad(t *testing.T) {
	c, address := newCache(1<<20), blockAddress{length: 1}
	var pending []*load
	for _, test := range []struct{ isBackground, isClaimed bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
		loads, claimed := c.claimLoads([]blockAddress{address}, test.isBackground)
		require.Equal(t, test.isClaimed, len(claimed) == 1)
		pending = append(pending, loads...)
	}
	first := &block{}
	c.completeLoad(address, first, nil, false)
	c.completeLoad(address, &block{}, nil, false)
	for _, completed := range pending {
		<-completed.done
		require.Same(t, first, completed.block)
	}
}

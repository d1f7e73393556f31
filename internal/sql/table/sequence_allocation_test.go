package table

import (
	"context"
	"io"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/kvtest"
	"spate/internal/sql/catalog"
)

// lostReplyDB runs each call, then afterCall, and loses the reply.
type lostReplyDB struct {
	kv.DB
	afterCall func()
}

func (d lostReplyDB) CallOwner(ctx context.Context, key []byte, arguments []int64) ([]int64, error) {
	if _, err := d.DB.CallOwner(ctx, key, arguments); err != nil {
		return nil, err
	}
	d.afterCall()
	return nil, io.ErrUnexpectedEOF
}

func TestRepeatedAllocationOverlapsNoOtherBlock(t *testing.T) {
	sequence := catalog.Sequence{Increment: 1, Minimum: 1, Maximum: math.MaxInt64, Cache: 1, Initial: catalog.SequenceState{Value: 1}}
	allocateBlock := func(db kv.DB, size int64, latest block) block {
		a := allocation{sequence: sequence, request: blockRequest{neededCount: 1, size: size, latest: latest, now: time.Now()}}
		require.NoError(t, NewSequences(db).allocateAtOwner(&a))
		return a.allocated
	}
	db := kvtest.New()
	expired := allocateBlock(db, 5, block{})
	expired.usedCount = 3
	var other block
	repeated := allocateBlock(lostReplyDB{db, func() { other = allocateBlock(db, 1, block{}) }}, 1, expired)
	require.EqualValues(t, 5, other.first)
	require.EqualValues(t, 6, repeated.first)
}

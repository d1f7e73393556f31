package slab

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlicesNeverOverlap(t *testing.T) {
	var s Slab
	var clones [][]byte
	for length := range 2 * maxSharedBytes {
		clones = append(clones, s.Clone(bytes.Repeat([]byte{byte(length)}, length)))
	}
	for _, clone := range clones {
		_ = append(clone, 0xff, 0xff)
	}
	for length, clone := range clones {
		require.Equal(t, bytes.Repeat([]byte{byte(length)}, length), clone)
	}
	require.Nil(t, s.Clone(nil))
}

package kv

import (
	"encoding/binary"
	"math"

	"github.com/cespare/xxhash/v2"

	"spate/internal/kv/row"
)

// Sample is a random subset of all keys. Seed maps each key to a number in [0, 1), and the subset has those in [Start, End).
type Sample struct {
	Seed       uint64
	Start, End float64
}

const (
	// sampleElement is the KeyCondition.Element of a Sample.
	sampleElement      = math.MaxInt32
	sampleOperandBytes = 24
)

// NewCondition returns the condition that accepts the keys of s.
func (s Sample) NewCondition() KeyCondition {
	operand := make([]byte, 0, sampleOperandBytes)
	for _, number := range []uint64{s.Seed, uint64(s.Start * (1 << 63)), uint64(s.End * (1 << 63))} {
		operand = binary.LittleEndian.AppendUint64(operand, number)
	}
	return KeyCondition{Element: sampleElement, Operand: operand, Accepted: row.Equal}
}

// compareWithSample returns row.Equal if key belongs to the Sample in operand.
func compareWithSample(key, operand []byte) row.Ordering {
	var seeded [8]byte
	binary.LittleEndian.PutUint64(seeded[:], xxhash.Sum64(key)^binary.LittleEndian.Uint64(operand))
	if hash := xxhash.Sum64(seeded[:]) >> 1; hash >= binary.LittleEndian.Uint64(operand[8:]) && hash < binary.LittleEndian.Uint64(operand[16:]) {
		return row.Equal
	}
	return row.Greater
}

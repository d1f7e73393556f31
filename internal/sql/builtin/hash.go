package builtin

import (
	"encoding/binary"
	"math/bits"

	"spate/internal/sql/types"
)

// Applications derive advisory lock keys and shard numbers from these, so they equal PostgreSQL's.
func init() {
	define("hashtext(text) int4", func(_ Session, text value) (value, error) {
		return types.NewInt(int64(int32(computeJenkinsHash(text.Bytes(), 0)))), nil
	})
	define("hashtextextended(text, int8) int8", func(_ Session, text, seed value) (value, error) {
		return types.NewInt(int64(computeJenkinsHash(text.Bytes(), uint64(seed.Int())))), nil
	})
}

// computeJenkinsHash is Bob Jenkins's lookup3 in PostgreSQL's variant for little-endian machines.
func computeJenkinsHash(data []byte, seed uint64) uint64 {
	initial := uint32(0x9e3779b9+3923095) + uint32(len(data))
	state := [3]uint32{initial, initial, initial}
	mix := func() {
		for step, rotation := range [...]int{4, 6, 8, 16, 19, 4} {
			a, b, c := &state[step%3], &state[(step+1)%3], &state[(step+2)%3]
			*a = (*a - *c) ^ bits.RotateLeft32(*c, rotation)
			*c += *b
		}
	}
	add := func(block []byte) {
		for index := range state {
			state[index] += binary.LittleEndian.Uint32(block[4*index:])
		}
	}
	if seed != 0 {
		state[0], state[1] = state[0]+uint32(seed>>32), state[1]+uint32(seed)
		mix()
	}
	for ; len(data) >= 12; data = data[12:] {
		add(data)
		mix()
	}
	var last [12]byte // Byte 8 stays zero.
	copy(last[9:], data[copy(last[:8], data):])
	add(last[:])
	for step, rotation := range [...]int{14, 11, 25, 16, 4, 14, 24} {
		target, source := &state[(step+2)%3], state[(step+1)%3]
		*target = (*target ^ source) - bits.RotateLeft32(source, rotation)
	}
	return uint64(state[1])<<32 | uint64(state[2])
}

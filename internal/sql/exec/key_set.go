package exec

import (
	"spate/internal/base/spill"
	"spate/internal/sql/table"
)

// minSpilledSetBytes is the memory of a keySet below which a file would save nothing.
const minSpilledSetBytes = 64 << 10

// keySet is a set of encoded keys. Once its statement uses half of its memory, further keys go to a temporary file.
type keySet struct {
	keyTable
	// pool is nil until then. overflowBytes is the part of it that the file could not take.
	pool          *spill.Pool
	spilled       spill.Map
	overflowBytes int
	// staysInMemory prevents the file.
	staysInMemory bool
}

func (s *keySet) reset(f *Frame) {
	if s.keyTable.reset(f); s.pool != nil {
		s.spilled.Clear(s.pool)
		s.pool, s.overflowBytes = nil, 0
	}
}

// addKey adds s.key.
func (s *keySet) addKey(f *Frame) (isNew bool, err error) {
	if e := f.Execution; s.pool == nil && !s.staysInMemory && s.bytes >= minSpilledSetBytes && e.MemoryBytes > e.MemoryLimit/2 {
		s.pool = e.Host.GetSpillOptions().NewPool()
	}
	if s.pool == nil {
		_, isNew, err = s.add(f)
		return isNew, err
	} else if _, found := s.find(); found {
		return false, nil
	}
	previous, err := s.spilled.SwapValue(s.pool, spill.Entry{Key: spill.NewDigest(s.key), Value: 1})
	if err != nil {
		return false, table.NewSpillError(err)
	}
	addedBytes := s.pool.GetMemoryBytes() - s.overflowBytes
	s.overflowBytes += addedBytes
	return previous == 0, s.reserve(f, addedBytes)
}

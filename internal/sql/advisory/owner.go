package advisory

import (
	"encoding/binary"
	"hash/fnv"
	"math"
)

// Owner identifies a session and a stage of its locks. A session recognizes its grants of earlier generations by their
// tokens. If it does not have such a lock, the grant's reply was lost or its release is late, so it may delete the grant.
type Owner struct {
	// ID is random.
	ID uint64
	// Generation advances whenever the session's locks change, or a reply that could change them is lost. It wraps.
	Generation uint16
}

func (o Owner) getFirstToken(tuple string) uint64 {
	hash := fnv.New64a()
	hash.Write(binary.BigEndian.AppendUint64([]byte(tuple), o.ID))
	return hash.Sum64()
}

// getToken returns the token for a new grant of the lock on tuple.
func (o Owner) getToken(tuple string) uint64 { return o.getFirstToken(tuple) + uint64(o.Generation) }

// isOwnToken reports whether getToken has returned token, in this generation or an earlier one. A request that the
// proxy has given up therefore cannot delete the grant of its rerun.
func (o Owner) isOwnToken(tuple string, token uint64) bool {
	generation := token - o.getFirstToken(tuple)
	return generation <= math.MaxUint16 && int16(o.Generation-uint16(generation)) >= 0
}

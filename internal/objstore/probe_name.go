package objstore

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"regexp"
	"time"
)

// ProbeLifetime is the age from which an object with a ProbeID in its name is collected.
const ProbeLifetime = 30 * 24 * time.Hour

// ProbeID is the Unix time of its creation in seconds, and 8 random bytes.
type ProbeID [16]byte

// NewProbeID returns an unused ID.
func NewProbeID() (id ProbeID) {
	binary.BigEndian.PutUint64(id[:], uint64(time.Now().Unix()))
	_, _ = rand.Read(id[8:]) // never fails
	return id
}

// NewProbeName returns an unused name for a temporary object.
func NewProbeName() string {
	id := NewProbeID()
	return ProbePrefix + hex.EncodeToString(id[:])
}

// GetMarkerName returns the name of the object by which the process with id shows that it uses a store.
func (id ProbeID) GetMarkerName() string { return ProbePrefix + "marker-" + hex.EncodeToString(id[:]) }

var probeNamePattern = regexp.MustCompile(`^` + ProbePrefix + `(?:marker-)?([0-9a-f]{16})[0-9a-f]{16}`)

// IsExpiredProbe reports whether name has a ProbeID whose time differs from the current one by more than ProbeLifetime. That includes
// the markers of releases before 0.6.0, which are all random.
func IsExpiredProbe(name string) bool {
	match := probeNamePattern.FindStringSubmatch(name)
	if match == nil {
		return false
	}
	encoded, _ := hex.DecodeString(match[1]) // The pattern admits only valid text.
	seconds, now := binary.BigEndian.Uint64(encoded), uint64(time.Now().Unix())
	return max(seconds, now)-min(seconds, now) > uint64(ProbeLifetime/time.Second)
}

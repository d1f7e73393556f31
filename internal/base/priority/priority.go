// Package priority holds the order in which the storage client and the built-in store serve requests (invariant I15).
package priority

import "slices"

// Class is the priority of a request. A lower value is served first.
type Class int

const (
	// Control is for the cluster state, seals and probes.
	Control Class = iota
	// Log is for log slots, segments and checkpoints.
	Log
	// Read is for the reads for which a client waits.
	Read
	// Background is for warming, flushes, compaction, repair and deletes.
	Background
	// ClassCount is the number of classes.
	ClassCount
)

// Header is the HTTP header that names the class of a request. Other stores ignore it.
const Header = "Spate-Priority"

var classNames = [ClassCount]string{"control", "log", "read", "background"}

func (c Class) String() string { return classNames[c] }

// ParseClass is the inverse of String. Any other name, such as that of an absent header, gives Read.
func ParseClass(name string) Class {
	if index := slices.Index(classNames[:], name); index >= 0 {
		return Class(index)
	}
	return Read
}

package wire

import "time"

// ReleaseTimeout bounds the wait of a transaction that has ended for a node that does not respond.
const ReleaseTimeout = 250 * time.Millisecond

const (
	// UnavailableTimeout bounds one operation's wait for a partition's owner. With the proxy's own
	// handling, a request waits at most 2 s (I12).
	UnavailableTimeout = 1500 * time.Millisecond
	RerouteDelay       = 4 * time.Millisecond
)

// SweepInterval is the period in which a node checks its transactions for timeouts.
const SweepInterval = 50 * time.Millisecond

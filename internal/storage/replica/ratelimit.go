package replica

import (
	"math"
	"time"

	"golang.org/x/time/rate"
)

// newRateLimit allows a burst of one second. 0 means no limit.
func newRateLimit(perSecond float64) *rate.Limiter {
	if perSecond == 0 {
		return rate.NewLimiter(rate.Inf, 0)
	}
	return rate.NewLimiter(rate.Limit(perSecond), int(math.Ceil(perSecond)))
}

// chargeRateLimit counts op against this node's share of the request rates. A delete is never refused, but each of
// its names takes the place of a PUT.
func (n *Node) chargeRateLimit(op *operation) error {
	isAllowed := true
	switch op.kind {
	case opPut:
		isAllowed = n.writeLimit.Allow()
	case opLookup:
		isAllowed = n.readLimit.Allow()
	case opDelete:
		now := time.Now()
		for range op.names {
			n.writeLimit.ReserveN(now, 1)
		}
	}
	if !isAllowed {
		return ErrRateExceeded
	}
	return nil
}

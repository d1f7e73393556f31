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

// chargeRateLimit counts op against this node's share of the request rates. Each name of a delete counts as a write.
func (n *Node) chargeRateLimit(op *operation) error {
	isAllowed := true
	switch op.kind {
	case opPut:
		isAllowed = n.writeLimit.Allow()
	case opLookup:
		isAllowed = n.readLimit.Allow()
	case opDelete:
		isAllowed = n.writeLimit.AllowN(time.Now(), min(len(op.names), n.writeLimit.Burst()))
	}
	if !isAllowed {
		return ErrRateExceeded
	}
	return nil
}

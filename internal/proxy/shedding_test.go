package proxy

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"spate/internal/admission"
)

func TestFirstAttemptsAreRefusedEarlyOnlyIfRetriesReturnLate(t *testing.T) {
	const connectionCount = 100
	for name, c := range map[string]struct {
		retryDelay, timeSinceRetry time.Duration
		expected                   admission.Shedding
	}{
		"short wait in the pool": {admission.MaxDelay / 2, 0, admission.ShedRetries},
		"long wait in the pool":  {admission.MaxDelay, 0, admission.ShedAll},
		"no recent retry":        {0, time.Second, admission.ShedAll},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := &router{counters: &Counters{}}
			r.nodes.Store(&[]*node{{}})
			r.counters.OpenConnections.Store(connectionCount)
			r.held.firstAttemptCount.Store(connectionCount)
			r.held.allowShedding(time.Now())
			r.refusals.addRefusal(1, time.Now(), time.Now())
			time.Sleep(c.retryDelay)
			r.refusals.takeRefusal(1, time.Now())
			time.Sleep(c.timeSinceRetry)
			assert.Equal(t, c.expected, r.getShedding(connectionCount), name)
		})
	}
}

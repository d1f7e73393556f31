package proxy_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"spate/internal/base/delay"
	"spate/internal/objstore"
	"spate/internal/objstore/memstore"
	"spate/internal/sim"
)

const injectedDelay = 400 * time.Millisecond

// delayFault makes the next request for row id of counters wait about injectedDelay.
type delayFault func(t *testing.T, p *testProxy, id int64)

func holdRowLock(t *testing.T, p *testProxy, id int64) {
	holder := p.connect(t)
	execute(t, holder, "BEGIN")
	execute(t, holder, "UPDATE counters SET total = 9 WHERE id = $1", id)
	time.AfterFunc(injectedDelay, func() { _ = holder.Close(t.Context()) })
}

func delayLogWrites(t *testing.T, p *testProxy, id int64) {
	owner := findOwner(t, p, id).Process
	p.cluster.AddStoreHook(func(process *sim.Process, request memstore.Request) error {
		if process == owner && request.Operation == objstore.OpPut && request.Phase == memstore.BeforeEffect {
			time.Sleep(injectedDelay)
		}
		return nil
	})
}

func sumIncreases(before, after map[uint64]delay.Sum) (durations delay.Durations) {
	for node, sum := range after {
		for cause, microseconds := range sum.Microseconds {
			durations[cause] += time.Duration(microseconds-before[node].Microseconds[cause]) * time.Microsecond
		}
	}
	return durations
}

func TestSlowRequestIsChargedToItsCauseAndNode(t *testing.T) {
	const localRow, remoteRow = 1, 99
	const update = "UPDATE counters SET total = 2 * total + 1 WHERE id = 1; UPDATE counters SET total = 2 * total + 1 WHERE id = 99"
	for cause, test := range map[delay.Cause]struct {
		injectFault delayFault
		id          int64
	}{
		delay.Lock: {holdRowLock, localRow}, delay.RemoteLock: {holdRowLock, remoteRow},
		delay.Log: {delayLogWrites, localRow}, delay.RemoteLog: {delayLogWrites, remoteRow},
	} {
		t.Run(cause.String(), func(t *testing.T) {
			runWithProxy(t, 2, func(t *testing.T, p *testProxy) {
				conn := p.connect(t)
				createSpreadTable(t, p, conn)
				execute(t, conn, update)
				test.injectFault(t, p, test.id)
				_, before := p.counters.Delays.GetSums()
				start := time.Now()
				execute(t, conn, update)
				elapsed := time.Since(start)

				_, after := p.counters.Delays.GetSums()
				durations := sumIncreases(before, after)
				assert.InDelta(t, elapsed, durations.GetTotal(), float64(20*time.Millisecond), durations.Describe())
				owner := findOwner(t, p, test.id).ID
				assert.Greater(t, after[owner].Microseconds[cause]-before[owner].Microseconds[cause], uint64(injectedDelay.Microseconds()*3/4), durations.Describe())
			})
		})
	}
}

func TestFailoverIsChargedToMoveAndRetry(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		const update = "UPDATE counters SET total = total + 1 WHERE id = $1"
		conn := p.connect(t)
		createSpreadTable(t, p, conn)
		for id := range 100 {
			execute(t, conn, update, id)
		}
		_, before := p.counters.Delays.GetSums()
		findOwner(t, p, 99).Process.Kill(true)
		start := time.Now()
		execute(t, conn, update, 99)
		elapsed := time.Since(start)
		_, after := p.counters.Delays.GetSums()
		durations := sumIncreases(before, after)
		assert.InDelta(t, elapsed, durations.GetTotal(), float64(20*time.Millisecond), durations.Describe())
		assert.Greater(t, durations[delay.Move]+durations[delay.Retry], elapsed/2, durations.Describe())
	})
}

func TestWaitForPausedNodeIsChargedToThatNode(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		const update = "UPDATE counters SET total = total + 1 WHERE id = $1"
		conn := p.connect(t)
		createSpreadTable(t, p, conn)
		for id := range 100 {
			execute(t, conn, update, id)
		}
		_, before := p.counters.Delays.GetSums()
		owner := findOwner(t, p, 99)
		owner.Process.Pause(false)
		start := time.Now()
		execute(t, conn, update, 99)
		elapsed := time.Since(start)
		_, after := p.counters.Delays.GetSums()
		durations := sumIncreases(before, map[uint64]delay.Sum{owner.ID: after[owner.ID]})
		assert.Greater(t, durations.GetTotal(), elapsed/2, durations.Describe())
	})
}

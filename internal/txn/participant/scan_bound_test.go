package participant

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"spate/internal/admission"
	"spate/internal/txn/host"
	"spate/internal/txn/wire"
)

func TestScanBatchesAreSmallOnlyWhileLongStatementsWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		idle := make(chan struct{})
		scheduler := admission.NewScheduler(admission.Config{WaitForIdle: func() { <-idle }})
		p := &participant{engine: &Engine{Host: host.NewHost(t.Context(), host.Config{Scheduler: scheduler})}}
		getBound := func(isCoordinatorBusy bool) int {
			synctest.Wait()
			return p.scaleBatchBound(&request{Request: wire.Request{Operation: &wire.Operation{IsCoordinatorBusy: isCoordinatorBusy}}}, p.engine.GetMaxScanEntries())
		}
		var task admission.Task
		task.Initialize(t.Context(), scheduler, nil)
		go task.YieldAfter(time.Second)
		assert.Equal(t, p.engine.GetMaxScanEntries()/busyScanDivisor, getBound(false))
		close(idle)
		assert.Equal(t, p.engine.GetMaxScanEntries(), getBound(false))
		assert.Equal(t, p.engine.GetMaxScanEntries()/busyScanDivisor, getBound(true))
	})
}

package txn

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"spate/internal/admission"
)

func TestScanBatchesAreSmallOnlyWhileLongStatementsWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		idle := make(chan struct{})
		scheduler := admission.NewScheduler(admission.Config{WaitForIdle: func() { <-idle }})
		p := &participant{engine: &Engine{Config: Config{Scheduler: scheduler}}}
		getBound := func(isCoordinatorBusy bool) int {
			synctest.Wait()
			return p.scaleBatchBound(&request{Operation: &Operation{IsCoordinatorBusy: isCoordinatorBusy}}, maxScanEntries)
		}
		var task admission.Task
		task.Initialize(t.Context(), scheduler, nil)
		go task.YieldAfter(time.Second)
		assert.Equal(t, maxScanEntries/busyScanDivisor, getBound(false))
		close(idle)
		assert.Equal(t, maxScanEntries, getBound(false))
		assert.Equal(t, maxScanEntries/busyScanDivisor, getBound(true))
	})
}

package controller

import (
	"context"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/controller/liveness"
	"spate/internal/objstore"
)

const (
	// storeReportInterval is the time between two log messages about a store that can lose data.
	storeReportInterval = 10 * time.Second
	// atomicityCheckInterval is the time between two routine races of conditional creates.
	atomicityCheckInterval = 10 * time.Minute
)

// runStoreChecks reports a store that has become unsafe. Every seal is preceded by a race of its own, so the routine
// ones only warn earlier, and an idle cluster is spared their PUTs.
func (l *leader) runStoreChecks() {
	checkedAt, previousVersion := time.Now(), uint64(0)
	for ctxtime.Sleep(l.ctx, storeReportInterval) {
		version := l.client.GetView().Version
		if version != previousVersion && time.Since(checkedAt) >= atomicityCheckInterval {
			checkedAt = time.Now()
			_ = l.checkAtomicity() // CheckSafety reports a violation
		}
		previousVersion = version
		if err := objstore.NewReliable(l.Store).CheckSafety(); err != nil {
			l.Logger.Error("object storage is unsafe", "error", err)
		}
	}
}

// checkAtomicity fails if a seal could replace a slot that its writer creates at the same time.
func (l *leader) checkAtomicity() error {
	return objstore.NewReliable(l.Store).CheckAtomicity(l.ctx)
}

// probeWrite tells the failure detector whether storage accepts a write.
func (l *leader) probeWrite() {
	ctx, cancel := context.WithTimeout(l.ctx, liveness.ProbeTimeout)
	defer cancel()
	err := l.writeProbeObject(ctx, objstore.ProbePrefix)
	l.monitor.updateDetector(func(detector *liveness.Detector) { detector.ObserveWrite(time.Now(), err == nil) })
}

// writeProbeObject overwrites an object in directory. After a throttled PUT it first waits, which limits the rate of the probes.
func (l *leader) writeProbeObject(ctx context.Context, directory string) error {
	_, err, _ := l.probeWrites.Do(directory, func() (any, error) {
		if objstore.NewReliable(l.Store).WasThrottledSince(objstore.OpPut, time.Now().Add(-storeReportInterval)) {
			ctxtime.Sleep(ctx, liveness.ProbeTimeout/2)
		}
		return l.Store.Put(objstore.WithFinalThrottling(ctx), directory+"write-probe", []byte{0}, objstore.Condition{DiscardsReplaced: true})
	})
	return err
}

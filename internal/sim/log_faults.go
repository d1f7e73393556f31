package sim

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"spate/internal/engine/wal"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

// logFaultCounters counts the faults of this file that depend on the state of a run.
type logFaultCounters struct{ LostEntries, InterruptedSealers atomic.Int64 }

// addTemporaryHook returns the function that disables hook.
func (f *faultInjector) addTemporaryHook(hook StoreHook) func() {
	var isDisabled atomic.Bool
	f.AddStoreHook(func(p *Process, request memstore.Request) error {
		if isDisabled.Load() {
			return nil
		}
		return hook(p, request)
	})
	return func() { isDisabled.Store(true) }
}

// degradeRequests delays or fails the requests that match, either all before their effect or all after it.
// The returned function also waits for the requests that are being delayed.
func (f *faultInjector) degradeRequests(matches func(memstore.Request) bool) func() {
	phase := pickRandom(f.random, []memstore.Phase{memstore.BeforeEffect, memstore.AfterEffect})
	maxDelay := pickRandom(f.random, []time.Duration{0, 0, 300 * time.Millisecond, 3 * time.Second})
	var mu sync.Mutex
	random := rand.New(rand.NewPCG(f.random.Uint64(), 0))
	var delayedUntil time.Time
	disable := f.addTemporaryHook(func(_ *Process, request memstore.Request) error {
		if request.Phase != phase || !matches(request) {
			return nil
		} else if maxDelay == 0 {
			return memstore.ErrInjected
		}
		mu.Lock()
		delay := time.Duration(random.Int64N(int64(maxDelay)))
		if delay > time.Until(delayedUntil) {
			delayedUntil = time.Now().Add(delay)
		}
		mu.Unlock()
		time.Sleep(delay)
		return nil
	})
	return func() {
		disable()
		mu.Lock()
		remaining := time.Until(delayedUntil)
		mu.Unlock()
		time.Sleep(remaining)
	}
}

// degradeRingReplica affects one entry of every position, so that slots use their third entry and PUTs outlast a lap.
func (f *faultInjector) degradeRingReplica() func() {
	replica := f.random.IntN(objstore.ReplicaCount)
	return f.degradeRequests(func(request memstore.Request) bool {
		node, position, isEntry := layout.Slot.ParseName(request.Name)
		return isEntry && request.Name == wal.ListEntryNames(node, position)[replica]
	})
}

// degradeLogWrites makes writers read their slots back, or fills their rings with unarchived slots.
func (f *faultInjector) degradeLogWrites() func() {
	kind := pickRandom(f.random, []layout.Kind{layout.Slot, layout.Segment})
	return f.degradeRequests(func(request memstore.Request) bool {
		_, _, isOfKind := kind.ParseName(request.Name)
		return isOfKind && request.Operation == objstore.OpPut && request.Err == nil
	})
}

// killNodeAndLoseEntry deletes one entry of the last durable slot of a node.
func (f *faultInjector) killNodeAndLoseEntry() func() {
	nodes := slices.DeleteFunc(f.ListNodes(), func(node *Node) bool { return node.Process.IsDead() || node.GetDurableSlot() == 0 })
	if len(nodes) == 0 {
		return nil
	}
	node := pickRandom(f.random, nodes)
	node.Process.Kill(true)
	names := wal.ListEntryNames(node.ID, node.GetDurableSlot()-1)
	if f.Store.Delete(f.ctx, []string{pickRandom(f.random, names[:objstore.QuorumSize])}) == nil {
		f.logFaults.LostEntries.Add(1)
	}
	return nil
}

// interruptSealer gets a running node sealed. It pauses the sealer after one PUT, so that another controller continues the seal.
func (f *faultInjector) interruptSealer() func() {
	var sealer atomic.Pointer[Process]
	heal := f.cutFromControllers()
	disable := f.addTemporaryHook(func(p *Process, request memstore.Request) error {
		_, _, isEntry := layout.Slot.ParseName(request.Name)
		isSeal := isEntry && request.Operation == objstore.OpPut && request.Condition != objstore.Condition{} && slices.Contains(f.ListControllers(), p)
		if isSeal && request.Phase == memstore.BeforeEffect && !sealer.CompareAndSwap(nil, p) && sealer.Load() == p && !p.IsPaused() {
			p.Pause(false)
			f.logFaults.InterruptedSealers.Add(1)
		}
		return nil
	})
	return func() {
		disable()
		heal()
		if p := sealer.Load(); p != nil {
			p.Resume()
		}
	}
}

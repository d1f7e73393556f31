package txn

import (
	"runtime"

	"spate/internal/keys"
	"spate/internal/nodestate"
	"spate/internal/partition"
)

// maxTouchedKeys keeps what one operation touches within the processor's cache.
const maxTouchedKeys = 64

// touchRows shortens the time for which op will hold Engine.mu. It must not hold that mutex. With one processor nobody waits for
// the mutex, and the second lookup would only cost time.
func (e *Engine) touchRows(op *request) {
	if !isAccess(op.Kind) && len(op.preceding) == 0 || op.IsLarge || runtime.GOMAXPROCS(0) == 1 {
		return
	}
	for index := range op.preceding {
		e.touchRows(&op.preceding[index].request)
	}
	if op.Kind == Operation_SCAN {
		e.Files.TouchSpan(keys.Span{Start: op.SpanStart, End: op.SpanEnd}, op.IsReverse)
	}
	for _, key := range op.Keys[:min(len(op.Keys), maxTouchedKeys)] {
		e.Files.TouchKey(key)
	}
	var write nodestate.Write
	var err error
	for rest, count := op.Writes, 0; len(rest) > 0 && count < maxTouchedKeys && err == nil; count++ {
		rest, err = nodestate.DecodeWrite(rest, &write)
		if err == nil && write.MustNotExist {
			e.Files.TouchKey(write.Key)
		}
	}
}

// listViews requires e.mu.
func (e *Engine) listViews() []*partition.View {
	views := make([]*partition.View, len(e.state.Partitions))
	for index, owned := range e.state.Partitions {
		views[index] = owned.GetView()
	}
	return views
}

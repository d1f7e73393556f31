package proxy

import (
	"sync"

	"spate/internal/base/cpu"
	"spate/internal/protocol"
)

// A client runs for a few microseconds every few tens of milliseconds, so its state is never in the CPU's cache. What a
// typical request needs is therefore a part of the client, and is prefetched as a whole, or comes from a pool.
// See journal/decisions/proxy-cpu.md.
const (
	inlineParameterCount  = 8
	inlineBufferBytes     = 128
	prefetchedBufferBytes = 256
)

// inlineStorage holds the first arrays of a client's slices, and its first step.
type inlineStorage struct {
	steps      [1]step
	queries    [1]*query
	messages   [1]*protocol.Step
	message    protocol.Step
	parameters [inlineParameterCount][]byte
	binding    [inlineBufferBytes]byte
	route      [inlineBufferBytes / 4]byte
}

// resetBatch empties the batch, and releases its buffers.
func (c *client) resetBatch() {
	s := &c.inline
	s.steps = [1]step{}
	s.queries = [1]*query{}
	s.message = protocol.Step{}
	s.messages[0] = &s.message
	c.batch = batch{steps: s.steps[:0], messages: s.messages[:0], queries: s.queries[:0]}
}

func (c *client) initializeInlineStorage() {
	s := &c.inline
	c.resetBatch()
	c.portals.spare.binding = s.binding[:0]
	c.binding.Parameters = s.parameters[:0]
	c.exchange.route = s.route[:0]
}

func (c *client) prefetch() {
	cpu.Prefetch(c)
	prefetchBuffer(c.output)
	prefetchBuffer(c.batch.deferred)
	if !c.exchange.isSentAhead {
		prefetchBuffer(c.input.buffer)
	}
}

func prefetchBuffer(buffer []byte) {
	cpu.PrefetchSlice(buffer[:min(cap(buffer), prefetchedBufferBytes)])
}

var replyPool = sync.Pool{New: func() any { return &protocol.Reply{} }}

// pooledReply is an rpc.Message that holds a reply only from its arrival until release.
type pooledReply struct{ *protocol.Reply }

// UnmarshalVT implements rpc.Message.
func (r *pooledReply) UnmarshalVT(data []byte) error {
	r.release()
	r.Reply = replyPool.Get().(*protocol.Reply)
	return r.Reply.UnmarshalVT(data)
}

// release ends the validity of the reply, its results and their Output.
func (r *pooledReply) release() {
	reply := r.Reply
	r.Reply = nil
	if reply == nil || cap(reply.Results) > maxRetainedSteps {
		return
	}
	for _, result := range reply.Results {
		if cap(result.Output) > maxRetainedBytes {
			return
		}
		*result = protocol.Result{Output: result.Output[:0]}
	}
	*reply = protocol.Reply{Results: reply.Results[:0], Delays: reply.Delays[:0]}
	replyPool.Put(reply)
}

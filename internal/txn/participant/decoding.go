package participant

import (
	"fmt"
	"slices"
	"sync"

	"spate/internal/base/slab"
	"spate/internal/txn/wire"
)

// maxPooledPrecedingCount bounds the buffered operations for which a pooled decodedRequest keeps memory.
const maxPooledPrecedingCount = 16

// decodedRequest is a request from another node, with the memory of its structures. The prepare of a payment has 5 KB of them.
type decodedRequest struct {
	request
	operation       wire.Operation
	precedingBuffer []precedingOperation
	payloads        slab.Slab
}

var decodedRequestPool = sync.Pool{New: func() any { return new(decodedRequest) }}

// decodeRequest does not retain payload.
func decodeRequest(payload []byte, node uint64) (*decodedRequest, error) {
	decoded := decodedRequestPool.Get().(*decodedRequest)
	op := &decoded.operation
	if err := op.UnmarshalVTUnsafe(decoded.payloads.Clone(payload)); err != nil {
		return nil, fmt.Errorf("decode operation: %w", err)
	}
	if !wire.IsValidOperation(op, node) {
		return nil, wire.ErrInvalidOperation
	}
	decoded.precedingBuffer = slices.Grow(decoded.precedingBuffer, len(op.Preceding))[:len(op.Preceding)]
	decoded.Operation, decoded.preceding, decoded.payloadBytes = op, decoded.precedingBuffer, len(payload)
	for index, buffered := range op.Preceding {
		if !wire.IsAccess(buffered.Kind) || !wire.IsValidOperation(buffered, node) || buffered.MayTakeOver {
			return nil, wire.ErrInvalidOperation
		}
		decoded.preceding[index].Operation, decoded.preceding[index].payloadBytes = buffered, len(payload)
		decoded.preceding[index].Decode()
	}
	for _, change := range op.CatalogChanges { // The catalog keeps each object until its own next change.
		change.Data = slices.Clone(change.Data)
	}
	decoded.Decode()
	return decoded, nil
}

// release ends the validity of r and of the operations that it carries, but not of the slices in their fields.
func (r *decodedRequest) release() {
	if len(r.Preceding) > maxPooledPrecedingCount {
		return
	}
	for _, buffered := range r.Preceding {
		*buffered = wire.Operation{}
	}
	clear(r.precedingBuffer)
	r.operation = wire.Operation{Preceding: r.Preceding[:0]}
	r.request, r.precedingBuffer = request{}, r.precedingBuffer[:0]
	decodedRequestPool.Put(r)
}

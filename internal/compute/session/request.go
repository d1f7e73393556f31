package session

import (
	"slices"
	"sync"

	"spate/internal/protocol"
)

// maxRetainedSteps bounds the steps and results that are kept for reuse.
const maxRetainedSteps = 16

// Thousands of transactions wait for storage, but few run. Only those that run or are queued hold a decoded request, so
// the requests of the pool stay in the CPU's cache.
var requestPool = sync.Pool{New: func() any { return &protocol.Request{} }}

// decodeRequest returns a request whose strings and byte slices alias encoded, which must never change.
func decodeRequest(encoded []byte) (*protocol.Request, error) {
	request := requestPool.Get().(*protocol.Request)
	return request, request.UnmarshalVTUnsafe(encoded)
}

// releaseRequest ends the validity of request and its steps, but not of their fields.
func releaseRequest(request *protocol.Request) {
	if cap(request.Steps) > maxRetainedSteps {
		return
	}
	for _, step := range request.Steps {
		*step = protocol.Step{}
	}
	*request = protocol.Request{Steps: request.Steps[:0]}
	requestPool.Put(request)
}

func hasExecution(request *protocol.Request) bool {
	return slices.ContainsFunc(request.Steps, func(step *protocol.Step) bool { return !step.IsDescribeOnly })
}

package proxy

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"spate/internal/kv/keys"
	"spate/internal/protocol/pgwire"
	"spate/internal/sql/types"
)

const (
	// windowSize is the number of recent executions from which a hint is derived.
	windowSize = 16
	// minObservations is the number of executions before the first hint.
	minObservations = 4
	// Once the window is full, one execution in sampleInterval is observed.
	sampleInterval = 256
	// Only the first elements of a route and the first parameters of a statement are considered.
	maxHintElements   = 4
	maxHintParameters = 64
)

// routePredictor finds out how the parameters of a statement determine the anchor route of its transactions,
// by comparing both over several executions. It needs no SQL analysis, so it also works for functions.
//
// A function can take different paths, so each part of the hint is decided by a majority. A wrong hint
// only makes a node run the transaction on keys of other nodes.
type routePredictor struct {
	// mayWrite is set once a node has refused protocol.Request.ForbidsWrites for a request that starts with the statement.
	mayWrite atomic.Bool
	hint     atomic.Pointer[routeHint]
	// completedHash is hashFirstStatement of the last observed execution.
	completedHash atomic.Uint64
	// confidenceCount is the number of observations, less those that a wrong hint asks to repeat.
	confidenceCount atomic.Int32

	mu     sync.Mutex
	window []observation
}

// routeHint computes a route. It is immutable.
type routeHint struct {
	group    []byte
	elements []hintElement
}

// hintElement is a constant if parameterType is nil.
type hintElement struct {
	constant      []byte
	parameter     int
	parameterType *types.Type
	isDescending  bool
}

type observation struct {
	group    []byte
	elements [][]byte
	// matches holds for each element one bit per parameter that encodes to it.
	matches [maxHintElements]uint64
}

func (l *routePredictor) needsSample() bool {
	return l.confidenceCount.Load() < windowSize || rand.Uint32N(sampleInterval) == 0
}

// appendRoute appends nothing if there is no hint, or if binding does not fit it.
func (l *routePredictor) appendRoute(buffer []byte, binding *pgwire.Binding) []byte {
	hint := l.hint.Load()
	if hint == nil {
		return buffer
	}
	route := append(buffer, hint.group...) //nolint:gocritic // buffer is returned on failure
	for index := range hint.elements {
		element := &hint.elements[index]
		if element.parameterType == nil {
			route = append(route, element.constant...)
			continue
		}
		var ok bool
		route, ok = appendParameter(route, binding, element.parameter, element.parameterType, element.isDescending)
		if !ok {
			return buffer
		}
	}
	keys.SetShard(route[len(buffer):])
	return route
}

// appendParameter appends a parameter as a tuple element.
func appendParameter(buffer []byte, binding *pgwire.Binding, index int, parameterType *types.Type, isDescending bool) (_ []byte, ok bool) {
	const maxKeyBytes = 1 << 10
	if index >= len(binding.Parameters) || len(binding.Parameters[index]) > maxKeyBytes {
		return buffer, false
	}
	value, err := parameterType.ParseWire(binding.Parameters[index], binding.ParameterFormats.IsBinary(index), nil)
	if err != nil {
		return buffer, false
	}
	return types.AppendKey(buffer, value, isDescending), true
}

func isDescending(element []byte) bool { return element[0] >= 0x80 }

// addSample records the anchor route of one execution, for which the hint had predicted a route or none.
// parameterTypes holds nil for a type that is not built in.
func (l *routePredictor) addSample(route, predicted []byte, binding *pgwire.Binding, parameterTypes []*types.Type) {
	observed := newObservation(route, binding, parameterTypes[:min(len(parameterTypes), maxHintParameters)])
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.window) == windowSize {
		l.window = slices.Delete(l.window, 0, 1)
	}
	l.window = append(l.window, observed)
	if count := l.confidenceCount.Load(); bytes.HasPrefix(route, predicted) {
		l.confidenceCount.Store(min(count+1, windowSize))
	} else {
		l.confidenceCount.Store(max(count-1, 0))
	}
	if len(l.window) >= minObservations {
		l.hint.Store(deriveHint(l.window, parameterTypes))
	}
}

func newObservation(route []byte, binding *pgwire.Binding, parameterTypes []*types.Type) observation {
	elements, _ := keys.SplitRoute(route)
	observed := observation{elements: elements[:min(len(elements), maxHintElements)]}
	if len(route) >= keys.GroupLength {
		observed.group = keys.AppendGroup(nil, keys.GetGroup(route))
	}
	var encoded []byte
	for position, element := range observed.elements {
		for index, parameterType := range parameterTypes {
			if parameterType != nil {
				encoded, _ = appendParameter(encoded[:0], binding, index, parameterType, isDescending(element))
				if bytes.Equal(encoded, element) {
					observed.matches[position] |= 1 << index
				}
			}
		}
	}
	return observed
}

// deriveHint returns nil unless most executions use one group, and a first element can be predicted.
func deriveHint(window []observation, parameterTypes []*types.Type) *routeHint {
	group, count := findMostFrequent(window, func(o *observation) []byte { return o.group })
	if 2*count <= len(window) {
		return nil
	}
	window = slices.DeleteFunc(slices.Clone(window), func(o observation) bool { return !bytes.Equal(o.group, group) })
	hint := &routeHint{group: group}
	for position := range maxHintElements {
		element, count := deriveElement(window, position, parameterTypes)
		if 4*count < 3*len(window) {
			break
		}
		hint.elements = append(hint.elements, element)
	}
	if len(hint.elements) == 0 {
		return nil
	}
	return hint
}

// deriveElement returns the best prediction of one element, and the number of observations that it fits.
// A parameter is preferred to a constant, which may only be a popular value.
func deriveElement(window []observation, position int, parameterTypes []*types.Type) (best hintElement, bestCount int) {
	constant, constantCount := findMostFrequent(window, func(o *observation) []byte {
		if position < len(o.elements) {
			return o.elements[position]
		}
		return nil
	})
	for index, parameterType := range parameterTypes[:min(len(parameterTypes), maxHintParameters)] {
		count := 0
		for _, o := range window {
			count += int(o.matches[position] >> index & 1)
		}
		if count > bestCount && parameterType != nil {
			best, bestCount = hintElement{parameter: index, parameterType: parameterType, isDescending: isDescending(constant)}, count
		}
	}
	if constantCount > bestCount {
		return hintElement{constant: constant}, constantCount
	}
	return best, bestCount
}

// findMostFrequent returns the most frequent nonempty value and its count.
func findMostFrequent(window []observation, getValue func(*observation) []byte) (best []byte, bestCount int) {
	for index := range window {
		value, count := getValue(&window[index]), 0
		for other := index; other < len(window) && len(value) > 0; other++ {
			if bytes.Equal(value, getValue(&window[other])) {
				count++
			}
		}
		if count > bestCount {
			best, bestCount = value, count
		}
	}
	return best, bestCount
}

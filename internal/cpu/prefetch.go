package cpu

import "unsafe"

const cacheLineBytes = 64

// Prefetch loads *object into the CPU's cache. Its loads do not depend on each other, so their misses overlap, unlike those
// of the code that then uses the object. Other goroutines may write to it meanwhile.
func Prefetch[T any](object *T) {
	PrefetchBytes(unsafe.Slice((*byte)(unsafe.Pointer(object)), unsafe.Sizeof(*object)))
}

// PrefetchBytes is Prefetch for a slice. Its result only keeps the compiler from removing the loads.
//
//go:noinline
//go:norace
func PrefetchBytes(data []byte) (sum byte) {
	for offset := 0; offset < len(data); offset += cacheLineBytes {
		sum += data[offset]
	}
	return sum
}

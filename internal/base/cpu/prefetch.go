package cpu

import "unsafe"

// Prefetch starts to load *object into the CPU's cache, so that its misses overlap with each other and with the code that
// follows. Other goroutines may write to it meanwhile.
func Prefetch[T any](object *T) { prefetchRange(unsafe.Pointer(object), unsafe.Sizeof(*object)) }

// PrefetchSlice is Prefetch for the elements of a slice.
func PrefetchSlice[T any](elements []T) {
	if len(elements) > 0 {
		prefetchRange(unsafe.Pointer(&elements[0]), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
	}
}

//go:build amd64 || arm64

package cpu

import "unsafe"

//go:noescape
func prefetchRange(start unsafe.Pointer, byteCount uintptr)

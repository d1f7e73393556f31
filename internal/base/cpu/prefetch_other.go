//go:build !amd64 && !arm64

package cpu

import "unsafe"

func prefetchRange(unsafe.Pointer, uintptr) {}

package types

import (
	"runtime"
	"runtime/metrics"
	"strings"
	"sync/atomic"

	"spate/internal/sql/sqlerr"
)

const (
	// A value may use 1/valueDivisor of the process's memory, because an operation holds several copies of it.
	valueDivisor = 16
	// heapPercent of the process's memory is the live heap beyond which no large value is built.
	heapPercent = 75
	// The process is at its memory limit once less than 1/processMarginDivisor of Go's part of it is free.
	// minProcessMargin covers the growth until a refused transaction is freed, and pages of the executable beyond their estimate.
	processMarginDivisor, minProcessMargin = 64, 12 << 20
	// LargeValueSize is the size from which a value is checked against the live heap.
	LargeValueSize = 4 << 20
	// maxValueDepth bounds the recursion of every function that visits the fields of a record.
	maxValueDepth = 4096
	// MaxRowSize bounds the encoded form of a row or a key. It keeps a reply below the limit of package rpc.
	MaxRowSize = 256 << 20
)

// maxValueSize bounds the bytes of a value that a function or operator builds. maxHeapSize is 0 if the
// process has no limit.
var maxValueSize, maxHeapSize = 64 << 20, int64(0)

// maxProcessSize is the limit of MeasureHeapExcess on the memory that Go has mapped and not released.
var maxProcessSize int64

// SetMemoryLimit lowers the limits on values to fit a process of byteCount bytes. Call it before any other
// function of the package.
func SetMemoryLimit(byteCount int64) {
	maxValueSize, maxHeapSize = min(maxValueSize, int(byteCount/valueDivisor)), byteCount*heapPercent/100
}

// LimitHeapSize lowers the live heap beyond which no large value is built to liveBytes. runtimeBytes is the part of the
// process's memory limit that Go may use. Call it directly after SetMemoryLimit.
func LimitHeapSize(liveBytes, runtimeBytes int64) {
	maxHeapSize, maxProcessSize = min(maxHeapSize, liveBytes), runtimeBytes-max(runtimeBytes/processMarginDivisor, minProcessMargin)
}

// GetMaxHeapSize returns the limit of CheckHeap, or 0 if there is none.
func GetMaxHeapSize() int64 { return maxHeapSize }

// GetMaxValueSize returns the limit of CheckValueSize.
func GetMaxValueSize() int { return maxValueSize }

// GetMaxArrayLength returns the limit of CheckArrayLength.
func GetMaxArrayLength() int { return maxValueSize / 16 }

// getMaxJSONNodes returns the number of values that one parsed document may have.
func getMaxJSONNodes() int { return maxValueSize / 48 }

// CheckValueSize returns an error if a value may not have size bytes.
func CheckValueSize(size int64) error {
	if size > int64(maxValueSize) {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "value size exceeds the limit of %d bytes", maxValueSize)
	}
	return CheckHeap(size)
}

// CheckArrayLength returns an error if an array may not have elementCount elements.
func CheckArrayLength(elementCount int64) error {
	if elementCount > int64(GetMaxArrayLength()) {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "array size exceeds the maximum allowed (%d)", GetMaxArrayLength())
	}
	return CheckHeap(elementCount * int64(valueBytes))
}

// CheckValue returns an error if value, which has just been built, exceeds a limit.
func CheckValue(value Value) error {
	switch measured := value.getExtent(); {
	case measured.depth > maxValueDepth:
		return sqlerr.New(sqlerr.StatementTooComplex, "record nesting exceeds the limit of %d levels", maxValueDepth)
	case int(measured.elementCount) > GetMaxArrayLength():
		return CheckArrayLength(int64(measured.elementCount))
	case measured.byteCount > maxValueSize:
		return CheckValueSize(int64(measured.byteCount))
	}
	return nil
}

// CheckRowSize returns an error if the encoded form of a row or a key may not grow beyond size bytes. Call it after each value.
func CheckRowSize(size int) error {
	if size > MaxRowSize {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "row exceeds the limit of %d bytes", MaxRowSize)
	}
	return CheckHeap(int64(size))
}

// CheckHeap returns an error if the process has no memory for size further bytes. It bounds the sum of the values that no
// statement counts, such as variables and the operands of expressions.
func CheckHeap(size int64) error {
	if size < LargeValueSize || maxHeapSize == 0 || GetLiveHeapSize()+size <= maxHeapSize {
		return nil
	}
	runtime.GC() // The last collection may have counted the values of a statement that has since ended.
	liveSize := GetLiveHeapSize()
	if liveSize+size <= maxHeapSize {
		return nil
	}
	// For a periodic check, size is a margin and not that of a value.
	return sqlerr.New(sqlerr.ProgramLimitExceeded, "statement exceeds the free memory of the node").
		WithDetail("The node uses %d of %d bytes of its heap, and the statement continues only while %d are free.", liveSize, maxHeapSize, size)
}

// HasFreeMemory reports whether the live heap is far enough below the limit of the process for another large statement.
func HasFreeMemory() bool { return maxHeapSize == 0 || GetLiveHeapSize() <= maxHeapSize*2/3 }

// HasMemoryForRequest reports whether the live heap is far enough below the limit of CheckHeap for another request.
func HasMemoryForRequest() bool { return maxHeapSize == 0 || GetLiveHeapSize() <= maxHeapSize*8/9 }

// MeasureHeapExcess returns the part of Go's memory that is above maxProcessSize, or 0 while a collection can free enough of it.
func MeasureHeapExcess() int64 {
	if HasMemoryForRequest() {
		return 0
	}
	samples := [...]metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples[:])
	return max(0, int64(samples[0].Value.Uint64()-samples[1].Value.Uint64())-maxProcessSize)
}

// GetLiveHeapSize returns the bytes that the last garbage collection found reachable.
func GetLiveHeapSize() int64 {
	samples := [...]metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples[:])
	return int64(samples[0].Value.Uint64())
}

// enforceFormattedSize panics with a *sqlerr.Error, which fails the statement. Quotation
// doubles at each level of nested records, so a small value can have a text that no memory holds.
func enforceFormattedSize(size int) {
	if size > maxValueSize {
		panic(sqlerr.New(sqlerr.ProgramLimitExceeded, "formatted array or record exceeds the limit of %d bytes", maxValueSize))
	}
}

// minCountedPadding is the length from which padding can take much more memory than the text that asks for it.
const minCountedPadding = 256

// uncheckedPaddingBytes counts the padding of all statements since it last caused a check of the heap.
var uncheckedPaddingBytes atomic.Int64

// padText returns text followed by count copies of the byte in filler, if the process has the memory. count may be negative.
func padText(text, filler string, count int) (string, error) {
	if count >= minCountedPadding && uncheckedPaddingBytes.Add(int64(count)) >= LargeValueSize {
		if err := CheckHeap(int64(max(len(text)+count, LargeValueSize))); err != nil {
			return "", err
		}
		uncheckedPaddingBytes.Store(0)
	}
	return text + strings.Repeat(filler, max(0, count)), nil
}

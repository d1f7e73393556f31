package types

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/sql/sqlerr"
)

func lowerMemoryLimit(t *testing.T, byteCount int64) {
	valueSize, heapSize, processSize := maxValueSize, maxHeapSize, maxProcessSize
	t.Cleanup(func() { maxValueSize, maxHeapSize, maxProcessSize = valueSize, heapSize, processSize })
	SetMemoryLimit(byteCount)
}

// The literals are malformed at their end, which the parser must not reach.
func TestArrayParserStopsAtTheLimit(t *testing.T) {
	lowerMemoryLimit(t, 1<<20)
	for arrayType, elementCount := range map[*Type]int{Int4.GetArrayType(): 10_000, Bpchar.WithModifier(10_000).GetArrayType(): 10} {
		_, err := arrayType.ParseText("{"+strings.Repeat("1,", elementCount), nil)
		assert.Equal(t, sqlerr.ProgramLimitExceeded, sqlerr.GetCode(err), arrayType.String())
	}
}

func TestArrayEncoderStopsAtTheLimit(t *testing.T) {
	lowerMemoryLimit(t, 1<<20)
	fraction := NewSmallNumeric(1, MaxNumericScale)
	assert.Panics(t, func() {
		Numeric.GetArrayType().AppendField(nil, 1, NewArray([]Value{fraction, fraction, fraction, fraction, fraction}))
	})
}

func TestLargeDocumentNeedsFreeMemory(t *testing.T) {
	lowerMemoryLimit(t, 1<<30)
	maxHeapSize = 1
	_, err := ParseJSON("[" + strings.Repeat("1,", 100_000) + "1]")
	assert.Equal(t, sqlerr.ProgramLimitExceeded, sqlerr.GetCode(err))
}

func TestPaddingNeedsFreeMemory(t *testing.T) {
	lowerMemoryLimit(t, 1<<30)
	maxHeapSize = 1
	for _, padded := range []*Type{Bit.WithModifier(100_000), Bpchar.WithModifier(100_000)} {
		var err error
		for count := 0; err == nil && count < 100; count++ {
			_, err = padded.ApplyModifier(NewText("1"), true)
		}
		assert.Equal(t, sqlerr.ProgramLimitExceeded, sqlerr.GetCode(err), padded.String())
	}
}

func TestHeapHasExcessOnlyAtMemoryLimitOfProcess(t *testing.T) {
	runtime.GC()
	lowerMemoryLimit(t, 1<<40)
	LimitHeapSize(1, 1<<40)
	assert.Zero(t, MeasureHeapExcess())
	LimitHeapSize(1, 1<<10)
	assert.Positive(t, MeasureHeapExcess(), "the executable takes the rest of the limit")
}

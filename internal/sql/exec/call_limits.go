package exec

import "spate/internal/sql/types"

const (
	// minCountedSize is the size from which the result of a call can take much time or, with those of other calls, much memory.
	minCountedSize = 4096
	// DocumentExpansion is the ratio of the memory of a parsed JSON document to its text.
	DocumentExpansion = 24
	// MinWorkingBytes is the least working memory that is reserved. A computation that needs less usually finishes within
	// its time slice, so only about one per core is in progress.
	MinWorkingBytes = 1 << 20
)

// callLimits applies the limits of a statement to the calls of one function, operator, cast or constructor. An implementation itself
// checks only what can be many times larger or slower than its arguments.
type callLimits struct {
	parsesDocuments bool
}

// runCall returns the result of call, whose arguments have argumentBytes.
func (l callLimits) runCall(f *Frame, argumentBytes int, call func() (types.Value, error)) (types.Value, error) {
	if l.parsesDocuments && argumentBytes*DocumentExpansion >= MinWorkingBytes && !f.IsFolding {
		release, err := f.Execution.Host.ReserveWorkingMemory(argumentBytes * DocumentExpansion)
		if err != nil {
			return types.Null, err
		}
		defer release()
	}
	result, err := call()
	if err != nil {
		return types.Null, err
	}
	size := result.GetSize()
	if size >= minCountedSize {
		if err := f.Execution.checkBuiltValue(result); err != nil {
			return types.Null, err
		}
	}
	return result, f.countBytes(argumentBytes + size)
}

// runComparison is runCall for the comparison, or the encoding as a key, of values of one kind.
func (f *Frame) runComparison(kind types.Kind, operandBytes int, compare func()) error {
	if operandBytes < minCountedSize {
		compare()
		return nil
	}
	_, err := callLimits{parsesDocuments: kind >= types.KindJSONB}.runCall(f, operandBytes, func() (types.Value, error) {
		compare()
		return types.Null, nil
	})
	return err
}

func (r *Execution) checkBuiltValue(value types.Value) error {
	if err := types.CheckValue(value); err != nil {
		return err
	}
	if r.builtBytes += value.GetSize(); r.builtBytes < types.LargeValueSize {
		return nil
	}
	r.builtBytes = 0
	return types.CheckHeap(types.LargeValueSize)
}

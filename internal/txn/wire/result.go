package wire

import "spate/internal/kv"

// SumLengths returns the total size of values.
func SumLengths(values [][]byte) (byteCount int) {
	for _, value := range values {
		byteCount += len(value)
	}
	return byteCount
}

// GetRetryError reverses SetRetryError.
func (r *Result) GetRetryError() *kv.RetryError {
	if r.Status == Result_STORE_FULL {
		return &kv.RetryError{Cause: kv.Overload, Reason: kv.FullStore, Detail: r.Detail}
	}
	cause := kv.Cause(min(r.Cause, uint32(kv.SchemaChange)))
	return &kv.RetryError{Cause: cause, Reason: kv.Reason(r.Reason), Detail: r.Detail, Key: r.ConflictKey, Columns: r.ConflictColumns}
}

// SetRetryError sets the status RETRY.
func (r *Result) SetRetryError(err *kv.RetryError) {
	r.Status = Result_RETRY
	r.Cause = uint32(err.Cause)
	r.Reason = uint32(err.Reason)
	r.Detail = err.Detail
	if err.Key != nil {
		r.ConflictKey = err.Key
	}
}

// RestoreAbsentRows makes exactly the absent rows of a decoded result nil.
func (r *Result) RestoreAbsentRows() {
	for index, value := range r.Values {
		if value == nil {
			r.Values[index] = []byte{}
		}
	}
	for _, index := range r.Absent {
		r.Values[index] = nil
	}
}

// AddEntry returns true, for use as a visitor.
func (r *Result) AddEntry(key, value []byte) bool {
	r.Keys = append(r.Keys, key)
	r.Values = append(r.Values, value)
	return true
}

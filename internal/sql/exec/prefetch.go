package exec

import (
	"bytes"
	"slices"
)

// PrefetchKeys starts to read the keys that the parameters give, and lets the batch do so for foreign keys.
func (f *Frame) PrefetchKeys() {
	if f.Batch != nil {
		f.Batch.EnableParentPrefetch()
	}
	var batch [][]byte
	for _, scan := range f.Program.knownKeyScans {
		key, err := scan.appendSingleKey(f, nil)
		if err == nil && key != nil && !slices.ContainsFunc(batch, func(other []byte) bool { return bytes.Equal(key, other) }) {
			batch = append(batch, key)
		}
	}
	if len(batch) > 1 {
		f.Execution.Txn.Prefetch(batch)
	}
}

// CanPrefetch reports whether PrefetchKeys can save a round of reads.
func (f *Frame) CanPrefetch() bool { return len(f.Program.knownKeyScans) > 1 || f.Batch != nil }

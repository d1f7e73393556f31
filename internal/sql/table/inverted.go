package table

import (
	"bytes"
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/sql/catalog"
	"spate/internal/sql/inverted"
	"spate/internal/sql/types"
)

// An entry of a GIN index has a token in one key element and NULL in the others, followed by the primary key. Its group is not sharded.

// AppendTokenPrefix appends the prefix of the entries for token in the key element at position.
func AppendTokenPrefix(buffer []byte, index *catalog.Index, position int, token inverted.Token) []byte {
	buffer = AppendPrefix(buffer, index)
	for element := range index.Keys {
		if element == position {
			buffer = keys.AppendInteger(buffer, token)
		} else {
			buffer = keys.AppendNull(buffer)
		}
	}
	return buffer
}

// listTokenKeys returns the keys of the entries of a row in ascending order. values may be nil.
func (e *indexEncoder) listTokenKeys(host Host, values []types.Value) (entryKeys [][]byte, _ error) {
	if values == nil {
		return nil, nil
	} else if isIncluded, err := e.includesRow(host, values); !isIncluded {
		return nil, err
	}
	var buffer []byte
	rowTuple := AppendPrimaryKey(nil, e.Table, values)[keys.PrefixLength:]
	for position, class := range e.classes {
		value, err := e.expressions[position].Evaluate(host, values)
		if err != nil {
			return nil, err
		}
		tokens, err := class.ListTokens(value)
		if err != nil {
			return nil, err
		}
		for _, token := range tokens {
			start := len(buffer)
			buffer = append(AppendTokenPrefix(buffer, e.Index, position, token), rowTuple...)
			entryKeys = append(entryKeys, slices.Clip(buffer[start:]))
		}
		if err := types.CheckValueSize(int64(len(buffer))); err != nil {
			return nil, err
		}
	}
	return entryKeys, nil
}

// replaceTokens writes the entries in which two versions of a row differ. Either may be nil.
func (b *Batch) replaceTokens(w *Writer, index *indexEncoder, oldValues, newValues []types.Value) error {
	oldKeys, err := index.listTokenKeys(b.host, oldValues)
	if err != nil && mayBeDomainViolation(err) { // as in buildOldKey
		err = b.host.RunWithoutDomainChecks(func() (err error) {
			oldKeys, err = index.listTokenKeys(b.host, oldValues)
			return err
		})
	}
	if err != nil {
		return err
	}
	newKeys, err := index.listTokenKeys(b.host, newValues)
	if err != nil {
		return err
	}
	for _, key := range oldKeys {
		if _, isKept := slices.BinarySearchFunc(newKeys, key, bytes.Compare); !isKept {
			start := len(b.buffer)
			b.buffer = append(b.buffer, key...)
			b.addMutation(w, index, kv.Mutation{Key: slices.Clip(b.buffer[start:])})
		}
	}
	for _, key := range newKeys {
		if _, exists := slices.BinarySearchFunc(oldKeys, key, bytes.Compare); !exists || index.WriteOnly {
			b.buffer = append(b.buffer, key...)
			if err := b.addPut(w, index, len(b.buffer)-len(key), newValues, kv.Mutation{}); err != nil {
				return err
			}
		}
	}
	return nil
}

package table

import (
	"bytes"
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/sql/catalog"
	"spate/internal/sql/inverted"
	"spate/internal/sql/sqlerr"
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

// rowTokens describes the entries of one version of a row. The zero value has none.
type rowTokens struct {
	// rowTuple ends the key of each entry, and tokens holds the ascending tokens of each key element.
	rowTuple []byte
	tokens   [][]inverted.Token
}

// listTokens accepts nil as values.
func (e *indexEncoder) listTokens(host Host, values []types.Value) (listed rowTokens, _ error) {
	if values == nil {
		return rowTokens{}, nil
	} else if isIncluded, err := e.includesRow(host, values); !isIncluded {
		return rowTokens{}, err
	}
	listed.rowTuple = AppendPrimaryKey(nil, e.Table, values)[keys.PrefixLength:]
	for position, class := range e.classes {
		value, err := e.expressions[position].Evaluate(host, values)
		if err != nil {
			return rowTokens{}, err
		}
		tokens, err := class.ListTokens(value)
		if err != nil {
			return rowTokens{}, err
		}
		listed.tokens = append(listed.tokens, tokens)
	}
	return listed, nil
}

// checkSize bounds the keys of the entries, each of which repeats the primary key.
func (r rowTokens) checkSize(index *catalog.Index) error {
	var prefix []byte
	size, limit := 0, types.GetMaxValueSize()
	for position, tokens := range r.tokens {
		for _, token := range tokens {
			prefix = AppendTokenPrefix(prefix[:0], index, position, token)
			if size += len(prefix) + len(r.rowTuple); size > limit {
				return sqlerr.New(sqlerr.ProgramLimitExceeded, `the entries of a row in index "%s" exceed the limit of %d bytes`, index.Name, limit).
					WithHint("Each entry holds the primary key. Index fewer elements, or use a shorter key.")
			}
		}
	}
	return nil
}

// visitDifference visits the entries of r that other lacks, in ascending order of their tokens.
func (r rowTokens) visitDifference(other rowTokens, visit func(position int, token inverted.Token) error) error {
	isSameRow := other.tokens != nil && bytes.Equal(r.rowTuple, other.rowTuple)
	for position, tokens := range r.tokens {
		for _, token := range tokens {
			if isSameRow {
				if _, isShared := slices.BinarySearch(other.tokens[position], token); isShared {
					continue
				}
			}
			if err := visit(position, token); err != nil {
				return err
			}
		}
	}
	return nil
}

// replaceTokens writes the entries in which two versions of a row differ. Either may be nil. It may flush.
func (b *Batch) replaceTokens(w *Writer, index *indexEncoder, oldValues, newValues []types.Value) error {
	oldTokens, err := index.listTokens(b.host, oldValues)
	if err != nil && mayBeDomainViolation(err) { // as in buildOldKey
		err = b.host.RunWithoutDomainChecks(func() (err error) {
			oldTokens, err = index.listTokens(b.host, oldValues)
			return err
		})
	}
	if err != nil {
		return err
	}
	newTokens, err := index.listTokens(b.host, newValues)
	if err != nil {
		return err
	} else if err := newTokens.checkSize(index.Index); err != nil {
		return err
	}
	err = oldTokens.visitDifference(newTokens, func(position int, token inverted.Token) error {
		start := len(b.buffer)
		b.buffer = append(AppendTokenPrefix(b.buffer, index.Index, position, token), oldTokens.rowTuple...)
		b.addMutation(w, index, kv.Mutation{Key: slices.Clip(b.buffer[start:])})
		return b.flushWithinRow()
	})
	if err != nil {
		return err
	} else if index.WriteOnly {
		oldTokens = rowTokens{}
	}
	return newTokens.visitDifference(oldTokens, func(position int, token inverted.Token) error {
		start := len(b.buffer)
		b.buffer = append(AppendTokenPrefix(b.buffer, index.Index, position, token), newTokens.rowTuple...)
		if err := b.addPut(w, index, start, nil, newValues, kv.Mutation{}); err != nil {
			return err
		}
		return b.flushWithinRow()
	})
}

// flushWithinRow flushes at twice the bounds of a Batch, so that most rows reach flushIfFull first.
func (b *Batch) flushWithinRow() error {
	if len(b.mutations) < 2*flushMutationCount && len(b.buffer) < 2*flushSize {
		return nil
	} else if err := b.host.ReserveWriteMemory(b.estimateEventSize()); err != nil {
		return err
	}
	b.isLarge = true
	return b.Flush()
}

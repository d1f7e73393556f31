package plan

import (
	"slices"

	"spate/internal/kv/keys"
	"spate/internal/sql/types"
)

// BuildSpan returns the keys that start with prefix and lie within the bounds of the path. It appends to spanBuffer.
func (p *accessPath) BuildSpan(values ValueSource, spanBuffer *[]byte, prefix []byte) (span keys.Span, err error) {
	first, last := p.lower, p.upper
	isBounded := first != nil || last != nil
	isDescending := isBounded && p.Index.Elements[len(p.Prefix)].IsDescending
	if isDescending {
		first, last = last, first
	}
	buffer, offset, isEmpty := *spanBuffer, len(*spanBuffer), false
	buffer = append(buffer, prefix...)
	switch {
	case first != nil:
		if buffer, isEmpty, err = appendBound(values, buffer, first, isDescending); isEmpty {
			return span, err
		}
		if !first.isInclusive {
			buffer = incrementKey(buffer)
		}
	case isDescending: // NULL sorts first, and satisfies no bound.
		buffer = incrementKey(types.AppendKey(buffer, types.Null, true))
	}
	startLength := len(buffer)
	buffer = append(buffer, prefix...)
	switch {
	case last != nil:
		if buffer, isEmpty, err = appendBound(values, buffer, last, isDescending); isEmpty {
			return span, err
		}
		if last.isInclusive {
			buffer = incrementKey(buffer)
		}
	case isBounded && !isDescending: // NULL sorts last.
		buffer = types.AppendKey(buffer, types.Null, false)
	case len(prefix) == keys.PrefixLength:
		buffer = keys.AppendPrefix(buffer[:startLength], p.Index.ID, keys.GetGroup(keys.GetRoute(prefix))+1)
	default:
		buffer = incrementKey(buffer)
	}
	*spanBuffer = buffer
	return keys.Span{Start: slices.Clip(buffer[offset:startLength]), End: slices.Clip(buffer[startLength:])}, nil
}

// appendBound appends the values of bound up to the first NULL. isEmpty is set if no row can match.
func appendBound(values ValueSource, buffer []byte, bound *keyBound, isDescending bool) (_ []byte, isEmpty bool, _ error) {
	for index, e := range bound.values {
		value, err := values.Evaluate(e)
		if err != nil || value.IsNull() {
			return buffer, err != nil || index == 0, err
		}
		buffer = types.AppendKey(buffer, value, isDescending)
	}
	return buffer, false, nil
}

// incrementKey is keys.PrefixEnd in place, for the key that ends buffer. That key must have an element, or the
// result could be shorter than keys.PrefixLength.
func incrementKey(buffer []byte) []byte {
	for buffer[len(buffer)-1] == 0xff {
		buffer = buffer[:len(buffer)-1]
	}
	buffer[len(buffer)-1]++
	return buffer
}

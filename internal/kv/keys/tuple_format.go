package keys

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// FormatRoute returns route as people read it: the group and the elements, each after a slash, as in
// /16/7/"balcony"/NULL. A descending element starts with ~. Trailing bytes that are not a whole element
// are written as # and hexadecimal digits.
func FormatRoute(route []byte) string {
	var text []byte
	if len(route) >= GroupLength {
		text = strconv.AppendUint(append(text, '/'), uint64(binary.BigEndian.Uint32(route)), 10)
		for route = route[GroupLength:]; ; {
			element, rest, ok := DecodeElement(route)
			if !ok || !bytes.HasPrefix(route, AppendElement(nil, element)) {
				break
			}
			text, route = appendElementText(append(text, '/'), element), rest
		}
	}
	if len(route) > 0 || len(text) == 0 {
		text = hex.AppendEncode(append(text, "/#"...), route)
	}
	return string(text)
}

func appendElementText(text []byte, element Element) []byte {
	if element.Descending {
		text = append(text, '~')
	}
	switch element.Kind {
	case IntegerElement:
		return strconv.AppendInt(text, element.Integer, 10)
	case BytesElement:
		return strconv.AppendQuote(text, string(element.Bytes))
	default:
		return append(text, "NULL"...)
	}
}

// ParseRoute is the inverse of FormatRoute. The leading slash is optional.
func ParseRoute(text string) ([]byte, error) {
	var route []byte
	for rest, hasMore := strings.TrimPrefix(text, "/"), true; hasMore; {
		// A slash inside a quoted string is not a separator.
		unsigned := strings.TrimPrefix(rest, "~")
		quoted, _ := strconv.QuotedPrefix(unsigned)
		quotedEnd := len(rest) - len(unsigned) + len(quoted)
		suffix, remainder, found := strings.Cut(rest[quotedEnd:], "/")
		component := rest[:quotedEnd+len(suffix)]
		var err error
		if route, err = appendRouteComponent(route, component); err != nil {
			return nil, fmt.Errorf(`invalid component %q in route %q (example: /16/7/"balcony"): %w`, component, text, err)
		}
		rest, hasMore = remainder, found
	}
	return route, nil
}

func appendRouteComponent(route []byte, component string) ([]byte, error) {
	if digits, ok := strings.CutPrefix(component, "#"); ok {
		return hex.AppendDecode(route, []byte(digits))
	}
	if len(route) == 0 {
		group, err := strconv.ParseUint(component, 10, 32)
		if err != nil {
			return nil, errors.New("expected a partition group ID")
		}
		return AppendGroup(route, GroupID(group)), nil
	}
	var element Element
	component, element.Descending = strings.CutPrefix(component, "~")
	if integer, err := strconv.ParseInt(component, 10, 64); err == nil {
		element.Kind, element.Integer = IntegerElement, integer
	} else if unquoted, err := strconv.Unquote(component); err == nil {
		element.Kind, element.Bytes = BytesElement, []byte(unquoted)
	} else if strings.EqualFold(component, "NULL") {
		element.Kind = NullElement
	} else {
		return nil, errors.New("expected an integer, a quoted string or NULL")
	}
	return AppendElement(route, element), nil
}

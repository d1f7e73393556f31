package keys

import (
	"bytes"
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func drawElement(t *rapid.T, descending bool) Element {
	element := Element{Kind: rapid.SampledFrom([]ElementKind{IntegerElement, BytesElement, NullElement}).Draw(t, "kind"), Descending: descending}
	switch element.Kind {
	case IntegerElement:
		element.Integer = rapid.Int64().Draw(t, "integer")
	case BytesElement:
		element.Bytes = rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, '/', '"', 0xfe, 0xff}), 0, 4).Draw(t, "bytes")
	}
	return element
}

func compareElements(a, b Element) int {
	if a.Descending {
		a, b = b, a
	}
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Integer, b.Integer), bytes.Compare(a.Bytes, b.Bytes))
}

func TestTupleOrderAndDecoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var tuples [2][]Element
		var encoded [2][]byte
		for _, descending := range rapid.SliceOfN(rapid.Bool(), 1, 3).Draw(t, "directions") {
			for side := range tuples {
				element := drawElement(t, descending)
				tuples[side], encoded[side] = append(tuples[side], element), AppendElement(encoded[side], element)
			}
		}
		require.Equal(t, slices.CompareFunc(tuples[0], tuples[1], compareElements), bytes.Compare(encoded[0], encoded[1]))

		parts, rest := SplitTuple(encoded[0])
		require.Empty(t, rest)
		require.Len(t, parts, len(tuples[0]))
		for index, part := range parts {
			require.NotContains(t, []byte{0, 0xff}, part[0])
			decoded, rest, ok := DecodeElement(part)
			require.True(t, ok)
			require.Empty(t, rest)
			require.Zero(t, compareElements(tuples[0][index], decoded))
			require.Zero(t, GetElementLength(part[:len(part)-1]), "a truncated element")
		}
	})
}

func TestFormatRoute(t *testing.T) {
	route := AppendNull(AppendBytes(AppendInteger(AppendGroup(nil, 16), -7), []byte("a/b")))
	route = AppendElement(route, Element{Kind: IntegerElement, Integer: 300, Descending: true})
	require.Equal(t, `/16/-7/"a/b"/NULL/~300`, FormatRoute(route))
	require.Equal(t, `/16/-7/"a/b"/NULL/~300/#00`, FormatRoute(Next(route)))
	require.Equal(t, "/16/-7", FormatRoute(TruncateRoute(route, 1)))
	require.Equal(t, route, TruncateRoute(Next(route), 9))

	for _, text := range []string{"", "/x", "/16/", "/16/abc", `/16/"open`, "/16/#0"} {
		_, err := ParseRoute(text)
		require.Error(t, err, text)
	}
}

func FuzzRouteText(f *testing.F) {
	for _, seed := range []string{"", "\x00\x00\x00\x10\x10", "\x00\x00\x00\x10xa\x00\xff\x00\x01\x87\xff\xfe", "\x00\x00\x00\x10\x6d\x01", `/16/~"a"/#00`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, route []byte) {
		_, _ = ParseRoute(string(route)) // It must not panic.
		parsed, err := ParseRoute(FormatRoute(route))
		require.NoError(t, err)
		require.Equal(t, string(route), string(parsed))
	})
}

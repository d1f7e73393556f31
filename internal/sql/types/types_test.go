package types

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"spate/internal/kv/row"
	"spate/internal/sql/sqlerr"
)

var pairType = NewCompositeType(90001, 90002, "pair", []Field{{Name: "id", Type: Int4}, {Name: "tags", Type: Text.GetArrayType()}})

// orderedSamples lists values of each type in ascending order. Values within one string, separated by ≡, are equal.
var orderedSamples = []struct {
	valueType *Type
	texts     []string
}{
	{Bool, []string{"f", "t"}},
	{Int8, []string{"-9223372036854775808", "-257", "-256", "-1", "0", "99", "100", "65536", "9223372036854775807"}},
	{Float4, []string{"-Infinity", "-1.5", "0≡-0", "1e-40", "3e38", "NaN"}},
	{Float8, []string{"-Infinity", "-1e308", "-5e-324", "0≡-0", "0.1", "1e23", "Infinity", "NaN"}},
	{Numeric, []string{"-Infinity", "-1e30", "-10", "-1.01", "-1≡-1.00", "-0.5", "0≡0.000", "1e-30", "1≡1.0", "1.01", "10", "1e30", "Infinity", "NaN"}},
	{Text, []string{"", " ", "A", "a", "a ", "ab", "é"}},
	{Bpchar, []string{"≡  ", "a≡a ", "a\t", "b"}},
	{Bytea, []string{`\x`, `\x00`, `\x0000`, `\x0001`, `\x01`, `\xff`}},
	{UUID, []string{"00000000-0000-0000-0000-000000000000", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"}},
	{Inet, []string{"10.0.0.0/8≡10/8", "10.9.0.0/8", "10.0.0.0/16", "10.0.0.1≡10.0.0.1/32", "11.0.0.0/8", "::/0", "::1.2.3.4"}},
	{Date, []string{"-infinity", "0044-03-15 BC", "1999-12-31", "Feb 29, 2024", "infinity"}},
	{Time, []string{"00:00", "1:02:03.4 pm", "24:00"}},
	{TimestampTZ, []string{"-infinity", "epoch", "2024-01-02T03:04:05Z≡2024-01-02 04:04:05 Europe/Paris", "infinity"}},
	{Interval, []string{"-infinity", "-1 mon", "-1 day +1 us", "0", "1 day≡24:00", "1 mon≡P30D", "1 year", "infinity"}},
	{JSONB, []string{"[]", "null", `"a"`, "-1", "1≡1.0", "false", "true", "[2]", "[1, 1]", "{}", `{"a": 1}≡{"a": 0, "a": 1}`, `{"b": 0}`}},
	{Int4.GetArrayType(), []string{"{}", "[0:0]={1}", "{1}", "{1,2}", "{{1},{2}}", "{1,NULL}", "{2}", "{NULL}"}},
	{pairType.GetArrayType(), []string{"{}", `{"(1,{})"}`, `{"(1,\"{a,b}\")"}`, `{"(1,)"}`, `{"(,)"}`}},
	{OIDVector, []string{"", "1 2", "2"}},
	{NewEnumType(90003, 0, "mood", []EnumMember{{"sad", -4}, {"happy", 7}}), []string{"sad", "happy"}},
}

func TestValueIsCompact(t *testing.T) { require.LessOrEqual(t, unsafe.Sizeof(Value{}), uintptr(32)) }

func TestCompareAndKeysAgree(t *testing.T) {
	for _, samples := range orderedSamples {
		values, ranks := []Value{Null}, []int{len(samples.texts)}
		for rank, group := range samples.texts {
			for text := range strings.SplitSeq(group, "≡") {
				value, err := samples.valueType.ParseText(text, nil)
				require.NoError(t, err, text)
				requireRoundTrips(t, samples.valueType, value)
				values, ranks = append(values, value), append(ranks, rank)
			}
		}
		for left, a := range values {
			for right, b := range values {
				expected, pair := cmp.Compare(ranks[left], ranks[right]), samples.valueType.FormatText(a, nil)+" and "+samples.valueType.FormatText(b, nil)
				require.Equal(t, expected, Compare(a, b), pair)
				require.Equal(t, expected, bytes.Compare(AppendKey(nil, a, false), AppendKey(nil, b, false)), pair)
				require.Equal(t, -expected, bytes.Compare(AppendKey(nil, a, true), AppendKey(nil, b, true)), pair)
			}
		}
	}
}

// requireRoundTrips checks that every format restores value.
func requireRoundTrips(t *testing.T, valueType *Type, value Value) {
	t.Helper()
	text := valueType.FormatText(value, nil)
	requireRestored := func(restored Value, err error) {
		t.Helper()
		require.NoError(t, err, "%s %q", valueType, text)
		require.Equal(t, text, valueType.FormatText(restored, nil), valueType)
	}
	requireRestored(valueType.ParseText(text, nil))
	requireRestored(valueType.ParseBinary(valueType.AppendBinary(nil, value)))
	requireRestored(valueType.DecodeField(new(row.FindField(valueType.AppendField(nil, 3, value), 3))))
	requireRestored(valueType.DecodeField(new(valueType.EncodeField(3, value))))
	if valueType.IsKeyDecodable() {
		restored, _, err := valueType.DecodeKey(AppendKey(nil, value, true))
		requireRestored(restored, err)
	}
}

func TestCommonTypesDoNotAllocate(t *testing.T) {
	buffer, texts := make([]byte, 0, 256), map[*Type][]byte{Int4: []byte("123456"), Text: []byte("held"), Numeric: []byte("42")}
	require.Zero(t, testing.AllocsPerRun(10, func() {
		for valueType, text := range texts {
			value, _ := valueType.ParseWire(text, false, nil)
			valueType.AppendText(buffer, value, nil)
			if valueType.IsKeyDecodable() {
				AppendKey(buffer, value, false)
				value, _ = valueType.DecodeField(new(row.FindField(valueType.AppendField(buffer, 1, value), 1)))
				valueType.AppendBinary(buffer, value)
			}
		}
		TimestampTZ.AppendText(buffer, NewInt(1), nil)
	}))
}

func TestInputLimits(t *testing.T) {
	for _, c := range []struct {
		valueType *Type
		text      string
		expected  sqlerr.Code
	}{
		{JSONB, strings.Repeat("[", 1<<20), sqlerr.StatementTooComplex},
		{Int4.GetArrayType(), strings.Repeat("{", 1<<20), sqlerr.ProgramLimitExceeded},
		{Numeric, strings.Repeat("9", 1<<20), sqlerr.NumericValueOutOfRange},
		{Text, "a\x00", sqlerr.CharacterNotInRepertoire},
		{Text, "\xff", sqlerr.CharacterNotInRepertoire},
	} {
		_, err := c.valueType.ParseText(c.text, nil)
		require.Equal(t, c.expected, sqlerr.GetCode(err), c.valueType)
	}
}

func TestNames(t *testing.T) {
	names, err := SplitQualifiedName(` Public . "A""b.c" `)
	require.NoError(t, err)
	require.Equal(t, []string{"public", `A"b.c`}, names)
	for name, expected := range map[string]string{"seat": "seat", "name": "name", "order": `"order"`, "Seat": `"Seat"`, "1a": `"1a"`, "": `""`} {
		require.Equal(t, expected, QuoteIdentifier(name))
	}
}

func TestArraySubscripts(t *testing.T) {
	arrayType := Int4.GetArrayType()
	matrix, err := arrayType.ParseText("{{1,2,3},{4,5,6}}", nil)
	require.NoError(t, err)
	require.Equal(t, NewInt(4), matrix.Array().GetElement(2, 1))
	require.Equal(t, Null, matrix.Array().GetElement(2))
	require.Equal(t, "{{2,3},{5,6}}", arrayType.FormatText(matrix.Array().GetSlice([]int64{0, 2}, []int64{9, 9}), nil))
	extended, err := SetElement(NewArray([]Value{NewInt(1)}), NewInt(9), -1)
	require.NoError(t, err)
	require.Equal(t, "[-1:1]={9,NULL,1}", arrayType.FormatText(extended, nil))
}

// FuzzInput requires that no text, binary or stored input panics, and that accepted input survives every format.
func FuzzInput(f *testing.F) {
	fuzzedTypes := []*Type{JSON, Timestamp, Char, Name, ObjectID, Int2, Text.GetArrayType(), Numeric.WithModifier(6<<16 | 2 + modifierOffset)}
	for _, samples := range orderedSamples {
		fuzzedTypes = append(fuzzedTypes, samples.valueType)
		for _, group := range samples.texts {
			text, _, _ := strings.Cut(group, "≡")
			value, _ := samples.valueType.ParseText(text, nil)
			f.Add(uint8(len(fuzzedTypes)-1), []byte(text))
			f.Add(uint8(len(fuzzedTypes)-1), samples.valueType.AppendBinary(nil, value))
		}
	}
	f.Fuzz(func(t *testing.T, typeIndex uint8, data []byte) {
		valueType := fuzzedTypes[int(typeIndex)%len(fuzzedTypes)]
		_, _ = SplitQualifiedName(string(data))
		_, _ = LoadTimeZone(string(data))
		_, _ = valueType.DecodeField(&row.Field{Kind: row.Bytes, Bytes: data})
		if value, err := valueType.ParseText(string(data), nil); err == nil {
			requireRoundTrips(t, valueType, value)
		}
		if value, err := valueType.ParseBinary(slices.Clone(data)); err == nil {
			valueType.FormatText(value, nil)
			AppendKey(nil, value, false)
		}
	})
}

package settings

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/sql/catalog"
)

// FuzzWith requires that no value panics, and that an accepted one is stable and reaches a node unchanged.
func FuzzWith(f *testing.F) {
	names := ListNames()
	for name, value := range map[string]string{
		"statement_timeout": "1.5 min", "log_min_duration_statement": "-1", "datestyle": "iso, us", "timezone": "-08:00",
		"search_path": `"$user", "a,b", C`, "client_encoding": "'utf-8'", "extra_float_digits": "3", "jit": "ye",
	} {
		f.Add(uint8(slices.Index(names, name)), value)
	}
	f.Fuzz(func(t *testing.T, nameIndex uint8, value string) {
		catalog.ParseSearchPath(value, "user")
		name := names[int(nameIndex)%len(names)]
		changed, err := New("user", "database").With(name, value)
		if err != nil {
			return
		}
		expected, _ := changed.Get(name)
		again, err := Decode(changed.Encoded.Value()).With(name, expected)
		require.NoError(t, err)
		require.Equal(t, changed.Encoded, again.Encoded)
	})
}

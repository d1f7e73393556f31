package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/kv/keys"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

func describeSeats(keyType *types.Type) groupNames {
	var group groupName
	group.addRelation("seats", &catalog.Table{}, &catalog.Index{Keys: []*catalog.IndexKey{{Typed: catalog.Typed{Type: keyType}}}})
	return groupNames{16: group}
}

func TestKeyPrefixIsParsedByTypeOfColumn(t *testing.T) {
	for keyType, text := range map[*types.Type]string{
		types.UUID: "3f2a7c1e-9b4d-4e6a-8c5f-1d2e3f4a5b6c", types.Numeric: "7.50", types.Date: "2027-03-05", types.Citext: "Balcony", types.Text: "Balcony",
	} {
		value, err := keyType.ParseText(text, utcEnvironment{})
		require.NoError(t, err)
		expected := types.AppendKey(keys.AppendGroup(nil, 16), value, false)
		for _, key := range []string{`seats/"` + text + `"`, keys.FormatRoute(expected)} {
			prefix, err := describeSeats(keyType).parseKeyPrefix(key)
			require.NoError(t, err, key)
			require.Equal(t, expected, prefix, key)
		}
	}
	for _, keyType := range []*types.Type{types.UUID, types.NewEnumType(20000, 20001, "section", nil)} {
		_, err := describeSeats(keyType).parseKeyPrefix(`seats/"balcony"`)
		require.Error(t, err)
	}
}

package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/kv/keys"
)

func TestKeyPrefixNamesTableOrRoute(t *testing.T) {
	names := groupNames{16: {Relations: []string{"shows", "seats"}, Keys: map[string][]keyColumn{
		"shows": {{Name: "show_id", Kind: keys.IntegerElement}},
		"seats": {{Name: "show_id", Kind: keys.IntegerElement}, {Name: "section", Kind: keys.BytesElement}},
	}}}
	for _, text := range []string{`seats/7/"a/b"`, `/16/7/"a/b"`} {
		prefix, err := names.parseKeyPrefix(text)
		require.NoError(t, err)
		require.Equal(t, `/16/7/"a/b"`, keys.FormatRoute(prefix))
	}
	for _, text := range []string{"", "orders/7", "seats/balcony", `shows/"7"`, "shows/~7", "seats/7/1", `shows/7/"a"`, `/16/7/"a"/1`, "/17/7", "/16/#ff", "/#00"} {
		_, err := names.parseKeyPrefix(text)
		require.Error(t, err, text)
	}
}

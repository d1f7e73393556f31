package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/kv/keys"
)

func TestKeyPrefixNamesTableOrRoute(t *testing.T) {
	names := groupNames{16: {Relations: []string{"shows", "seats"}}}
	for _, text := range []string{`seats/7/"a/b"`, `/16/7/"a/b"`} {
		prefix, err := names.parseKeyPrefix(text)
		require.NoError(t, err)
		require.Equal(t, `/16/7/"a/b"`, keys.FormatRoute(prefix))
	}
	for _, text := range []string{"", "orders/7", "seats/balcony"} {
		_, err := names.parseKeyPrefix(text)
		require.Error(t, err, text)
	}
}

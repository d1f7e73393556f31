package scramverifier

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzParse requires that no text panics, and that every password has a verifier.
func FuzzParse(f *testing.F) {
	for _, seed := range []string{"correct horse", "bell\a in it", "SCRAM-SHA-256$0:AA==$AA==:AA==", "SCRAM-SHA-256$$:$:"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		_, _ = Parse(text)
		stored, err := New(text)
		require.NoError(t, err)
		credentials, err := Parse(stored)
		require.NoError(t, err)
		require.Equal(t, Iterations, credentials.Iters)
	})
}

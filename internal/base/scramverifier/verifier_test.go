package scramverifier

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/xdg-go/scram"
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

func TestNoVerifierAcceptsEmptyPassword(t *testing.T) {
	_, err := New("")
	require.ErrorContains(t, err, "empty")
	for _, password := range []string{"\u00ad", "secret"} { // SASLprep removes the soft hyphen.
		verifier, err := New(password)
		require.NoError(t, err)
		credentials, err := Parse(verifier)
		require.NoError(t, err)
		require.False(t, IsOfEmptyPassword(credentials), password)
	}
	client, err := scram.SHA256.NewClientUnprepped("", "", "")
	require.NoError(t, err)
	credentials, err := client.GetStoredCredentialsWithError(scram.KeyFactors{Salt: "salt", Iters: Iterations})
	require.NoError(t, err)
	require.True(t, IsOfEmptyPassword(credentials))
}

package main

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/ops/datadir"
)

func TestCertificateIsReloadedOnceItsKeyMatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pairs [2][]byte
		var expected [2]tls.Certificate
		for index := range pairs {
			directory := datadir.Directory(t.TempDir())
			_, err := directory.CreateCredentials()
			require.NoError(t, err)
			pairs[index], err = os.ReadFile(directory.Join("credentials", "node.pem"))
			require.NoError(t, err)
			expected[index], err = tls.X509KeyPair(pairs[index], pairs[index])
			require.NoError(t, err)
		}
		certificateFile, keyFile := filepath.Join(t.TempDir(), "certificate"), filepath.Join(t.TempDir(), "key")
		_, err := watchCertificate(t.Context(), certificateFile, keyFile)
		require.ErrorContains(t, err, "--tls-cert")
		require.NoError(t, os.WriteFile(certificateFile, pairs[0], 0o600))
		require.NoError(t, os.WriteFile(keyFile, pairs[0], 0o600))
		getCertificate, err := watchCertificate(t.Context(), certificateFile, keyFile)
		require.NoError(t, err)
		for index, replacedFile := range []string{certificateFile, keyFile} {
			require.NoError(t, os.WriteFile(replacedFile, pairs[1], 0o600))
			time.Sleep(certificateReloadInterval * 5 / 4)
			actual, err := getCertificate(nil)
			require.NoError(t, err)
			require.Equal(t, expected[index].Certificate, actual.Certificate)
		}
	})
}

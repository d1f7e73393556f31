// Package scramverifier converts passwords to the salted form in which they are stored.
package scramverifier

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/xdg-go/scram"
	"github.com/xdg-go/stringprep"
)

// Parameters of new verifiers.
const (
	Mechanism  = "SCRAM-SHA-256"
	Iterations = 4096
	SaltBytes  = 16
)

// Normalize returns the form of password that SCRAM hashes. Clients use the raw bytes of one that SASLprep rejects or empties.
func Normalize(password string) string {
	if prepared, err := stringprep.SASLprep.Prepare(password); err == nil && prepared != "" {
		return prepared
	}
	return password
}

// New returns a salted SCRAM-SHA-256 verifier of password, in the format of PostgreSQL's pg_authid.
func New(password string) (string, error) {
	if password == "" {
		return "", errors.New("the password is empty")
	}
	client, err := scram.SHA256.NewClientUnprepped("", Normalize(password), "")
	if err != nil {
		return "", fmt.Errorf("create SCRAM client: %w", err)
	}
	salt := make([]byte, SaltBytes)
	rand.Read(salt)
	credentials, err := client.GetStoredCredentialsWithError(scram.KeyFactors{Salt: string(salt), Iters: Iterations})
	if err != nil {
		return "", fmt.Errorf("derive keys from password: %w", err)
	}
	encode := base64.StdEncoding.EncodeToString
	return fmt.Sprintf("%s$%d:%s$%s:%s", Mechanism, Iterations,
		encode(salt), encode(credentials.StoredKey), encode(credentials.ServerKey)), nil
}

// Parse is the inverse of New.
func Parse(verifier string) (scram.StoredCredentials, error) {
	var credentials scram.StoredCredentials
	fields := strings.FieldsFunc(verifier, func(character rune) bool { return character == '$' || character == ':' })
	if len(fields) != 5 || fields[0] != Mechanism {
		return credentials, errors.New("verifier is not of the form SCRAM-SHA-256$iterations:salt$stored_key:server_key")
	}
	iterations, iterationsErr := strconv.Atoi(fields[1])
	salt, saltErr := base64.StdEncoding.DecodeString(fields[2])
	storedKey, storedKeyErr := base64.StdEncoding.DecodeString(fields[3])
	serverKey, serverKeyErr := base64.StdEncoding.DecodeString(fields[4])
	if err := errors.Join(iterationsErr, saltErr, storedKeyErr, serverKeyErr); err != nil {
		return credentials, fmt.Errorf("decode verifier: %w", err)
	}
	if iterations < 1 || len(storedKey) != sha256.Size || len(serverKey) != sha256.Size {
		return credentials, errors.New("verifier has an invalid iteration count or key length")
	}
	credentials.KeyFactors = scram.KeyFactors{Salt: string(salt), Iters: iterations}
	credentials.StoredKey, credentials.ServerKey = storedKey, serverKey
	return credentials, nil
}

// maxCheckedIterations bounds the CPU time of IsOfEmptyPassword.
const maxCheckedIterations = 1_000_000

// IsOfEmptyPassword reports whether credentials accept the empty password. It is false beyond maxCheckedIterations.
func IsOfEmptyPassword(credentials scram.StoredCredentials) bool {
	client, err := scram.SHA256.NewClientUnprepped("", "", "")
	if err != nil || credentials.Iters > maxCheckedIterations {
		return false
	}
	empty, err := client.GetStoredCredentialsWithError(credentials.KeyFactors)
	return err == nil && bytes.Equal(empty.StoredKey, credentials.StoredKey)
}

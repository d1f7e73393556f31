package proxy

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/xdg-go/scram"
)

const (
	scramMechanism  = "SCRAM-SHA-256"
	scramIterations = 4096
	saltBytes       = 16
)

// NewVerifier returns a salted SCRAM-SHA-256 verifier of password, in the format of PostgreSQL's pg_authid.
func NewVerifier(password string) (string, error) {
	client, err := scram.SHA256.NewClient("", password, "")
	if err != nil {
		return "", fmt.Errorf("normalize password: %w", err)
	}
	salt := make([]byte, saltBytes)
	rand.Read(salt)
	credentials, err := client.GetStoredCredentialsWithError(scram.KeyFactors{Salt: string(salt), Iters: scramIterations})
	if err != nil {
		return "", fmt.Errorf("derive keys from password: %w", err)
	}
	encode := base64.StdEncoding.EncodeToString
	return fmt.Sprintf("%s$%d:%s$%s:%s", scramMechanism, scramIterations,
		encode(salt), encode(credentials.StoredKey), encode(credentials.ServerKey)), nil
}

func parseVerifier(verifier string) (scram.StoredCredentials, error) {
	var credentials scram.StoredCredentials
	fields := strings.FieldsFunc(verifier, func(character rune) bool { return character == '$' || character == ':' })
	if len(fields) != 5 || fields[0] != scramMechanism {
		return credentials, errors.New("verifier is not of the form SCRAM-SHA-256$iterations:salt$stored_key:server_key")
	}
	iterations, iterationsErr := strconv.Atoi(fields[1])
	salt, saltErr := base64.StdEncoding.DecodeString(fields[2])
	storedKey, storedKeyErr := base64.StdEncoding.DecodeString(fields[3])
	serverKey, serverKeyErr := base64.StdEncoding.DecodeString(fields[4])
	if err := errors.Join(iterationsErr, saltErr, storedKeyErr, serverKeyErr); err != nil {
		return credentials, fmt.Errorf("decode verifier: %w", err)
	}
	credentials.KeyFactors = scram.KeyFactors{Salt: string(salt), Iters: iterations}
	credentials.StoredKey, credentials.ServerKey = storedKey, serverKey
	return credentials, nil
}

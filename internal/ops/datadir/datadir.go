// Package datadir reads and writes the directory that holds a cluster's settings and credentials. Every
// machine of a cluster has a copy.
package datadir

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// User is the name of the database role that a new cluster has.
const User = "spate"

// Directory is the path of a data directory.
type Directory string

// Join returns a path inside d.
func (d Directory) Join(elements ...string) string {
	return filepath.Join(string(d), filepath.Join(elements...))
}

// Secrets holds the generated passwords.
type Secrets struct {
	Password   string `json:"password"`
	AdminToken string `json:"admin_token"`
}

// CheckPassword returns an error if anyone could log in as the superuser. Processes that serve no SQL need no password.
func (s Secrets) CheckPassword() error {
	if s.Password == "" {
		return fmt.Errorf(`%s/%s needs a value for "password"`, credentialsDirectory, secretsFile)
	}
	return nil
}

// StoreKey is a static S3 credential.
type StoreKey struct {
	AccessKeyID     string `json:"access_key_id"`
	SecretAccessKey string `json:"secret_access_key"`
}

// Store locates a cluster's object storage.
type Store struct {
	URL       string   `json:"url"`
	Endpoints []string `json:"endpoints,omitempty"`
	// IsBuiltInStore selects the generated StoreKey in place of the AWS credential chain.
	IsBuiltInStore bool `json:"is_stand_in,omitempty"`
	// ParentDirectory is set for a branch whose storage nodes belong to the `spate dev` of that directory, and so change their ports.
	ParentDirectory Directory `json:"parent_directory,omitempty"`
}

// Files within a data directory.
const (
	credentialsDirectory = "credentials"
	secretsFile          = "secrets.json"
	storeKeyFile         = "storage.json"
	storeFile            = "store.json"
	// DSNFile and AdminURLFile exist while `spate dev` accepts queries. `spate init` can write the latter too.
	DSNFile      = "dsn"
	AdminURLFile = "admin-url"
	// ServiceFile holds the parameters of DSNFile as the libpq service "spate", which keeps the password out of process arguments.
	ServiceFile = "pg_service.conf"
)

// CreateCredentials generates the certificates and passwords unless they exist, and reports whether it did.
func (d Directory) CreateCredentials() (bool, error) {
	if _, err := os.Stat(d.Join(credentialsDirectory)); !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return false, err
	}
	staging, err := os.MkdirTemp(string(d), credentialsDirectory+"-")
	if err != nil {
		return false, err
	}
	defer os.RemoveAll(staging)
	err = errors.Join(
		writeCertificates(staging),
		writeJSON(filepath.Join(staging, secretsFile), Secrets{Password: rand.Text(), AdminToken: rand.Text()}),
		writeJSON(filepath.Join(staging, storeKeyFile), StoreKey{AccessKeyID: rand.Text(), SecretAccessKey: rand.Text()}),
	)
	if err != nil {
		return false, err
	}
	return true, renameDurably(staging, d.Join(credentialsDirectory))
}

// ReadSecrets returns the generated passwords.
func (d Directory) ReadSecrets() (secrets Secrets, err error) {
	err = readJSON(d.Join(credentialsDirectory, secretsFile), &secrets)
	return secrets, err
}

// ReadStoreKey returns the credential of the built-in store.
func (d Directory) ReadStoreKey() (key StoreKey, err error) {
	path := d.Join(credentialsDirectory, storeKeyFile)
	if err = readJSON(path, &key); err == nil && (key.AccessKeyID == "" || key.SecretAccessKey == "") {
		err = fmt.Errorf(`%s needs values for "access_key_id" and "secret_access_key"`, path)
	}
	return key, err
}

// ReadStore returns what WriteStore recorded.
func (d Directory) ReadStore() (store Store, err error) {
	err = readJSON(d.Join(storeFile), &store)
	return store, err
}

// WriteStore records the cluster's object storage as the default of later commands.
func (d Directory) WriteStore(store Store) error { return writeJSON(d.Join(storeFile), store) }

func readJSON(path string, value any) error {
	data, err := readFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}

func readFile(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w; pass the --data-dir that `spate init` or `spate dev` created", err)
	}
	return data, err
}

func writeJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return WriteFile(path, append(data, '\n'))
}

// WriteFile replaces a file atomically and durably. Only its owner can read it.
func WriteFile(path string, data []byte) error {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+"-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return renameDurably(file.Name(), path)
}

func renameDurably(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	parent, err := os.Open(filepath.Dir(to))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

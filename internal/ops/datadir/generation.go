package datadir

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"spate/internal/cluster"
	"spate/internal/objstore"
	"spate/internal/ops/upgrade"
)

// generationFile, among the credentials, holds cluster.Identity.Generation. It is absent until the first upgrade.
const generationFile = "generation"

// ReadGeneration returns the generation of the processes that use d.
func (d Directory) ReadGeneration() (string, error) {
	data, err := os.ReadFile(d.Join(credentialsDirectory, generationFile))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return strings.TrimSpace(string(data)), err
}

// OpenStoreForUpgrade is OpenOwnStore for the directory and the build of either generation.
func (d Directory) OpenStoreForUpgrade(ctx context.Context) (*objstore.Reliable, error) {
	location, err := d.ReadStore()
	if err != nil {
		return nil, err
	}
	store, err := d.OpenOwnStore(ctx, location)
	if errors.Is(err, cluster.ErrNotUpgraded) || errors.Is(err, cluster.ErrStaged) {
		return store, nil
	}
	return store, err
}

// PrepareUpgrade makes output, which must be absent or empty, the data directory of generation, and stages that in store. With
// rotatesCredentials, output shares only the credentials of the built-in store with d. addFiles completes output before that.
func (d Directory) PrepareUpgrade(
	ctx context.Context, store objstore.Store, generation string, output Directory, rotatesCredentials bool, addFiles func() error,
) (err error) {
	if entries, err := os.ReadDir(string(output)); len(entries) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("--output-dir %s must be an empty or a new directory", output), err)
	}
	defer func() {
		if err != nil && ctx.Err() == nil { // After an interruption, the upgrade may be staged.
			err = errors.Join(err, os.RemoveAll(output.Join(credentialsDirectory)), os.RemoveAll(output.Join(storeFile)), os.RemoveAll(output.Join(AdminURLFile)))
		}
	}()
	location, err := d.ReadStore()
	if err != nil {
		return err
	}
	if _, err = output.CreateCredentials(); err != nil {
		return err
	}
	if !rotatesCredentials {
		err = d.CopyCredentials(output)
	} else if location.IsBuiltInStore {
		err = d.copyStoreCredentials(output)
	}
	if err != nil {
		return err
	}
	if adminURL, readErr := os.ReadFile(d.Join(AdminURLFile)); readErr == nil {
		err = WriteFile(output.Join(AdminURLFile), adminURL)
	}
	if err := errors.Join(err, WriteFile(output.Join(credentialsDirectory, generationFile), []byte(generation+"\n")), output.WriteStore(location), addFiles()); err != nil {
		return err
	}
	m, err := output.newMembership(store, location.URL)
	if err != nil {
		return err
	}
	return upgrade.Prepare(ctx, store, generation, m.expected.Authority)
}

// CopyCredentials replaces the credentials of target. Those of the built-in store come first, so that it can start after a crash.
func (d Directory) CopyCredentials(target Directory) error {
	for _, name := range []string{storeAuthorityFile, storeNodeFile, storeKeyFile, authorityFile, nodeFile, secretsFile, generationFile} {
		if err := d.copyCredential(name, target, name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (d Directory) copyStoreCredentials(target Directory) error {
	return errors.Join(d.copyCredential(storeKeyFile, target, storeKeyFile),
		d.copyCredential(d.getStoreAuthorityFile(), target, storeAuthorityFile), d.copyCredential(d.getStoreNodeFile(), target, storeNodeFile))
}

func (d Directory) copyCredential(name string, target Directory, targetName string) error {
	data, err := readFile(d.Join(credentialsDirectory, name))
	if err != nil {
		return err
	}
	return WriteFile(target.Join(credentialsDirectory, targetName), data)
}

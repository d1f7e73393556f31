//go:build faults

package e2e

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/assert"

	"spate/internal/base/ctxtime"
	"spate/internal/ops/admin"
	"spate/internal/s3server"
)

const (
	replicaCount   = 3
	rebuildTimeout = 3 * time.Minute
	// diskFaultDelay is the age of a disk that is rolled back, and the time that a corrupt one is in use.
	diskFaultDelay = 8 * time.Second
)

// replica is one storage node. Its process changes with each restart.
type replica struct {
	cluster   *Cluster
	directory string
}

func (c *Cluster) getReplica(index int) replica {
	return replica{c, c.Directory.Join("storage", strconv.Itoa(index))}
}

// listStorageFaults returns faults that each end when all replicas are whole again, because the promise
// covers the loss of one.
func (i *injector) listStorageFaults() []fault {
	onReplica := func(name string, inject func(context.Context, *rand.Rand, replica) error) fault {
		return fault{name, func(ctx context.Context, random *rand.Rand) error {
			err := inject(ctx, random, i.cluster.getReplica(random.IntN(replicaCount)))
			assert.NoError(i.cluster.t, errors.Join(err, i.cluster.waitUntilRebuilt()), name)
			return err
		}}
	}
	wipe := func(r replica) error {
		return r.stopAndSignal(syscall.SIGKILL, func() error { return os.RemoveAll(r.directory) })
	}
	return []fault{
		onReplica("kill a storage replica", func(_ context.Context, _ *rand.Rand, r replica) error {
			return r.stopAndSignal(syscall.SIGKILL, func() error { return nil })
		}),
		onReplica("pause a storage replica", func(ctx context.Context, _ *rand.Rand, r replica) error {
			return r.stopAndSignal(syscall.SIGCONT, func() error { ctxtime.Sleep(ctx, pauseDuration); return nil })
		}),
		onReplica("wipe a storage disk", func(_ context.Context, _ *rand.Rand, r replica) error { return wipe(r) }),
		onReplica("roll back a storage disk", func(ctx context.Context, _ *rand.Rand, r replica) error {
			backup := r.directory + ".old"
			if err := r.stopAndSignal(syscall.SIGCONT, func() error { return os.CopyFS(backup, os.DirFS(r.directory)) }); err != nil {
				return err
			}
			ctxtime.Sleep(ctx, diskFaultDelay)
			return r.stopAndSignal(syscall.SIGKILL, func() error { return errors.Join(os.RemoveAll(r.directory), os.Rename(backup, r.directory)) })
		}),
		// A replica does not know of corruption that it has not read, so the disk is replaced before the next fault.
		onReplica("corrupt, then wipe a storage disk", func(ctx context.Context, random *rand.Rand, r replica) error {
			err := r.stopAndSignal(syscall.SIGKILL, func() error { return corruptFiles(r.directory, random) })
			if err := errors.Join(err, r.cluster.waitUntilRebuilt()); err != nil {
				return err
			}
			ctxtime.Sleep(ctx, diskFaultDelay)
			return wipe(r)
		}),
	}
}

// stopAndSignal calls change while the replica's process is stopped, and then sends it signal.
func (r replica) stopAndSignal(signal syscall.Signal, change func() error) error {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		processes, err := r.cluster.ListProcesses()
		if err != nil {
			return err
		}
		for _, process := range processes {
			if process.Role != admin.RoleStorage || !slices.Contains(process.Arguments, r.directory) {
				continue
			}
			if err := r.cluster.signalPIDs(syscall.SIGSTOP, process.PID); err != nil {
				return err
			}
			if process.IsStopped {
				return errors.Join(change(), r.cluster.signalPIDs(signal, process.PID))
			}
		}
	}
	return fmt.Errorf("the storage process of %s did not stop", r.directory)
}

// visitFiles calls visit for every file under directory that does not vanish meanwhile.
func visitFiles(directory string, visit func(path string, size int64) error) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		if err == nil && !info.IsDir() {
			err = visit(path, info.Size())
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// corruptFiles overwrites a few bytes in about half of the files.
func corruptFiles(directory string, random *rand.Rand) error {
	const garbage = "garbage"
	return visitFiles(directory, func(path string, size int64) error {
		if size <= int64(len(garbage)) || random.IntN(2) == 0 {
			return nil
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		_, err = file.WriteAt([]byte(garbage), random.Int64N(size-int64(len(garbage))))
		return errors.Join(err, file.Close())
	})
}

// waitUntilRebuilt returns once every replica reports a full copy of its shards.
func (c *Cluster) waitUntilRebuilt() error {
	store, storeErr := c.Directory.ReadStore()
	key, keyErr := c.Directory.ReadStoreKey()
	if err := errors.Join(storeErr, keyErr); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), rebuildTimeout)
	defer cancel()
	for _, endpoint := range store.Endpoints {
		for {
			status, err := getStorageStatus(ctx, endpoint, aws.Credentials{AccessKeyID: key.AccessKeyID, SecretAccessKey: key.SecretAccessKey})
			if err == nil && status.IsRebuilt() {
				break
			}
			if !ctxtime.Sleep(ctx, 200*time.Millisecond) {
				return errors.Join(err, fmt.Errorf("the replica at %s is not rebuilt after %v: %+v", endpoint, rebuildTimeout, status))
			}
		}
	}
	return nil
}

func getStorageStatus(ctx context.Context, endpoint string, credentials aws.Credentials) (status s3server.Status, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, endpoint+"/?status=", nil)
	if err != nil {
		return status, err
	}
	payloadHash := fmt.Sprintf("%x", sha256.Sum256(nil))
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	if err := v4.NewSigner().SignHTTP(ctx, credentials, request, payloadHash, "s3", "us-east-1", time.Now()); err != nil {
		return status, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return status, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&status)
	return status, err
}

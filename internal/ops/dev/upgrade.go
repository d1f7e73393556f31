package dev

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/controller/provision"
	"spate/internal/objstore"
	"spate/internal/ops/datadir"
	"spate/internal/ops/upgrade"
)

// The processes of an upgrade have the data directory generationsDirectory/GENERATION, with a copy of their binary. After the switch, the
// supervisor copies its credentials to the cluster's directory and executes that binary, which adopts the running processes.
const (
	generationsDirectory = "generations"
	executableFile       = "spate"
	// pendingFile exists until the new supervisor accepts queries.
	pendingFile      = "pending"
	handoverVariable = "SPATE_DEV_HANDOVER"
)

// handover is what a supervisor passes to the next build, as JSON in handoverVariable.
type handover struct {
	Generation     string `json:"generation"`
	LockDescriptor int    `json:"lock_descriptor"`
	AdminAddress   string `json:"admin_address"`
	// Addresses holds that of the proxy, then the argument of startBuiltInStore.
	Addresses []string `json:"addresses"`
	// PIDs is keyed by the name of a process.
	PIDs map[string]int `json:"pids"`
}

// takeHandover returns nil unless this process has replaced a supervisor.
func takeHandover() (inherited *handover, err error) {
	if text, isSet := os.LookupEnv(handoverVariable); isSet {
		err = errors.Join(json.Unmarshal([]byte(text), &inherited), os.Unsetenv(handoverVariable))
	}
	return inherited, err
}

// GetGenerationDirectory returns the data directory of the processes of generation, in the cluster of directory.
func GetGenerationDirectory(directory datadir.Directory, generation string) datadir.Directory {
	return datadir.Directory(directory.Join(generationsDirectory, generation))
}

// IsRunning reports whether a supervisor uses directory.
func IsRunning(directory datadir.Directory) bool {
	if _, err := os.Stat(directory.Join(supervisorLock)); err != nil {
		return false
	}
	file, err := lockFile(directory.Join(supervisorLock), syscall.LOCK_SH|syscall.LOCK_NB)
	if err == nil {
		_ = file.Close()
	}
	return errors.Is(err, syscall.EWOULDBLOCK)
}

// PrepareUpgrade makes the supervisor of directory stage processes of executable.
func PrepareUpgrade(ctx context.Context, directory datadir.Directory, store objstore.Store, generation, executable string, rotatesCredentials bool) error {
	output := GetGenerationDirectory(directory, generation)
	err := directory.PrepareUpgrade(ctx, store, generation, output, rotatesCredentials, func() error {
		binary, err := os.ReadFile(executable)
		for _, name := range []string{supervisorLock, memberLock, LogDirectory, ProfileDirectory} {
			err = errors.Join(err, os.Symlink(filepath.Join("..", "..", name), output.Join(name)))
		}
		return errors.Join(err, os.MkdirAll(directory.Join(ProfileDirectory), 0o700),
			os.WriteFile(output.Join(executableFile), binary, 0o700), os.WriteFile(output.Join(pendingFile), nil, 0o600))
	})
	if err != nil && ctx.Err() == nil { // After an interruption, the upgrade may be staged.
		err = errors.Join(err, os.RemoveAll(string(output)))
	}
	return err
}

// WaitForHandover returns once the supervisor of directory runs the build of generation.
func WaitForHandover(ctx context.Context, directory datadir.Directory, generation string) error {
	for isPending(GetGenerationDirectory(directory, generation)) {
		if !ctxtime.Sleep(ctx, readyPollDelay) {
			return fmt.Errorf("the new processes serve, but `spate dev` has not taken them over; restart it with the new build: %w", context.Cause(ctx))
		}
	}
	return nil
}

func isPending(generation datadir.Directory) bool {
	_, err := os.Stat(generation.Join(pendingFile))
	return err == nil
}

// processGroup holds processes with one binary and one data directory.
type processGroup struct {
	executable string
	directory  datadir.Directory
	ctx        context.Context
	cancel     context.CancelFunc
	tasks      sync.WaitGroup
	processes  []*process
}

func (c *Cluster) newProcessGroup(executable string, directory datadir.Directory) *processGroup {
	group := &processGroup{executable: executable, directory: directory}
	group.ctx, group.cancel = context.WithCancel(c.ctx)
	return group
}

// stopGroup kills the processes and the compute nodes of group, and deletes its directory unless that is the cluster's.
func (c *Cluster) stopGroup(group *processGroup) {
	group.cancel()
	group.tasks.Wait()
	ctx, cancel := context.WithTimeout(c.ctx, stopTimeout)
	defer cancel()
	err := (&provision.Local{Directory: group.directory.Join(InstanceDirectory)}).StopAll(ctx)
	if err == nil && group.directory != c.config.Directory {
		err = os.RemoveAll(string(group.directory))
	}
	if err != nil && c.ctx.Err() == nil {
		c.logger.Warn("the processes of an ended generation were not removed", "error", err)
	}
}

// followUpgrades runs the staged processes of each upgrade, until one replaces current.
func (c *Cluster) followUpgrades(member *upgrade.Member, current *processGroup) {
	for {
		pending, err := member.WaitUntil(c.ctx, member.IsRetiring)
		if err != nil {
			return
		}
		directory := GetGenerationDirectory(c.config.Directory, pending.Generation)
		staged := c.newProcessGroup(directory.Join(executableFile), directory)
		c.startNodes(staged)
		ended, err := member.WaitUntil(c.ctx, func(u *cluster.Upgrade) bool { return !u.IsPending() || u.Generation != pending.Generation })
		if err != nil {
			return
		}
		if ended.Phase != cluster.Done || ended.Generation != pending.Generation {
			c.stopGroup(staged)
			continue
		}
		err = c.handOver(current, staged, pending.Generation)
		c.logger.Error("the new processes serve, but their build could not replace `spate dev`; restart it with that build", "error", err)
		return
	}
}

// handOver executes the binary of next, and so returns only an error.
func (c *Cluster) handOver(current, next *processGroup, generation string) error {
	if err := next.directory.CopyCredentials(c.config.Directory); err != nil {
		return err
	}
	c.stopGroup(current)
	c.startMu.Lock()
	defer c.startMu.Unlock()
	passed := handover{Generation: generation, LockDescriptor: int(c.lock.Fd()), AdminAddress: c.adminAddress, Addresses: c.addresses, PIDs: map[string]int{}}
	for _, p := range append(next.processes, c.storage...) {
		passed.PIDs[p.name] = int(p.pid.Load())
	}
	encoded, _ := json.Marshal(passed) // No field can fail.
	if _, err := unix.FcntlInt(c.lock.Fd(), unix.F_SETFD, 0); err != nil {
		return err
	}
	defer syscall.CloseOnExec(passed.LockDescriptor)
	return syscall.Exec(next.executable, os.Args, append(os.Environ(), handoverVariable+"="+string(encoded)))
}

// endInterruptedUpgrade abandons or completes the upgrade of an earlier run, whose processes have all stopped.
func (c *Cluster) endInterruptedUpgrade(ctx context.Context, store objstore.Store) error {
	directory := c.config.Directory
	if _, err := os.Stat(directory.Join(generationsDirectory)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	last, err := upgrade.ReadLast(ctx, store)
	if err != nil {
		return err
	}
	generation := GetGenerationDirectory(directory, last.Generation)
	switch last.Phase {
	case cluster.Staged:
		err = upgrade.Abandon(ctx, store)
	case cluster.Switching:
		err = last.Switch(ctx, store, true)
	}
	if err == nil && isPending(generation) && (last.Phase == cluster.Switching || last.Phase == cluster.Done) {
		err = generation.CopyCredentials(directory)
	}
	if err != nil {
		return fmt.Errorf("end the interrupted upgrade: %w", err)
	}
	return os.RemoveAll(directory.Join(generationsDirectory))
}

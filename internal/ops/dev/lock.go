package dev

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"spate/internal/ops/datadir"
)

// Two file locks tie the processes of a cluster together, whoever started them and however they die. The
// supervisor holds supervisorLock exclusively, and each member exits when it can take it. Each member
// holds memberLock shared, so all have exited when it can be taken exclusively.
const (
	supervisorLock = "supervisor.lock"
	memberLock     = "members.lock"
	lockPollDelay  = 20 * time.Millisecond
)

func lockFile(path string, mode int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
		err = syscall.Flock(int(file.Fd()), mode)
	}
	if err != nil {
		_ = file.Close()
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return file, nil
}

// lockExclusively polls until timeout, because an exiting process holds its lock a moment longer.
func lockExclusively(path string, timeout time.Duration) (*os.File, error) {
	for deadline := time.Now().Add(timeout); ; time.Sleep(lockPollDelay) {
		file, err := lockFile(path, syscall.LOCK_EX|syscall.LOCK_NB)
		if !errors.Is(err, syscall.EWOULDBLOCK) || time.Now().After(deadline) {
			return file, err
		}
	}
}

func waitForMembers(directory datadir.Directory, timeout time.Duration) error {
	file, err := lockExclusively(directory.Join(memberLock), timeout)
	if err != nil {
		return fmt.Errorf("a process of the cluster in %s is still running or stopped: %w", directory, err)
	}
	return file.Close()
}

// JoinSupervisor makes the calling process a member of the cluster that runs in directory. The returned
// context ends when the supervisor does. The caller keeps membership open until it exits.
func JoinSupervisor(ctx context.Context, directory datadir.Directory) (_ context.Context, membership *os.File, err error) {
	if membership, err = lockFile(directory.Join(memberLock), syscall.LOCK_SH); err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		if file, err := lockFile(directory.Join(supervisorLock), syscall.LOCK_SH); err == nil {
			_ = file.Close()
		}
	}()
	return ctx, membership, nil
}

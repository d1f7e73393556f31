package provision

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"spate/internal/base/ctxtime"
)

const (
	pidSuffix        = ".pid"
	stopPollInterval = 5 * time.Millisecond
	// launchScript records the process ID in the inherited pid file, waits $0 seconds and becomes the node.
	launchScript = `echo $$ >&3 && { [ "$0" = 0 ] || sleep "$0" 3>&-; } && exec "$@"`
)

// Local runs compute nodes as processes on this machine, each in its own session.
//
// A process inherits an exclusive lock on its pid file. So the ID in a locked file belongs to a live
// process that a Local started, and an unlocked file is stale, whoever has that ID now.
type Local struct {
	// Executable is started as: Executable compute Arguments... --instance NAME
	Executable string
	Arguments  []string
	// Environment holds NAME=VALUE entries that are added to the environment of this process.
	Environment []string
	// Directory holds NAME.pid for each instance. The controllers of one cluster share it.
	Directory string
	// LogDirectory holds NAME.log, the output of each instance. It defaults to Directory.
	LogDirectory string
	// StartDelay imitates the time that a machine takes to boot.
	StartDelay time.Duration
	// Zones imitates several zones. Each instance gets the one with the fewest as --zone, which its pid file records.
	Zones []string

	// launchMu lets each launch count the instances of the earlier ones.
	launchMu sync.Mutex
}

func (l *Local) getPIDPath(name string) (string, error) {
	if name == "" || name != filepath.Base(name) {
		return "", fmt.Errorf("instance name %q is not a file name", name)
	}
	return filepath.Join(l.Directory, name+pidSuffix), nil
}

// Start implements Provisioner.
func (l *Local) Start(ctx context.Context, name string) error {
	l.launchMu.Lock()
	defer l.launchMu.Unlock()
	zone, err := l.chooseZone(ctx)
	if err == nil {
		err = l.startProcess(name, zone)
	}
	if err != nil {
		return fmt.Errorf("start instance %s: %w", name, err)
	}
	return nil
}

func (l *Local) chooseZone(ctx context.Context) (string, error) {
	if len(l.Zones) == 0 {
		return "", nil
	}
	instances, err := l.List(ctx)
	zoneSizes := map[string]int{}
	for _, instance := range instances {
		zoneSizes[instance.zone]++
	}
	return slices.MinFunc(l.Zones, func(first, second string) int { return zoneSizes[first] - zoneSizes[second] }), err
}

func (l *Local) startProcess(name, zone string) error {
	path, err := l.getPIDPath(name)
	if err != nil {
		return err
	}
	logDirectory := l.LogDirectory
	if logDirectory == "" {
		logDirectory = l.Directory
	}
	if err := errors.Join(os.MkdirAll(l.Directory, 0o700), os.MkdirAll(logDirectory, 0o700)); err != nil {
		return err
	}
	pidFile, err := createLocked(path)
	if err != nil {
		return err
	}
	defer pidFile.Close()
	logFile, err := os.OpenFile(filepath.Join(logDirectory, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	delay := strconv.FormatFloat(l.StartDelay.Seconds(), 'f', -1, 64)
	command := exec.Command("/bin/sh", slices.Concat(
		[]string{"-c", launchScript, delay, l.Executable, "compute"}, l.Arguments, []string{"--instance", name})...)
	if zone != "" {
		command.Args = append(command.Args, "--zone="+zone)
		if _, err := pidFile.WriteString(zone + " "); err != nil {
			return err
		}
	}
	command.Env = append(os.Environ(), l.Environment...)
	command.Stdout = logFile
	command.Stderr = logFile
	command.ExtraFiles = []*os.File{pidFile}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return err
	}
	go func() { _ = command.Wait() }() // reaps the process; List reports that it has exited
	return nil
}

// createLocked creates a file that is already locked when it appears under path.
func createLocked(path string) (*os.File, error) {
	file, err := os.CreateTemp(filepath.Dir(path), "starting-")
	if err != nil {
		return nil, err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(syscall.Flock(int(file.Fd()), syscall.LOCK_EX), os.Link(file.Name(), path)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// process describes a running instance. pid is 0 until the process has recorded it.
type process struct {
	pid       int
	zone      string
	startedAt time.Time
}

// findProcess returns nil, and removes the pid file, if the instance is not running.
func (l *Local) findProcess(name string) (*process, error) {
	path, err := l.getPIDPath(name)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB); err == nil {
		_ = os.Remove(path) // another controller may have removed it
		return nil, nil
	} else if !errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, fmt.Errorf("test the lock on %s: %w", path, err)
	}
	contents, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	zoneLength := bytes.LastIndexByte(contents, ' ')
	pid, _ := strconv.Atoi(strings.TrimSpace(string(contents[zoneLength+1:])))
	return &process{pid: pid, zone: string(contents[:max(zoneLength, 0)]), startedAt: info.ModTime()}, nil
}

// Stop implements Provisioner. It returns once the process has exited.
func (l *Local) Stop(ctx context.Context, name string) error {
	for isSignalled := false; ; {
		found, err := l.findProcess(name)
		if found == nil {
			return err
		}
		if found.pid > 1 && !isSignalled {
			isSignalled = true
			if err := syscall.Kill(-found.pid, syscall.SIGKILL); err != nil && !errors.Is(err, syscall.ESRCH) {
				return fmt.Errorf("stop instance %s with process ID %d: %w", name, found.pid, err)
			}
		}
		if !ctxtime.Sleep(ctx, stopPollInterval) {
			return fmt.Errorf("stop instance %s: %w", name, context.Cause(ctx))
		}
	}
}

// List implements Provisioner.
func (l *Local) List(context.Context) ([]Instance, error) {
	entries, err := os.ReadDir(l.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var instances []Instance
	for _, entry := range entries {
		if name, ok := strings.CutSuffix(entry.Name(), pidSuffix); ok {
			found, err := l.findProcess(name)
			if err != nil {
				return nil, err
			}
			if found != nil {
				instances = append(instances, Instance{Name: name, StartedAt: found.startedAt, zone: found.zone})
			}
		}
	}
	return instances, nil
}

// StopAll stops every instance. Stop the controllers first, or they start replacements.
func (l *Local) StopAll(ctx context.Context) error {
	instances, err := l.List(ctx)
	for _, instance := range instances {
		err = errors.Join(err, l.Stop(ctx, instance.Name))
	}
	return err
}

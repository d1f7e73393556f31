package dev

import (
	"context"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"spate/internal/base/ctxtime"
)

const restartDelay = 500 * time.Millisecond

// process is a storage, controller or proxy process that the supervisor keeps running.
type process struct {
	// isUnresponsive is set for a storage node that runs and does not respond.
	isUnresponsive atomic.Bool
	name, role     string
	arguments      []string
	// dataDirectory is set for storage.
	dataDirectory string
	// pid is 0 between runs.
	pid atomic.Int64
}

// superviseProcess restarts the process until the context of group ends. It then kills it, which loses nothing.
func (c *Cluster) superviseProcess(group *processGroup, p *process) {
	for ctx := group.ctx; ; {
		err := c.runOnce(group, p)
		if ctx.Err() != nil || !ctxtime.Sleep(ctx, restartDelay) { // A process can observe the end of its generation first.
			return
		}
		c.logger.Warn("process exited; restarting it", "process", p.name, "status", err, "log", c.getLogPath(p.name))
	}
}

func (c *Cluster) getLogPath(name string) string {
	return c.config.Directory.Join(LogDirectory, name+".log")
}

// runOnce starts the process unless it has an inherited ID, and waits for its exit.
func (c *Cluster) runOnce(group *processGroup, p *process) (err error) {
	var running *os.Process
	if pid := int(p.pid.Load()); pid != 0 {
		running, err = os.FindProcess(pid)
	} else {
		running, err = c.launchProcess(group, p)
	}
	defer p.pid.Store(0)
	if err != nil {
		return err
	}
	defer context.AfterFunc(group.ctx, func() { _ = running.Kill() })() // It may have exited.
	state, err := running.Wait()
	if err != nil || state.Success() {
		return err
	}
	return &exec.ExitError{ProcessState: state}
}

func (c *Cluster) launchProcess(group *processGroup, p *process) (*os.Process, error) {
	c.startMu.Lock()
	defer c.startMu.Unlock()
	log, err := os.OpenFile(c.getLogPath(p.name), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(group.executable, slices.Concat([]string{p.role, "--supervised", "--data-dir", string(group.directory)}, p.arguments)...)
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // a terminal's SIGINT reaches the supervisor alone
	if err := command.Start(); err != nil {
		return nil, err
	}
	p.pid.Store(int64(command.Process.Pid))
	return command.Process, nil
}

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
	// isUnresponsive is set for a storage node that runs and does not answer.
	isUnresponsive atomic.Bool
	name, role     string
	arguments      []string
	// dataDirectory is set for storage.
	dataDirectory string
	// pid is 0 between runs.
	pid atomic.Int64
}

// supervise restarts the process until ctx ends. It then kills it, which loses nothing.
func (c *Cluster) supervise(ctx context.Context, p *process) {
	for {
		err := c.runOnce(ctx, p)
		if ctx.Err() != nil {
			return
		}
		c.logger.Warn("process exited; restarting it", "process", p.name, "status", err, "log", c.getLogPath(p.name))
		if !ctxtime.Sleep(ctx, restartDelay) {
			return
		}
	}
}

func (c *Cluster) getLogPath(name string) string {
	return c.config.Directory.Join(LogDirectory, name+".log")
}

func (c *Cluster) runOnce(ctx context.Context, p *process) error {
	log, err := os.OpenFile(c.getLogPath(p.name), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.CommandContext(ctx, c.config.Executable, slices.Concat([]string{p.role, "--supervised", "--data-dir", string(c.config.Directory)}, p.arguments)...)
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // a terminal's SIGINT reaches the supervisor alone
	if err := command.Start(); err != nil {
		return err
	}
	p.pid.Store(int64(command.Process.Pid))
	defer p.pid.Store(0)
	return command.Wait()
}

package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime/pprof"
	"syscall"
	"time"

	"spate/internal/ops/datadir"
	"spate/internal/ops/dev"
)

const profileDuration = 10 * time.Second

// writeProfilesOnSignal writes DATA_DIR/profiles/PID.{goroutine,cpu,heap} on each SIGUSR1.
func writeProfilesOnSignal(directory datadir.Directory) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	for range signals {
		write := func(kind string, fill func(*os.File) error) error {
			file, err := os.Create(directory.Join(dev.ProfileDirectory, fmt.Sprintf("%d.%s", os.Getpid(), kind)))
			if err != nil {
				return err
			}
			return errors.Join(fill(file), file.Close())
		}
		err := errors.Join(
			os.MkdirAll(directory.Join(dev.ProfileDirectory), 0o700),
			write("goroutine", func(file *os.File) error { return pprof.Lookup("goroutine").WriteTo(file, 1) }),
			write("cpu", func(file *os.File) error {
				if err := pprof.StartCPUProfile(file); err != nil {
					return err
				}
				time.Sleep(profileDuration)
				pprof.StopCPUProfile()
				return nil
			}),
			write("heap", func(file *os.File) error { return pprof.WriteHeapProfile(file) }),
		)
		if err != nil {
			slog.Error("writing profiles failed", "error", err)
		}
	}
}

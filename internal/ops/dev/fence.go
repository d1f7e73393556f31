package dev

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"time"

	"spate/internal/engine/wal"
	"spate/internal/ops/admin"
	"spate/internal/ops/datadir"
)

const fenceTimeout = 10 * time.Second

// WaitUntilFenced returns once the log of a compute node shows that storage has rejected its write.
func WaitUntilFenced(ctx context.Context, directory datadir.Directory, node admin.Node) error {
	path := directory.Join(LogDirectory, node.Instance+".log")
	for deadline := time.Now().Add(fenceTimeout); ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(readyPollDelay) {
		if log, err := os.ReadFile(path); err != nil || bytes.Contains(log, []byte(wal.ErrFenced.Error())) {
			return err
		}
	}
	return fmt.Errorf("%s shows no rejected write of node %s within %v", path, node.ID, fenceTimeout)
}

// Package ctxtime has waits that a context interrupts.
package ctxtime

import (
	"context"
	"time"
)

// Sleep waits for duration or the end of ctx, and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

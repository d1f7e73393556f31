package compute

import (
	"context"
	"errors"

	"spate/internal/kv"
	"spate/internal/objstore"
)

// guardSpace implements sql.Options.GuardSpace.
func (n *Node) guardSpace() (waitForSpace func(ctx context.Context, writtenBytes int64) error) {
	guard := objstore.NewReliable(n.Store).NewSpaceGuard()
	return func(ctx context.Context, writtenBytes int64) error {
		err := guard.WaitForSpace(ctx, writtenBytes)
		if errors.Is(err, objstore.ErrFull) {
			return kv.ErrStoreFull
		}
		return err
	}
}

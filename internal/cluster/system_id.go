package cluster

import (
	"context"

	"github.com/cespare/xxhash/v2"

	"spate/internal/objstore"
)

// ReadSystemID returns the cluster's ID as a number, which stands for PostgreSQL's system identifier.
func (c *Client) ReadSystemID(ctx context.Context) (int64, error) {
	root, _, err := readRoot(ctx, c.store)
	return int64(xxhash.Sum64String(root.GetIdentity().GetId()) >> 1), err
}

// ReadSigningKey returns a key that all processes of the cluster in store share, and that no client can derive.
func ReadSigningKey(ctx context.Context, store objstore.Store) ([]byte, error) {
	root, _, err := readRoot(ctx, store)
	return []byte(root.GetIdentity().GetId()), err
}

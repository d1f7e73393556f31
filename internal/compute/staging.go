package compute

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"spate/internal/engine/lsm"
	"spate/internal/objstore"
)

// stagedCacheLifetime is how long a node keeps the blocks that it has loaded in advance, while it acquires their partitions.
const stagedCacheLifetime = 5 * time.Second

// Stage returns the cache that the node will have, so that it can be loaded before Start, and the node's cluster.Node.Token.
func (c *Config) Stage() (files *lsm.Store, token []byte) {
	c.Store, c.Seed = objstore.NewReliable(c.Store), cmp.Or(c.Seed, rand.Uint64())
	c.stagedFiles = lsm.NewStore(c.Store, 0, c.MemoryBytes/cacheDivisor)
	return c.stagedFiles, c.getToken()
}

func (c *Config) getToken() []byte { return binary.LittleEndian.AppendUint64(nil, c.Seed) }

func (n *Node) openFiles() *lsm.Store {
	if files := n.config.stagedFiles; files != nil {
		files.SetNode(n.ID)
		return files
	}
	return lsm.NewStore(n.Store, n.ID, n.config.MemoryBytes/cacheDivisor)
}

package catalog

import "github.com/cespare/xxhash/v2"

type objectHashKey struct{ includesTemporary bool }

// HashObjects identifies the objects of all databases, the temporary ones only with includesTemporary. It has the same result on every node.
func (c *Catalog) HashObjects(includesTemporary bool) uint64 {
	cluster := c.GetCluster()
	hash, _ := Memoize(cluster, objectHashKey{includesTemporary}, func() (hash uint64, _ error) {
		for _, object := range cluster.sorted {
			_, isIndex := object.(*Index) // It is stored in its table.
			if header := object.GetHeader(); !isIndex && (includesTemporary || !cluster.IsTemporary(header.OID) && !cluster.IsTemporary(header.Schema)) {
				hash += (2*uint64(header.OID) + 1) * xxhash.Sum64(cluster.GetStoredForm(object))
			}
		}
		return hash, nil
	})
	return hash
}

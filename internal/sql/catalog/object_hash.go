package catalog

import "github.com/cespare/xxhash/v2"

type permanentHashKey struct{}

// HashPermanentObjects identifies the objects of all databases, except the temporary ones. It has the same result on every node.
func (c *Catalog) HashPermanentObjects() uint64 {
	cluster := c.GetCluster()
	hash, _ := Memoize(cluster, permanentHashKey{}, func() (hash uint64, _ error) {
		for _, object := range cluster.sorted {
			_, isIndex := object.(*Index) // It is stored in its table.
			if header := object.GetHeader(); !isIndex && !cluster.IsTemporary(header.OID) && !cluster.IsTemporary(header.Schema) {
				hash += (2*uint64(header.OID) + 1) * xxhash.Sum64(cluster.GetStoredForm(object))
			}
		}
		return hash, nil
	})
	return hash
}

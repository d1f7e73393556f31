package gc

import (
	"context"
	"errors"

	"spate/internal/objstore"
)

// deleteExpiredProbes deletes the markers of processes, and what a killed one has left of a test of the store. A process that outlives
// its marker writes another.
func (c *Collector) deleteExpiredProbes(ctx context.Context) error {
	objects, err := c.config.Store.List(ctx, objstore.ProbePrefix)
	var names []string
	for _, object := range objects {
		if objstore.IsExpiredProbe(object.Name) {
			names = append(names, object.Name)
		}
	}
	return errors.Join(err, c.deleteObjects(ctx, names))
}

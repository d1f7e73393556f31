package backup

import (
	"errors"
	"slices"

	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
)

// maxRemainderBytes bounds the unflushed rows of a partition in one object of a snapshot.
const maxRemainderBytes = 64 << 20

// splitRemainders returns the objects for checkpoint. A remainder beyond maxBytes continues in the next object, in an image without a range.
func splitRemainders(checkpoint *nodestate.Checkpoint, maxBytes int) []*nodestate.Checkpoint {
	objects := []*nodestate.Checkpoint{{}}
	for _, owned := range checkpoint.Partitions {
		for {
			last, remainder := objects[len(objects)-1], owned.Image.Remainder
			if last.Partitions = append(last.Partitions, owned); len(remainder) <= maxBytes {
				break
			}
			owned.Image.Remainder = remainder[:maxBytes]
			objects, owned = append(objects, &nodestate.Checkpoint{}), &nodestate.OwnedImage{Image: &lsm.Image{Remainder: remainder[maxBytes:]}}
		}
	}
	return objects
}

// joinRemainders reverses splitRemainders for all objects of a snapshot.
func joinRemainders(objects []*nodestate.Checkpoint) (images []*nodestate.OwnedImage, _ error) {
	for _, object := range objects {
		for _, owned := range object.Partitions {
			switch {
			case owned.Range != nil:
				images = append(images, owned)
			case len(images) == 0:
				return nil, errors.New("the first partition of the snapshot has no range")
			default:
				image := images[len(images)-1].Image
				image.Remainder = slices.Concat(image.Remainder, owned.Image.GetRemainder())
			}
		}
	}
	return images, nil
}

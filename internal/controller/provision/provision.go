// Package provision starts and stops compute nodes.
package provision

import (
	"context"
	"errors"
	"time"
)

// Instance is a compute node that is starting or running. It registers under Name.
type Instance struct {
	Name      string
	StartedAt time.Time
	// zone is one of Local.Zones, or empty.
	zone string
}

// Provisioner manages the instances of one cluster. Instances outlive the controller that started them,
// and every controller of the cluster sees the same ones.
type Provisioner interface {
	// Start begins to start an instance under an unused name. It does not wait for the node.
	Start(ctx context.Context, name string) error
	// Stop ends an instance at once. An absent instance is not an error.
	Stop(ctx context.Context, name string) error
	// List returns the instances that have neither exited nor been stopped.
	List(ctx context.Context) ([]Instance, error)
}

// ExitConfirmer is a Provisioner that keeps a record of each instance that has exited.
type ExitConfirmer interface {
	// HasExited reports whether the supervisor on the instance's machine has seen its process end. It is false for
	// an instance without a record.
	HasExited(ctx context.Context, name string) (bool, error)
	// DeleteExited deletes the records of the instances that have exited.
	DeleteExited(ctx context.Context) error
}

// FaultRecorder is a Provisioner that chooses the machine of each instance.
type FaultRecorder interface {
	// RecordFault notes that the instance has failed in a way that its machine may have caused. It is idempotent, and
	// does not block.
	RecordFault(name string)
}

// SlownessRecorder is a Provisioner that prefers fast machines.
type SlownessRecorder interface {
	// RecordSlowness notes that the machine of the instance gets much less CPU time than it asks for. It does not block.
	RecordSlowness(name string)
}

// ZoneChooser is a Provisioner that spreads instances evenly over zones.
type ZoneChooser interface {
	// GetNextZone returns the zone that the next Start would use, or "" if that is unknown. It does not block.
	GetNextZone() string
}

// ErrNoCapacity is the error of a Start for which no machine has room.
var ErrNoCapacity = errors.New("every reachable agent runs its maximum of nodes")

// CapacityReporter is a Provisioner that can return ErrNoCapacity.
type CapacityReporter interface {
	// HasCapacity reports whether the last List found room for an instance. It does not block.
	HasCapacity() bool
}

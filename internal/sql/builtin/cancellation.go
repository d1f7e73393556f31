package builtin

import (
	"spate/internal/admission"
	"spate/internal/sql/types"
)

// cancellationInterval is the number of steps between two checks of the statement's context.
const cancellationInterval = 1 << 16

// stepCounter makes a search that takes more than linear time cancellable.
type stepCounter struct {
	session   Session
	stepCount int
	// err is the error of the context, once it has been seen.
	err error
}

// addSteps counts steps, and reports whether the search may continue.
func (c *stepCounter) addSteps(count int) bool {
	if c.stepCount += count; c.stepCount >= cancellationInterval && c.session != nil {
		c.stepCount, c.err = 0, admission.Yield(c.session.GetContext())
	}
	return c.err == nil
}

// compareValues is types.Compare that counts its steps. After an error all values are equal, which ends a sort quickly.
func (c *stepCounter) compareValues(left, right value) int {
	if !c.addSteps(left.GetSize() + right.GetSize()) {
		return 0
	}
	return types.Compare(left, right)
}

package builtin

// cancellationInterval is the number of steps between two checks of the statement's context.
const cancellationInterval = 1 << 16

// stepCounter makes a search that takes more than linear time cancellable.
type stepCounter struct {
	session   Session
	stepCount int
	// err is the error of the context, once it has been seen.
	err error
}

// addStep counts a step, and reports whether the search may continue.
func (c *stepCounter) addStep() bool {
	if c.stepCount++; c.stepCount%cancellationInterval == 0 && c.session != nil {
		c.err = c.session.GetContext().Err()
	}
	return c.err == nil
}

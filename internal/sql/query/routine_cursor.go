package query

import (
	"iter"
	"slices"

	"spate/internal/sql/exec"
	"spate/internal/sql/plpgsql"
	"spate/internal/sql/types"
)

// routineCursor runs the query of a PL/pgSQL OPEN as a coroutine. It is suspended only between two rows, and resumed only by the
// call that has opened it, so the role and the search path of that call apply.
type routineCursor struct {
	plpgsql.RowSink
	program *Program
	// frame is nil once the query has ended.
	frame     *exec.Frame
	resume    func() (_ struct{}, isSuspended bool)
	stop      func()
	yield     func(struct{}) bool
	err       error
	isStarted bool
	runtime   *Runtime
}

// Open implements plpgsql.Statement.
func (p *Program) Open(host plpgsql.Host, parameters []types.Value, sink plpgsql.RowSink) (plpgsql.Cursor, error) {
	r, parameters := host.(*Runtime), slices.Clone(parameters)
	p = p.selectVariant(r, parameters)
	f, err := p.start(r, parameters)
	if err != nil {
		return nil, err
	}
	c := &routineCursor{RowSink: sink, program: p, frame: f, runtime: r}
	r.heldPrograms = append(r.heldPrograms, p)
	c.leaveQuery()
	c.resume, c.stop = iter.Pull(func(yield func(struct{}) bool) {
		c.yield, c.isStarted = yield, true
		_, c.err = p.runFrame(f, c)
	})
	return c, nil
}

// enterQuery makes the query the running statement, within the one that fetches from it.
func (c *routineCursor) enterQuery() {
	r := c.runtime
	r.stackBytes += c.program.stackBytes
	r.running = append(r.running, c.program)
	c.frame.CallerBefore, r.before = r.before, c.frame.Before
}

func (c *routineCursor) leaveQuery() {
	r := c.runtime
	r.shrinkStack(c.program.stackBytes)
	r.running, r.before = r.running[:len(r.running)-1], c.frame.CallerBefore
}

// Fetch implements plpgsql.Cursor.
func (c *routineCursor) Fetch() (hasEnded bool, err error) {
	c.enterQuery()
	if _, isSuspended := c.resume(); isSuspended {
		c.leaveQuery()
		return false, nil
	}
	c.release()
	return true, c.err
}

// Close implements plpgsql.Cursor.
func (c *routineCursor) Close() {
	if c.frame == nil {
		return
	}
	c.enterQuery()
	if c.stop(); !c.isStarted {
		c.program.finish(c.frame)
	}
	c.release()
}

// release follows the end of the query, whose tables can then be changed.
func (c *routineCursor) release() {
	r := c.runtime
	index := slices.Index(r.heldPrograms, c.program)
	c.frame, r.heldPrograms = nil, slices.Delete(r.heldPrograms, index, index+1)
}

// GetCapacity implements plpgsql.LoopSink.
func (*routineCursor) GetCapacity() int64 { return 1 }

// ProcessRows implements plpgsql.LoopSink.
func (c *routineCursor) ProcessRows() (continues bool) { return c.yield(struct{}{}) }

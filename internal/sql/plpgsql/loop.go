package plpgsql

import (
	"slices"
	"strconv"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

type loop struct {
	jumpTargets
	body action
}

// iterate runs the body once, and reports whether the loop goes on.
func (l *loop) iterate(f *frame) (continues bool, err error) {
	where := f.location
	if err = l.body(f); err != nil && !l.next.matches(err) && !l.exit.matches(err) {
		return false, err
	}
	if f.location = where; l.exit.matches(err) {
		return false, nil
	}
	f.iterationCount++
	if f.iterationCount == 0 {
		err = f.host.Yield()
	} else {
		err = f.host.GetContext().Err()
	}
	return err == nil, err
}

// iterateCount runs the body count times, after assign each time, and then sets FOUND.
func (l *loop) iterateCount(f *frame, count int64, assign func(index int64) error) (err error) {
	for index, continues := int64(0), true; continues && index < count; index++ {
		if err := assign(index); err != nil {
			return err
		}
		continues, err = l.iterate(f)
	}
	if _, isJump := err.(*jump); err == nil || isJump { //nolint:errorlint // A jump is never wrapped.
		f.setFound(count > 0)
	}
	return err
}

func (c *compiler) parseLoop(label string) (description string, run action) {
	l := &loop{jumpTargets: jumpTargets{label: label, exit: &jump{"EXIT"}, next: &jump{"CONTINUE"}}}
	closeScope := c.openScope(l.jumpTargets)
	switch {
	case c.accept("while"):
		description, run = "WHILE", l.newWhile(c.parseExpression("loop"))
	case c.accept("foreach"):
		description, run = "FOREACH over array", c.parseForEach(l)
	case !c.accept("for"):
		description, run = "LOOP", l.newWhile(nil)
	case c.isAtCursorFor():
		description, run = "FOR over cursor", c.parseCursorFor(l)
	case c.isAtIntegerRange():
		description, run = "FOR with integer loop variable", c.parseIntegerFor(l)
	default:
		description, run = "FOR over SELECT rows", c.parseQueryFor(l)
	}
	c.expectWord("loop")
	l.body = c.parseStatements()
	c.expectWord("end")
	c.expectWord("loop")
	closeScope()
	return description, run
}

// newWhile loops without end if condition is nil.
func (l *loop) newWhile(condition *expression) action {
	return func(f *frame) error {
		for {
			if condition != nil {
				if isTrue, err := condition.isTrue(f); !isTrue {
					return err
				}
			}
			if continues, err := l.iterate(f); !continues {
				return err
			}
		}
	}
}

func (c *compiler) isAtIntegerRange() bool {
	defer func(start int) { c.position = start }(c.position)
	c.readText("..", "loop")
	return c.isAt("..")
}

func (c *compiler) parseIntegerFor(l *loop) action {
	name, direction := c.parseName(), int64(1)
	if c.expectWord("in"); c.accept("reverse") {
		direction = -1
	}
	bounds := []*expression{c.parseExpression("..")}
	c.expectWord("..")
	if bounds = append(bounds, c.parseExpression("by", "loop")); c.accept("by") {
		bounds = append(bounds, c.parseExpression("loop"))
	}
	slot := c.declareVariable(name, types.Int4).slot
	return func(f *frame) error {
		numbers := [...]int64{2: 1}
		for index, bound := range bounds {
			value, err := bound.evaluateAs(f, types.Int4)
			if err != nil {
				return err
			}
			if value.IsNull() {
				return sqlerr.New(sqlerr.NullValueNotAllowed, "%s of FOR loop cannot be null", [...]string{"lower bound", "upper bound", "BY value"}[index])
			}
			numbers[index] = value.Int()
		}
		first, last, step := numbers[0], numbers[1], numbers[2]
		if step <= 0 {
			return sqlerr.New(sqlerr.InvalidParameterValue, "BY value of FOR loop must be greater than zero")
		}
		return l.iterateCount(f, (direction*(last-first)+step)/step, func(index int64) error {
			f.variables[slot] = types.NewInt(first + direction*step*index)
			return nil
		})
	}
}

func (c *compiler) parseForEach(l *loop) action {
	targets, sliceDepth := c.parseTargetList(), 0
	if c.accept("slice") {
		var err error
		if sliceDepth, err = strconv.Atoi(c.peek().word); err != nil {
			c.failAtToken()
		}
		c.position++
	}
	c.expectWord("in")
	c.expectWord("array")
	source := c.parseExpression("loop")
	return func(f *frame) error {
		array, arrayType, err := source.evaluate(f)
		if err != nil {
			return err
		}
		items, itemType, err := splitArray(array, arrayType, sliceDepth)
		if err != nil {
			return err
		}
		if isArrayTarget := targets[0].variable.valueType.Element != nil; isArrayTarget != (sliceDepth > 0) {
			return sqlerr.New(sqlerr.DatatypeMismatch, "FOREACH loop variable must be of an array type if and only if SLICE is given")
		}
		return l.iterateCount(f, int64(len(items)), func(index int64) error {
			switch record := items[index].Record(); {
			case len(targets) == 1:
				return targets[0].assign(f, items[index], itemType)
			case record != nil:
				return targets.assignRow(f, record.Fields, record.Type)
			case items[index].IsNull():
				return targets.assignRow(f, nil, nil)
			}
			return sqlerr.New(sqlerr.DatatypeMismatch, "cannot assign non-composite value to a row variable")
		})
	}
}

// splitArray returns the elements of array, or its slices of sliceDepth dimensions, and their type.
func splitArray(array types.Value, arrayType *types.Type, sliceDepth int) ([]types.Value, *types.Type, error) {
	switch {
	case array.IsNull():
		return nil, nil, sqlerr.New(sqlerr.NullValueNotAllowed, "FOREACH expression must not be null")
	case arrayType.Element == nil:
		return nil, nil, sqlerr.New(sqlerr.DatatypeMismatch, "FOREACH expression must yield an array, not type %s", arrayType.GetSQLName())
	case sliceDepth == 0:
		return array.Elements(), arrayType.Element, nil
	}
	dimensions := array.Array().GetDimensions()
	if sliceDepth > len(dimensions) {
		return nil, nil, sqlerr.New(sqlerr.ArraySubscriptError, "slice dimension (%d) is out of the valid range 0..%d", sliceDepth, len(dimensions))
	}
	dimensions = dimensions[len(dimensions)-sliceDepth:]
	sliceLength := 1
	for _, dimension := range dimensions {
		sliceLength *= dimension.Length
	}
	var items []types.Value
	for elements := range slices.Chunk(array.Elements(), sliceLength) {
		items = append(items, types.NewShapedArray(elements, dimensions))
	}
	return items, arrayType, nil
}

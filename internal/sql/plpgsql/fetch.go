package plpgsql

import (
	"math"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

const allRows = math.MaxInt32

// direction is the clause of FETCH or MOVE. Its distance is factor times count, or factor if count is nil.
type direction struct {
	factor int64
	count  *expression
	// isAbsolute counts from the start, or a negative distance from the end. countsAll counts each row on the way.
	isAbsolute, countsAll bool
}

func (c *compiler) parseDirection() (d direction) {
	d.factor = 1
	switch {
	case c.isAt("from", "in"), c.isAtName() && (c.peekAt(1).word == "into" || c.peekAt(1).word == ";" || c.peekAt(1).word == "."):
		c.accept("from", "in")
		return d
	case c.accept("next"):
	case c.accept("prior"):
		d.factor = -1
	case c.accept("first"):
		d.isAbsolute = true
	case c.accept("last"):
		d.factor, d.isAbsolute = -1, true
	case c.isAt("absolute", "relative"):
		d.isAbsolute = c.expectWord("absolute", "relative") == "absolute"
		d.count = c.parseExpression("from", "in")
	default:
		if !c.accept("forward") && c.accept("backward") {
			d.factor = -1
		}
		if d.countsAll = !c.isAt("from", "in"); c.accept("all") {
			d.factor *= allRows
		} else if d.countsAll {
			d.count = c.parseExpression("from", "in")
		}
	}
	c.expectWord("from", "in")
	return d
}

// parseFetch reads the rest of FETCH, or with isMove that of MOVE.
func (c *compiler) parseFetch(isMove bool) action {
	d, v := c.parseDirection(), c.parseCursorVariable()
	var targets targetList
	if !isMove {
		c.expectWord("into")
		if targets = c.parseTargetList(); d.countsAll {
			raiseError(sqlerr.FeatureNotSupported, "FETCH statement cannot return multiple rows")
		}
	}
	return func(f *frame) error {
		state, err := f.findOpenCursor(v)
		if err != nil {
			return err
		}
		distance := d.factor
		if d.count != nil {
			count, err := d.count.evaluateAs(f, types.Int4)
			if err != nil {
				return err
			} else if count.IsNull() {
				return sqlerr.New(sqlerr.NullValueNotAllowed, "relative or absolute cursor position is null")
			}
			distance *= count.Int()
		}
		if f.rowCount, err = state.moveBy(d, distance, isMove); err != nil {
			return err
		}
		if !isMove {
			var row []types.Value
			if f.rowCount > 0 {
				row = (&resultSet{rowType: state.rowType, values: state.rows.values}).getRow(state.position - 1)
			}
			if err := targets.assignRow(f, row, state.rowType); err != nil {
				return err
			}
		}
		f.setFound(f.rowCount > 0)
		return nil
	}
}

// moveBy returns the row count of a FETCH or MOVE.
func (s *cursorState) moveBy(d direction, distance int64, isMove bool) (rowCount int64, err error) {
	start, isFromEnd := s.position, d.isAbsolute && distance < 0
	end := start + distance
	if d.isAbsolute {
		end = distance
	}
	rereadsRow := end == start && start > 0 && (d.isAbsolute || !isMove && start <= s.rowCount)
	isIdleRewind := start == 0 && d.factor == -allRows
	if s.hasFailed {
		return 0, sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "portal cannot be run")
	} else if s.isForwardOnly && (isFromEnd || end < start && !isIdleRewind || rereadsRow) {
		s.hasFailed = true
		return 0, sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "cursor can only scan forward").WithHint("Declare it with SCROLL option to enable backward scan.")
	}
	neededCount := end
	if isFromEnd {
		neededCount = unlimitedRows
	}
	if s.readRows(neededCount); s.err != nil && (neededCount > s.rowCount || neededCount > 0 && s.statement.IsSorted() || !isRowError(s.err)) {
		s.hasFailed = true
		return 0, s.err
	} else if isFromEnd {
		end = s.rowCount + 1 + distance
	}
	s.position = min(max(end, 0), s.rowCount+1)
	switch {
	case d.countsAll && distance > 0:
		return max(0, min(end, s.rowCount)-start), nil
	case d.countsAll && distance < 0:
		return max(0, start-max(end, 1)), nil
	case s.position >= 1 && s.position <= s.rowCount:
		return 1, nil
	}
	return 0, nil
}

package plpgsql

import "spate/internal/sql/types"

// The rows by which the query of a FOR loop runs ahead of the body in PostgreSQL, unless the routine could commit.
const (
	firstBatchRows = 10
	laterBatchRows = 50
)

// queryLoop is a FOR loop over the rows of a query. Unless that is incremental, all rows are read before the first iteration.
type queryLoop struct {
	*loop
	targets targetList
	source  rowSource
	// isCursor is set for a loop over a cursor, which fetches one row at a time.
	isCursor bool
}

// loopCursor is the LoopSink of one run of a queryLoop. Its batch lies in frame.rows, above start.
type loopCursor struct {
	*queryLoop
	frame   *frame
	rowType *types.Type
	start   bufferMark
	// rowCount is the number of rows in the batch, which is complete at batchSize.
	rowCount, batchSize int64
	isFound, hasEnded   bool
	// err is that with which the body has ended the loop.
	err error
}

func (c *compiler) parseQueryFor(l *loop) action {
	targets := c.parseTargetList()
	c.expectWord("in")
	return (&queryLoop{loop: l, targets: targets, source: c.parseRowSource("loop", RowUsage{IsLoop: true})}).run
}

func (l *queryLoop) run(f *frame) error {
	prepared, err := l.source.prepare(f)
	if err != nil {
		return err
	} else if prepared.resultType == nil {
		return newNoRowsError()
	}
	cursor := &f.cursor
	*cursor = loopCursor{queryLoop: l, frame: f, rowType: prepared.resultType, start: f.rows.getMark(), batchSize: unlimitedRows}
	defer f.rows.truncate(cursor.start)
	statement := prepared.statement
	if statement.IsIncremental() {
		cursor.batchSize = l.getFirstBatchSize(f)
	}
	if _, err = statement.Run(f.host, f.parameters, cursor); err != nil {
		if statement.IsIncremental() || statement.HasSideEffects() || statement.IsSorted() || !isRowError(err) {
			return err
		}
		// The body runs for the batches before that of the error, and can end the loop.
		if l.getFirstBatchSize(f) == firstBatchRows {
			if cursor.rowCount < firstBatchRows {
				return err
			}
			cursor.rowCount -= (cursor.rowCount - firstBatchRows) % laterBatchRows
		}
		if cursor.iterateBatch(); !cursor.hasEnded {
			return err
		}
	} else if !cursor.isFound {
		cursor.err = l.targets.assignRow(f, nil, cursor.rowType)
	} else if !cursor.hasEnded {
		cursor.iterateBatch()
	}
	if _, isJump := cursor.err.(*jump); cursor.err == nil || isJump { //nolint:errorlint // A jump is never wrapped.
		f.setFound(cursor.isFound)
	}
	return cursor.err
}

func (l *queryLoop) getFirstBatchSize(f *frame) int64 {
	if l.isCursor || !f.host.IsAtomic() {
		return 1
	}
	return firstBatchRows
}

func (c *loopCursor) AddRow(row []types.Value) (hasCapacity bool, err error) {
	c.rowCount, c.isFound = c.rowCount+1, true
	return c.rowCount < c.batchSize, c.frame.rows.appendValues(row)
}

func (c *loopCursor) GetCapacity() int64 { return c.batchSize - c.rowCount }

func (c *loopCursor) ProcessRows() (continues bool) {
	c.frame.parameters = nil // The query still reads them.
	if c.iterateBatch(); c.batchSize == firstBatchRows {
		c.batchSize = laterBatchRows
	}
	return !c.hasEnded
}

// iterateBatch runs the body for the rows of the batch, and removes them.
func (c *loopCursor) iterateBatch() {
	own, f := *c, c.frame // A loop in the body overwrites c.
	batch := resultSet{rowType: own.rowType, values: f.rows.values[own.start.length:]}
	for index := int64(0); index < own.rowCount && !own.hasEnded; index++ {
		continues := false
		if own.err = own.targets.assignRow(f, batch.getRow(index), own.rowType); own.err == nil {
			continues, own.err = own.iterate(f)
		}
		own.hasEnded = !continues
	}
	f.rows.truncate(own.start)
	own.rowCount = 0
	*c = own
}

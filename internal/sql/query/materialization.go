package query

import (
	"iter"
	"math"
)

// materializedRows holds the rows that a WITH query has yielded so far. As in PostgreSQL, the query runs only as far as its
// readers need, so for a reader that may stop early it runs as a coroutine.
type materializedRows struct {
	rowBuffer
	isComplete bool
	// err is that with which the query ended. Every reader that reaches the end gets it.
	err error
	// resume, suspend and stop control the coroutine. They are nil unless it has started.
	resume  func() (_ struct{}, hasRow bool)
	suspend func(struct{}) (isResumed bool)
	stop    func()
	// demand is that of the reader that waits for a row.
	demand demand
}

var errReadersEnded = newStopSignal()

func (m *materializedRows) reset(f *frame) {
	if m.stop != nil {
		m.stop()
	}
	m.rowBuffer.reset(f)
	*m = materializedRows{rowBuffer: m.rowBuffer}
}

// planMaterialization sets cte.run, unless an earlier reader has, and returns cte.
func (c *compiler) planMaterialization(cte *commonTable, mayStopEarly bool) *commonTable {
	if cte.run != nil {
		return cte
	}
	var readerDemand demand
	if mayStopEarly && c.volatileCount > 0 { // It, or a query that it reads, must not lock rows that no reader fetches.
		readerDemand = func(f *frame) int64 {
			if rows := cte.key.get(f); rows.demand != nil {
				return rows.demand(f)
			}
			return math.MaxInt64
		}
	}
	values := getValues(cte.query.columns)
	evaluators := getEvaluators(values)
	cte.run = c.addSubplan(cte.query, getInputs(values...), readerDemand, func(f *frame) error {
		if len(evaluators) == 0 && cte.query.command != "" {
			return nil
		}
		rows := cte.key.get(f)
		err := rows.addSlots(f, nil, evaluators...)
		if err == nil && rows.demand != nil && !rows.suspend(struct{}{}) {
			return errReadersEnded
		}
		return err
	})
	return cte
}

// advance adds one row, or all that remain if demand is nil, unless the query ends first.
func (t *commonTable) advance(f *frame, rows *materializedRows, demand demand) {
	if rows.demand = demand; rows.resume == nil && demand == nil {
		rows.err, rows.isComplete = t.run(f), true
		return
	}
	if rows.resume == nil {
		rows.resume, rows.stop = iter.Pull(func(suspend func(struct{}) bool) {
			rows.suspend = suspend
			rows.err, rows.isComplete = t.run(f), true
		})
	}
	rows.resume()
}

// fill runs the query to its end.
func (t *commonTable) fill(f *frame) error {
	rows := t.key.get(f)
	if !rows.isComplete {
		t.advance(f, rows, nil)
	}
	return rows.err
}

// emitRows restores each row of the query to slots and calls next.
func (t *commonTable) emitRows(f *frame, slots slotSet, demand demand, next step) error {
	if demand == nil {
		if err := t.fill(f); err != nil {
			return err
		}
	}
	rows := t.key.get(f)
	for index := 0; ; index++ {
		if index == rows.rowCount && !rows.isComplete {
			t.advance(f, rows, demand)
		}
		if index == rows.rowCount {
			return rows.err
		}
		f.restoreSlots(slots, rows.getRow(index))
		if err := f.emit(next); err != nil {
			return err
		}
	}
}

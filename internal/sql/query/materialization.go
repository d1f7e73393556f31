package query

import (
	"iter"
	"math"

	"spate/internal/base/collect"
	"spate/internal/sql/tree"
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

// materialization is the plan of a WITH query. run adds its rows to those at key.
type materialization struct {
	key stateKey[materializedRows]
	run step
}

// planMaterialization returns the plan that all readers of cte share.
func (c *compiler) planMaterialization(cte *tree.CommonTable, mayStopEarly bool) *materialization {
	if existing := c.materializations[cte]; existing != nil {
		return existing
	}
	m := &materialization{key: stateKey[materializedRows](cte.ID)}
	collect.SetEntry(&c.materializations, cte, m)
	var readerDemand demand
	if mayStopEarly && c.effects.HasVolatilePart() { // It, or a query that it reads, must not lock rows that no reader fetches.
		readerDemand = func(f *frame) int64 {
			if rows := m.key.get(f); rows.demand != nil {
				return rows.demand(f)
			}
			return math.MaxInt64
		}
	}
	values := tree.GetValues(cte.Query.Columns)
	m.run = c.addSubplan(cte.Query, tree.GetInputs(values...), readerDemand, func(f *frame) error {
		if len(values) == 0 && cte.Query.Command != "" {
			return nil
		}
		rows := m.key.get(f)
		err := rows.addSlots(f, nil, values...)
		if err == nil && rows.demand != nil && !rows.suspend(struct{}{}) {
			return errReadersEnded
		}
		return err
	})
	return m
}

// advance adds one row, or all that remain if demand is nil, unless the query ends first.
func (m *materialization) advance(f *frame, rows *materializedRows, demand demand) {
	if rows.demand = demand; rows.resume == nil && demand == nil {
		rows.err, rows.isComplete = m.run(f), true
		return
	}
	if rows.resume == nil {
		rows.resume, rows.stop = iter.Pull(func(suspend func(struct{}) bool) {
			rows.suspend = suspend
			rows.err, rows.isComplete = m.run(f), true
		})
	}
	rows.resume()
}

// fill runs the query to its end.
func (m *materialization) fill(f *frame) error {
	rows := m.key.get(f)
	if !rows.isComplete {
		m.advance(f, rows, nil)
	}
	return rows.err
}

// emitRows restores each row of the query to slots and calls next.
func (m *materialization) emitRows(f *frame, slots tree.SlotSet, demand demand, next step) error {
	if demand == nil {
		if err := m.fill(f); err != nil {
			return err
		}
	}
	rows := m.key.get(f)
	for index := 0; ; index++ {
		if index == rows.rowCount && !rows.isComplete {
			m.advance(f, rows, demand)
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

// planCommonTableScan streams a WITH query that is read once, and materializes any other.
func (c *compiler) planCommonTableScan(source *tree.CommonTableSource, request planRequest) *plan {
	cte, q, slots := source.Table, source.Table.Query, tree.GetAssignedSlots(source.Outputs)
	if cte.ReferenceCount == 1 && !cte.IsMaterialized {
		return c.planSubqueryScan(q, source.Outputs, request)
	}
	request, isOrdered := omitProvidedOrder(q, source.Outputs, request)
	demand := request.getUnorderedDemand()
	if q.Command != "" {
		demand = nil
	}
	rows := c.planMaterialization(cte, demand != nil)
	result := newPlan("CTE Scan on "+cte.Name, slots, func(next step) step {
		return func(f *frame) error { return rows.emitRows(f, slots, demand, next) }
	})
	result.isOrdered = isOrdered
	return result
}

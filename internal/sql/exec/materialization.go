package exec

import (
	"iter"

	"spate/internal/base/collect"
	"spate/internal/sql/plan"
	"spate/internal/sql/tree"
)

// materializedRows holds the rows that a WITH query has yielded so far. As in PostgreSQL, the query runs only as far as its
// readers need, so for a reader that may stop early it runs as a coroutine.
type materializedRows struct {
	// RowBuffer holds the rows after those of file.
	RowBuffer
	file       rowFile
	isComplete bool
	// err is that with which the query ended. Every reader that reaches the end gets it.
	err error
	// resume, suspend and stop control the coroutine. They are nil unless it has started.
	resume  func() (_ struct{}, hasRow bool)
	suspend func(struct{}) (isResumed bool)
	stop    func()
	// demand is that of the reader that waits for a row.
	demand *plan.Demand
}

var errReadersEnded = NewStopSignal()

func (m *materializedRows) reset(f *Frame) {
	if m.stop != nil {
		m.stop()
	}
	m.RowBuffer.reset(f)
	m.file.reset(f)
	*m = materializedRows{RowBuffer: m.RowBuffer}
}

func (m *materializedRows) countRows() int { return m.file.rowCount + m.RowCount }

// spillIfDue moves the rows in memory to the file once the statement uses half of its memory.
func (m *materializedRows) spillIfDue(f *Frame) error {
	if e := f.Execution; e.MemoryBytes <= e.MemoryLimit/2 || !f.canSpill(&m.RowBuffer) {
		return nil
	}
	defer m.RowBuffer.reset(f)
	return m.file.addRows(f, &m.RowBuffer, m.GetRow)
}

// addRows adds one row, or all that remain if demand is nil, unless the query ends first.
func (m *materializer) addRows(f *Frame, rows *materializedRows, demand *plan.Demand) {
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

// addAllRows runs the query to its end.
func (m *materializer) addAllRows(f *Frame) error {
	rows := m.key.get(f)
	if !rows.isComplete {
		m.addRows(f, rows, nil)
	}
	return rows.err
}

// emitRows restores each row of the query to slots and calls next.
func (m *materializer) emitRows(f *Frame, slots tree.SlotSet, demand *plan.Demand, next Step) error {
	if demand == nil {
		if err := m.addAllRows(f); err != nil {
			return err
		}
	}
	rows := m.key.get(f)
	var reader rowFileReader
	defer reader.Release(f)
	for index := 0; ; index++ {
		if index == rows.countRows() && !rows.isComplete {
			m.addRows(f, rows, demand)
		}
		if index == rows.countRows() {
			return rows.err
		} else if index >= rows.file.rowCount {
			f.restoreSlots(slots, rows.GetRow(index-rows.file.rowCount))
		} else if err := reader.readRow(f, &rows.file, index); err != nil {
			return err
		} else {
			f.restoreSlots(slots, reader.row)
		}
		if err := f.emitRow(next); err != nil {
			return err
		}
	}
}

func (b *Builder) linkCommonTable(o *plan.CommonTableOperator, next Step) Step {
	rows := b.buildMaterialization(o.Materialized)
	cursorDemand := o.Demand
	if cursorDemand == nil && o.MayLockRows {
		cursorDemand = plan.NewFixedDemand(1)
		b.lockerCount++
	}
	return func(f *Frame) error {
		if f.isLockedRowTest { // the query must not run a second time
			return errStoredRowsInTest
		} else if f.isCursorAt(f.Before) {
			return rows.emitRows(f, o.Slots, cursorDemand, next)
		}
		return rows.emitRows(f, o.Slots, o.Demand, next)
	}
}

// materializer runs a WITH query, whose rows it adds to those at key.
type materializer struct {
	key stateKey[materializedRows]
	run Step
}

// buildMaterialization returns the materializer that all readers of planned share.
func (b *Builder) buildMaterialization(planned *plan.Materialization) *materializer {
	if existing := b.materializers[planned]; existing != nil {
		return existing
	}
	m, q := &materializer{key: stateKey[materializedRows](planned.Table.ID)}, planned.Table.Query
	collect.SetEntry(&b.materializers, planned, m)
	values, isRecursive := tree.GetValues(q.Columns), false
	if q.From != nil { // The limit on memory ends a recursion that has no end, before that fills the disk.
		_, isRecursive = q.From.Source.(*tree.RecursiveUnion)
	}
	m.run = b.Build(planned.Root, func(f *Frame) error {
		if len(values) == 0 && q.Command != "" {
			return nil
		}
		rows := m.key.get(f)
		err := rows.addSlots(f, nil, values...)
		if err == nil && !isRecursive {
			err = rows.spillIfDue(f)
		}
		if err == nil && rows.demand != nil && !rows.suspend(struct{}{}) {
			return errReadersEnded
		}
		return err
	})
	return m
}

package query

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

func (c *compiler) planFunctions(source *tree.FunctionSource) *plan {
	return newPlan("Function Scan on "+source.Name, source.Slots, func(next step) step {
		counter := c.AllocateSlots(1)
		targets := collect.Map(source.Scans, func(scan tree.FunctionScan) tree.SlotSet { return scan.Slots })
		run := c.zipSources(collect.Map(source.Scans, c.newScanSource), targets, func(f *frame) error {
			f.slots[counter] = types.NewInt(f.slots[counter].Int() + 1)
			f.slots[source.Ordinality] = f.slots[counter]
			return next(f)
		})
		return func(f *frame) error {
			f.slots[counter] = types.NewInt(0)
			return run(f)
		}
	})
}

func (c *compiler) newScanSource(scan tree.FunctionScan) (source rowSource) {
	if scan.Value != nil {
		source = c.newValueSource(scan.Value)
	} else if source = c.newColumnSource(scan.Call); scan.IsCached {
		source = newCachedSource(source, stateKey[materializedRows](scan.CacheID))
	}
	if scan.ExpandsRecord {
		return newFieldSource(source, len(scan.Fields))
	}
	return source
}

func (c *compiler) newValueSource(value *tree.Expression) rowSource {
	slot := c.AllocateSlots(1)
	return func(f *frame, emit func(row []types.Value) error) (err error) {
		if f.slots[slot], err = f.evaluate(value); err != nil {
			return err
		}
		return emit(f.slots[slot : slot+1])
	}
}

// newFieldSource yields the fields of the one composite value in each row of source.
func newFieldSource(source rowSource, fieldCount int) rowSource {
	nulls := make([]types.Value, fieldCount)
	return func(f *frame, emit func(row []types.Value) error) error {
		return source(f, func(row []types.Value) error {
			if fields := row[0].Elements(); len(fields) == len(nulls) {
				return emit(fields)
			}
			return emit(nulls)
		})
	}
}

// rowSource calls a function in FROM, or a set-returning function.
type rowSource func(f *frame, emit func(row []types.Value) error) error

// newRowSource returns a source whose rows have one value per entry of Function.Columns, or else one value.
func (c *compiler) newRowSource(resolved tree.Call) rowSource {
	function := resolved.Function
	parsesDocuments := tree.HasDocument(types.Void, resolved.Arguments)
	expressions, first := resolved.Arguments, c.AllocateSlots(len(resolved.Arguments))
	return func(f *frame, emit func(row []types.Value) error) error {
		values := f.slots[first : first+len(expressions)]
		if err := f.evaluateAll(expressions, values); err != nil || function.Strict && slices.ContainsFunc(values, types.Value.IsNull) {
			return err
		}
		if parsesDocuments {
			if err := f.runtime.reserveDocumentMemory(getRowSize(values)); err != nil {
				return err
			}
		}
		return function.CallSet(f.runtime, values, emit)
	}
}

// newColumnSource is newRowSource that yields a row of NULLs for a NULL of a composite type.
func (c *compiler) newColumnSource(resolved tree.Call) rowSource {
	source, nulls := c.newRowSource(resolved), make([]types.Value, len(resolved.Function.Columns))
	if len(nulls) == 0 {
		return source
	}
	return func(f *frame, emit func(row []types.Value) error) error {
		return source(f, func(row []types.Value) error {
			if len(row) == 0 {
				row = nulls
			}
			return emit(row)
		})
	}
}

// newCachedSource returns source, which runs once until the state at key is reset.
func newCachedSource(source rowSource, key stateKey[materializedRows]) rowSource {
	return func(f *frame, emit func(row []types.Value) error) error {
		rows := key.get(f)
		if !rows.isComplete {
			rows.err, rows.isComplete = source(f, func(row []types.Value) error { return rows.addRow(f, row) }), true
		}
		err := rows.err
		for index := 0; err == nil && index < rows.rowCount; index++ {
			err = emit(rows.getRow(index))
		}
		return err
	}
}

func getSetCallValue(c *tree.SetCall, row []types.Value) types.Value {
	if len(row) < len(c.Function.Columns) {
		return types.Null
	}
	if c.Function.Columns != nil && c.Function.Result.Kind == types.KindRecord {
		return types.NewRecord(c.Function.Result, slices.Clone(row))
	}
	return row[0]
}

// planSetCalls repeats each input row for the results of calls, which advance together. If there are none, it evaluates emptyValues.
func (c *compiler) planSetCalls(input *plan, calls []*tree.SetCall, emptyValues []*tree.Expression) *plan {
	if len(calls) == 0 {
		return input
	}
	results := tree.GetInputs(collect.Map(calls, func(call *tree.SetCall) *tree.Expression { return call.Result })...)
	sources := collect.Map(calls, func(call *tree.SetCall) rowSource {
		source := c.newRowSource(call.Call)
		return func(f *frame, emit func(row []types.Value) error) error {
			return source(f, func(row []types.Value) error {
				f.slots[call.Result.Index] = getSetCallValue(call, row)
				return emit(f.slots[call.Result.Index : call.Result.Index+1])
			})
		}
	})
	targets := collect.Map(calls, func(call *tree.SetCall) tree.SlotSet { return call.Result.Inputs })
	return newPlan("ProjectSet", input.provides.Union(results), func(next step) step {
		if len(emptyValues) == 0 {
			return c.build(input, c.zipSources(sources, targets, next))
		}
		hasRow, discard := newState[bool](c), c.newDiscardingStep(emptyValues)
		run := c.zipSources(sources, targets, func(f *frame) error {
			*hasRow.get(f) = true
			return next(f)
		})
		return c.build(input, func(f *frame) error {
			*hasRow.get(f) = false
			if err := run(f); err != nil || *hasRow.get(f) {
				return err
			}
			return discard(f)
		})
	}, input)
}

// zipSources stores the first row of each source in its targets and calls next, then the second row,
// and so on. A source that has ended yields NULL. Only the first source streams.
func (c *compiler) zipSources(sources []rowSource, targets []tree.SlotSet, next step) step {
	keys := collect.Map(sources[1:], func(rowSource) stateKey[rowBuffer] { return newState[rowBuffer](c) })
	return func(f *frame) error {
		rowCount, bufferedCount := 0, 0
		for index, key := range keys {
			buffer := key.get(f)
			buffer.reset(f)
			if err := sources[index+1](f, func(row []types.Value) error { return buffer.addRow(f, row) }); err != nil {
				return err
			}
			bufferedCount = max(bufferedCount, buffer.rowCount)
		}
		emitRow := func(row []types.Value) error {
			if row == nil {
				f.clearSlots(targets[0])
			} else {
				f.restoreSlots(targets[0], row)
			}
			for index, key := range keys {
				if buffer := key.get(f); rowCount < buffer.rowCount {
					f.restoreSlots(targets[index+1], buffer.getRow(rowCount))
				} else {
					f.clearSlots(targets[index+1])
				}
			}
			rowCount++
			return f.emit(next)
		}
		err := sources[0](f, emitRow)
		for err == nil && rowCount < bufferedCount {
			err = emitRow(nil)
		}
		return err
	}
}

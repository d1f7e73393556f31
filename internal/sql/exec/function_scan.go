package exec

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/plan"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

func (b *Builder) newScanSource(scan tree.FunctionScan) (source rowSource) {
	if scan.Value != nil {
		source = b.newValueSource(scan.Value)
	} else if source = b.newColumnSource(scan.Call); scan.IsCached {
		source = newCachedSource(source, stateKey[materializedRows](scan.CacheID))
	}
	if scan.ExpandsRecord {
		return newFieldSource(source, len(scan.Fields))
	}
	return source
}

func (b *Builder) newValueSource(value *tree.Expression) rowSource {
	slot := b.AllocateSlots(1)
	return func(f *Frame, emit func(row []types.Value) error) (err error) {
		if f.slots[slot], err = f.Evaluate(value); err != nil {
			return err
		}
		return emit(f.slots[slot : slot+1])
	}
}

// newFieldSource yields the fields of the one composite value in each row of source.
func newFieldSource(source rowSource, fieldCount int) rowSource {
	nulls := make([]types.Value, fieldCount)
	return func(f *Frame, emit func(row []types.Value) error) error {
		return source(f, func(row []types.Value) error {
			if fields := row[0].Elements(); len(fields) == len(nulls) {
				return emit(fields)
			}
			return emit(nulls)
		})
	}
}

// rowSource calls a function in FROM, or a set-returning function.
type rowSource func(f *Frame, emit func(row []types.Value) error) error

// newRowSource returns a source whose rows have one value per entry of Function.Columns, or else one value.
func (b *Builder) newRowSource(resolved tree.Call) rowSource {
	function := resolved.Function
	parsesDocuments := tree.HasDocument(types.Void, resolved.Arguments)
	expressions, first := resolved.Arguments, b.AllocateSlots(len(resolved.Arguments))
	return func(f *Frame, emit func(row []types.Value) error) error {
		values := f.slots[first : first+len(expressions)]
		if err := f.EvaluateAll(expressions, values); err != nil || function.Strict && slices.ContainsFunc(values, types.Value.IsNull) {
			return err
		}
		if parsesDocuments {
			if err := f.Execution.Host.ReserveDocumentMemory(getRowSize(values)); err != nil {
				return err
			}
		}
		return function.CallSet(f.Execution.CallSession, values, emit)
	}
}

// newColumnSource is newRowSource that yields a row of NULLs for a NULL of a composite type.
func (b *Builder) newColumnSource(resolved tree.Call) rowSource {
	source, nulls := b.newRowSource(resolved), make([]types.Value, len(resolved.Function.Columns))
	if len(nulls) == 0 {
		return source
	}
	return func(f *Frame, emit func(row []types.Value) error) error {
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
	return func(f *Frame, emit func(row []types.Value) error) error {
		rows := key.get(f)
		if !rows.isComplete {
			rows.err, rows.isComplete = source(f, func(row []types.Value) error { return rows.AddRow(f, row) }), true
		}
		err := rows.err
		for index := 0; err == nil && index < rows.RowCount; index++ {
			err = emit(rows.GetRow(index))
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

// zipSources stores the first row of each source in its targets and calls next, then the second row,
// and so on. A source that has ended yields NULL. Only the first source streams.
func (b *Builder) zipSources(sources []rowSource, targets []tree.SlotSet, next Step) Step {
	keys := collect.Map(sources[1:], func(rowSource) stateKey[RowBuffer] { return newState[RowBuffer](b) })
	return func(f *Frame) error {
		rowCount, bufferedCount := 0, 0
		bufferOthers := func() error {
			for index, key := range keys {
				buffer := key.get(f)
				buffer.reset(f)
				if err := sources[index+1](f, func(row []types.Value) error { return buffer.AddRow(f, row) }); err != nil {
					return err
				}
				bufferedCount = max(bufferedCount, buffer.RowCount)
			}
			return nil
		}
		emitRow := func(row []types.Value) error {
			if row == nil {
				f.clearSlots(targets[0])
			} else {
				f.restoreSlots(targets[0], row)
			}
			for index, key := range keys {
				if buffer := key.get(f); rowCount < buffer.RowCount {
					f.restoreSlots(targets[index+1], buffer.GetRow(rowCount))
				} else {
					f.clearSlots(targets[index+1])
				}
			}
			rowCount++
			return f.emitRow(next)
		}
		err := sources[0](f, func(row []types.Value) error {
			if rowCount == 0 { // The sources start from left to right.
				if err := bufferOthers(); err != nil {
					return err
				}
			}
			return emitRow(row)
		})
		if err == nil && rowCount == 0 {
			err = bufferOthers()
		}
		for err == nil && rowCount < bufferedCount {
			err = emitRow(nil)
		}
		return err
	}
}

func (b *Builder) linkFunction(o *plan.FunctionOperator, next Step) Step {
	counter := b.AllocateSlots(1)
	targets := collect.Map(o.Source.Scans, func(scan tree.FunctionScan) tree.SlotSet { return scan.Slots })
	run := b.zipSources(collect.Map(o.Source.Scans, b.newScanSource), targets, func(f *Frame) error {
		f.slots[counter] = types.NewInt(f.slots[counter].Int() + 1)
		f.slots[o.Source.Ordinality] = f.slots[counter]
		return next(f)
	})
	return func(f *Frame) error {
		f.slots[counter] = types.NewInt(0)
		return run(f)
	}
}

func (b *Builder) linkSetCall(o *plan.SetCallOperator, next Step) Step {
	sources := collect.Map(o.Calls, func(call *tree.SetCall) rowSource {
		source := b.newRowSource(call.Call)
		return func(f *Frame, emit func(row []types.Value) error) error {
			return source(f, func(row []types.Value) error {
				f.slots[call.Result.Index] = getSetCallValue(call, row)
				return emit(f.slots[call.Result.Index : call.Result.Index+1])
			})
		}
	})
	targets := collect.Map(o.Calls, func(call *tree.SetCall) tree.SlotSet { return call.Result.Inputs })
	if len(o.EmptyValues) == 0 {
		return b.Build(o.Input, b.zipSources(sources, targets, next))
	}
	hasRow, discard := newState[bool](b), b.newDiscardingStep(o.EmptyValues)
	run := b.zipSources(sources, targets, func(f *Frame) error {
		*hasRow.get(f) = true
		return next(f)
	})
	return b.Build(o.Input, func(f *Frame) error {
		*hasRow.get(f) = false
		if err := run(f); err != nil || *hasRow.get(f) {
			return err
		}
		return discard(f)
	})
}

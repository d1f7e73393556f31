package exec

import (
	"spate/internal/sql/plan"
	"spate/internal/sql/types"
)

func (b *Builder) linkSystemScan(o *plan.SystemScanOperator, next Step) Step {
	return func(f *Frame) error {
		rows, err := listRows(o.Scan, f)
		for index := 0; err == nil && index < len(rows); index++ {
			f.restoreSlots(o.Slots, rows[index])
			err = f.emitRow(next)
		}
		return err
	}
}

func (b *Builder) linkSequence(o *plan.SequenceOperator, next Step) Step {
	return func(f *Frame) error {
		state, err := f.Execution.Host.GetSequences().GetState(f.Execution.Context, o.Sequence)
		if err != nil {
			return err
		}
		f.restoreSlots(o.Slots, []types.Value{types.NewInt(state.Value), types.NewInt(0), types.NewBool(state.IsCalled)})
		return next(f)
	}
}

func (b *Builder) linkValues(o *plan.ValuesOperator, next Step) Step {
	return func(f *Frame) error {
		for _, row := range o.Rows {
			if err := f.EvaluateAll(row, f.GetRange(o.Slots)); err != nil {
				return err
			}
			if err := f.emitRow(next); err != nil {
				return err
			}
		}
		return nil
	}
}

func (b *Builder) linkLiteralRows(o *plan.LiteralRowsOperator, next Step) Step {
	items, conversions, slots, width := o.Source.Items, o.Source.Conversions, o.Source.Slots, len(o.Source.Slots)
	return func(f *Frame) (err error) {
		row, environment := f.GetRange(slots), f.Program.NewLiteralEnvironment(f)
		for start := 0; err == nil && start < len(items); start += width {
			for position := 0; err == nil && position < width; position++ {
				row[position] = items[start+position].Value
				if convert := conversions[start+position]; convert != nil {
					row[position], err = convert.Call1(environment, row[position])
				}
			}
			if err == nil {
				err = f.emitRow(next)
			}
		}
		return err
	}
}

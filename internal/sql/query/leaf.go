package query

import (
	"spate/internal/sql/catalog"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// planLeaf plans a leaf other than a table. The result need not apply the conjuncts of request.
func (c *compiler) planLeaf(node *tree.FromNode, request planRequest) *plan {
	switch source := node.Source.(type) {
	case *tree.SystemSource:
		return planSystemScan(source.Table, source.Slots, request)
	case *tree.SequenceSource:
		return planSequenceScan(source.Sequence, source.Slots)
	case *tree.SubquerySource:
		return c.planSubqueryScan(source.Query, source.Outputs, request)
	case *tree.ValuesSource:
		return planValues(source.Rows, source.Slots)
	case *tree.LiteralRowsSource:
		return planLiteralRows(source)
	case *tree.FunctionSource:
		return c.planFunctions(source)
	case *tree.CommonTableSource:
		return c.planCommonTableScan(source, request)
	case *tree.SetOperation:
		return c.planSetOperation(source, request)
	case *tree.RecursiveUnion:
		return c.planRecursion(source)
	case *tree.WorkTableSource:
		return planWorkTableScan(source)
	}
	return c.planModification(node.Source.(*tree.Modification), request.needed)
}

// estimateLeaf estimates all rows of a leaf other than a table.
func (c *compiler) estimateLeaf(node *tree.FromNode) estimate {
	rowCount := subqueryRows
	switch source := node.Source.(type) {
	case *tree.SubquerySource:
		return c.estimateQuery(source.Query)
	case *tree.CommonTableSource:
		return c.estimateQuery(source.Table.Query)
	case *tree.Modification:
		if rowCount = listLength; source.Selection != nil {
			return c.estimateQuery(source.Selection)
		}
	case *tree.SequenceSource:
		rowCount = 1
	case *tree.ValuesSource:
		rowCount = len(source.Rows)
	case *tree.LiteralRowsSource:
		rowCount = len(source.Items) / len(source.Slots)
	case *tree.FunctionSource:
		rowCount = functionRows
	case *tree.WorkTableSource:
		rowCount = listLength
	}
	return estimate{cost: float64(rowCount), rowCount: float64(rowCount)}
}

func planSystemScan(system *pgcatalog.Table, slots tree.SlotSet, request planRequest) *plan {
	scan := newSystemScan(system, slots, request)
	return newPlan("System Scan on "+system.Name, slots, func(next step) step {
		return func(f *frame) error {
			rows, err := scan.listRows(f)
			for index := 0; err == nil && index < len(rows); index++ {
				f.restoreSlots(slots, rows[index])
				err = f.emit(next)
			}
			return err
		}
	})
}

func planSequenceScan(sequence *catalog.Sequence, slots tree.SlotSet) *plan {
	return newPlan("Sequence Scan on "+sequence.Name, slots, func(next step) step {
		return func(f *frame) error {
			state, err := f.runtime.GetSequences().GetState(f.runtime.ctx, sequence)
			if err != nil {
				return err
			}
			f.restoreSlots(slots, []types.Value{types.NewInt(state.Value), types.NewInt(0), types.NewBool(state.IsCalled)})
			return next(f)
		}
	})
}

func planValues(rows [][]*tree.Expression, slots tree.SlotSet) *plan {
	return newPlan("Values Scan", slots, func(next step) step {
		return func(f *frame) error {
			for _, row := range rows {
				if err := f.evaluateAll(row, f.getRange(slots)); err != nil {
					return err
				}
				if err := f.emit(next); err != nil {
					return err
				}
			}
			return nil
		}
	})
}

// Assumed row counts of relations that are not tables.
const (
	functionRows = 100
	subqueryRows = 1000
)

// newAssigner returns a step that performs assignments in order and calls next.
func newAssigner(assignments []tree.Assignment, next step) step {
	if len(assignments) == 0 {
		return next
	}
	return func(f *frame) (err error) {
		for _, a := range assignments {
			if f.slots[a.Slot], err = f.evaluate(a.Value); err != nil {
				return err
			}
		}
		return next(f)
	}
}

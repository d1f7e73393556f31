package exec

import (
	"math"
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/sql/builtin"
	"spate/internal/sql/plan"
	"spate/internal/sql/types"
)

// maxLinearMagnitude bounds every constant and factor. The owner bounds the terms likewise, so no sum reaches linearInfinity.
const (
	maxLinearMagnitude = 1 << 60
	linearInfinity     = 1 << 62
)

var allIntegers = kv.Interval{Min: math.MinInt64, Max: math.MaxInt64}

// deltaBuilder evaluates the linear expressions of an escrow update into the arguments of kv.Txn.Add.
type deltaBuilder struct {
	deltas      []kv.Delta
	constraints []kv.Constraint
	// terms is a stack with the terms of the sums under evaluation.
	terms []kv.Term
	// needsLock is set by any unusual case: an error, NULL, a fraction of a unit, or a large number. The locked update handles those.
	needsLock bool
	err       error
}

// linearSum is constant plus deltaBuilder.terms from start on.
type linearSum struct {
	start    int
	constant int64
}

func (b *deltaBuilder) reset() {
	*b = deltaBuilder{deltas: b.deltas[:0], constraints: b.constraints[:0], terms: b.terms[:0]}
}

func (b *deltaBuilder) checkMagnitude(value int64) int64 {
	if value > maxLinearMagnitude || value < -maxLinearMagnitude {
		b.needsLock = true
	}
	return value
}

func (b *deltaBuilder) multiplyChecked(left, right int64) int64 {
	if math.Abs(float64(left)*float64(right)) > maxLinearMagnitude {
		b.needsLock = true
	}
	return left * right
}

func (b *deltaBuilder) scaleSum(sum linearSum, factor int64) linearSum {
	for index := sum.start; index < len(b.terms); index++ {
		b.terms[index].Factor = b.multiplyChecked(b.terms[index].Factor, factor)
	}
	return linearSum{sum.start, b.multiplyChecked(sum.constant, factor)}
}

// evaluateSum returns l in the units of the type unit. It adds constraints of kind under which l has that value, and no error.
func (b *deltaBuilder) evaluateSum(f *Frame, l *plan.Linear, unit *types.Type, kind kv.ConstraintKind, isAfter bool) linearSum {
	sum := linearSum{start: len(b.terms)}
	switch {
	case b.needsLock:
		return sum
	case l.Operation == plan.LinearValue:
		value, err := f.Evaluate(l.Value)
		unitCount, isExact := unit.CountUnits(value)
		b.err, b.needsLock = err, err != nil || !isExact
		return linearSum{sum.start, b.checkMagnitude(unitCount)}
	case l.Operation == plan.LinearColumn:
		factor := unit.GetUnitsPerOne() / l.Column.Type.GetUnitsPerOne()
		b.terms = append(b.terms, kv.Term{Column: l.Column.ID, Factor: factor})
		if delta := b.findDelta(l.Column.ID); isAfter && delta != nil {
			sum.constant = b.multiplyChecked(delta.Amount, factor)
		}
		return sum
	}
	sum = b.evaluateSum(f, l.Left, unit, kind, isAfter)
	switch l.Operation {
	case plan.LinearNegation:
		sum = b.scaleSum(sum, -1)
	case plan.LinearSum:
		sum.constant = b.checkMagnitude(sum.constant + b.evaluateSum(f, l.Right, unit, kind, isAfter).constant)
	case plan.LinearDifference:
		sum.constant = b.checkMagnitude(sum.constant + b.scaleSum(b.evaluateSum(f, l.Right, unit, kind, isAfter), -1).constant)
	case plan.LinearProduct:
		b.constrainSum(kind, sum, allIntegers) // The owner checks the magnitude of the operand, which a factor of 0 would hide.
		sum = b.scaleSum(sum, b.evaluateSum(f, l.Right, types.Int8, kind, isAfter).constant)
	case plan.LinearGreatest:
		b.constrainSum(kind, sum, kv.Interval{Min: b.evaluateSum(f, l.Right, unit, kind, isAfter).constant, Max: math.MaxInt64})
	case plan.LinearLeast:
		b.constrainSum(kind, sum, kv.Interval{Min: math.MinInt64, Max: b.evaluateSum(f, l.Right, unit, kind, isAfter).constant})
	default:
	}
	if l.Type.IsInteger() {
		// A range beyond linearInfinity is narrowed to that.
		minimum, maximum := l.Type.GetIntegerRange()
		scale := unit.GetUnitsPerOne()
		b.constrainSum(kind, sum, kv.Interval{Min: max(minimum, -linearInfinity/scale) * scale, Max: min(maximum, linearInfinity/scale) * scale})
	}
	return sum
}

func (b *deltaBuilder) findDelta(column row.ColumnID) *kv.Delta {
	for index := range b.deltas {
		if b.deltas[index].Column == column {
			return &b.deltas[index]
		}
	}
	return nil
}

// shiftInterval adds amount to the bounds of interval, which it first narrows to linearInfinity.
func shiftInterval(interval kv.Interval, amount int64) kv.Interval {
	return kv.Interval{Min: max(interval.Min, -linearInfinity) + amount, Max: min(interval.Max, linearInfinity) + amount}
}

// constrainSum requires that sum lies in allowed. A constraint on a single counter narrows an interval of its delta.
func (b *deltaBuilder) constrainSum(kind kv.ConstraintKind, sum linearSum, allowed kv.Interval) {
	terms, allowed := b.terms[sum.start:], shiftInterval(allowed, -sum.constant)
	var delta *kv.Delta
	if len(terms) == 1 && terms[0].Factor == 1 && kind != kv.Precondition {
		delta = b.findDelta(terms[0].Column)
	}
	switch {
	case delta == nil:
		b.constraints = append(b.constraints, kv.Constraint{Kind: kind, Terms: slices.Clone(terms), Sum: allowed})
	case kind == kv.Condition:
		b.narrowInterval(&delta.Condition, allowed)
	default:
		b.narrowInterval(&delta.Bounds, shiftInterval(allowed, delta.Amount))
	}
}

func (b *deltaBuilder) narrowInterval(interval *kv.Interval, allowed kv.Interval) {
	interval.Min, interval.Max = max(interval.Min, allowed.Min), min(interval.Max, allowed.Max)
	b.needsLock = b.needsLock || interval.Min > interval.Max
}

// addCounter adds the delta of c, whose new value must be the old one plus a constant.
func (b *deltaBuilder) addCounter(f *Frame, c *plan.Counter) {
	b.deltas = append(b.deltas, kv.Delta{Column: c.Column.ID, Condition: allIntegers, Bounds: allIntegers})
	b.terms = b.terms[:0]
	amount, factor := b.evaluateSum(f, c.Value, c.Column.Type, kv.Bound, false).constant, int64(0)
	for _, term := range b.terms {
		factor = b.checkMagnitude(factor + term.Factor)
	}
	b.needsLock = b.needsLock || factor != 1
	delta := &b.deltas[len(b.deltas)-1]
	delta.Amount, delta.Bounds = amount, shiftInterval(delta.Bounds, amount)
	minimum, maximum := c.Column.Type.GetUnitRange()
	b.narrowInterval(&delta.Bounds, kv.Interval{Min: minimum, Max: maximum})
}

// addComparisons adds comparisons on the old row if kind is kv.Condition, and on the new row if it is kv.Bound.
func (b *deltaBuilder) addComparisons(f *Frame, kind kv.ConstraintKind, comparisons []plan.LinearComparison) {
	operandKind := kind
	if kind == kv.Condition {
		operandKind = kv.Precondition
	}
	for _, c := range comparisons {
		allowed, margin := allIntegers, int64(1)
		if c.Accepted&builtin.Equal != 0 {
			margin = 0
		}
		if c.Accepted&builtin.Less == 0 {
			allowed.Min = margin
		}
		if c.Accepted&builtin.Greater == 0 {
			allowed.Max = -margin
		}
		b.terms = b.terms[:0]
		b.constrainSum(kind, b.evaluateSum(f, c.Difference, c.Unit, operandKind, kind == kv.Bound), allowed)
	}
}

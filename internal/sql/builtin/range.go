package builtin

import (
	"math"

	"github.com/cockroachdb/apd/v3"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func init() {
	for _, name := range []string{"timestamp", "timestamptz", "time"} {
		for _, arguments := range []string{"T, T, T, T", "T, interval, T, T", "T, T, T, interval", "T, interval, T, interval"} {
			defineEach(name, "overlaps("+arguments+") bool nonstrict", bindOverlaps)
		}
	}
	define("width_bucket(float8, float8, float8, int4) int4", newBucketing(value.Float, func(operand, low, high value, count int64) int64 {
		// Halving avoids an overflow of the differences.
		scale := 1 / float64(1+types.NewBool(math.IsInf(high.Float()-low.Float(), 0)).Int())
		share := (operand.Float()*scale - low.Float()*scale) / (high.Float()*scale - low.Float()*scale)
		return min(int64(float64(count)*share), count-1)
	}))
	define("width_bucket(numeric, numeric, numeric, int4) int4", newBucketing(
		func(number value) float64 { return getSignOrSpecial(number.Numeric()) },
		func(operand, low, high value, count int64) int64 {
			scale := max(getScale(operand.Numeric()), getScale(low.Numeric()), getScale(high.Numeric()))
			getOffset := func(number value) *apd.BigInt {
				return new(apd.BigInt).Sub(getSignedCoefficient(number.Numeric(), scale), getSignedCoefficient(low.Numeric(), scale))
			}
			product := new(apd.BigInt).Mul(getOffset(operand), apd.NewBigInt(count))
			return product.Quo(product, getOffset(high)).Int64()
		}))
}

// bindOverlaps implements (start, end or length) OVERLAPS (start, end or length).
func bindOverlaps(resolved *Function) any {
	add, err := ResolveOperator("+", resolved.Arguments[0], types.Interval)
	if err != nil {
		return err
	}
	if resolved.Arguments[1] == types.Interval || resolved.Arguments[3] == types.Interval {
		resolved.Volatility = add.Volatility
	}
	return func(session Session, arguments []value) (value, error) {
		var starts, ends [2]value
		for side := range starts {
			start, end := arguments[2*side], arguments[2*side+1]
			if end.Kind() == types.KindInterval {
				var err error
				if start.IsNull() {
					end = null
				} else if end, err = add.Call2(session, start, end); err != nil {
					return null, err
				}
			}
			if starts[side], ends[side] = start, end; types.Compare(start, end) > 0 { // This also moves a NULL to the end.
				starts[side], ends[side] = end, start
			}
		}
		order := types.Compare(starts[0], starts[1])
		earlier := max(0, order)
		switch {
		case starts[0].IsNull() || starts[1].IsNull():
			return null, nil
		case order != 0 && !ends[earlier].IsNull() && types.Compare(starts[1-earlier], ends[earlier]) < 0:
			return types.NewBool(true), nil
		case ends[0].IsNull() || ends[1].IsNull():
			return null, nil
		}
		return types.NewBool(order == 0), nil
	}
}

// newBucketing returns width_bucket. classify gives a float that is NaN or infinite where its argument is.
// findBucket returns the 0-based bucket of an operand between the bounds.
func newBucketing(classify func(value) float64, findBucket func(operand, low, high value, count int64) int64) Nary {
	return func(_ Session, arguments []value) (value, error) {
		operand, low, high, count := arguments[0], arguments[1], arguments[2], arguments[3].Int()
		direction := types.Compare(high, low)
		switch {
		case count <= 0 || direction == 0 || math.IsNaN(classify(operand)) || math.IsNaN(classify(low)*0+classify(high)*0):
			return null, sqlerr.New(sqlerr.InvalidArgumentForWidthBucketFunction,
				"width_bucket requires a positive count, two different finite bounds and an operand other than NaN")
		case types.Compare(operand, low) == -direction:
			return newInt(0), nil
		case types.Compare(operand, high) != -direction:
			return int4Range.check(count+1, true)
		}
		return types.NewInt(findBucket(operand, low, high, count) + 1), nil
	}
}

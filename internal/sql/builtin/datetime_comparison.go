package builtin

import "spate/internal/sql/types"

var (
	dateAsTimestamp   = newSaturatingDateCast(types.Timestamp, Immutable, convertDateToTimestamp)
	dateAsTimestampTZ = newSaturatingDateCast(types.TimestampTZ, Stable, composeFunctions(convertDateToTimestamp, convertFromLocal))
)

// FindComparisonCast returns the function that replaces the cast from source to target in the operand of a comparison,
// or nil. Dates reach further than timestamps, and such a date compares without an error.
func FindComparisonCast(source, target *types.Type) *Function {
	switch {
	case source.Is(types.Date) && target.Is(types.Timestamp):
		return dateAsTimestamp
	case source.Is(types.Date) && target.Is(types.TimestampTZ):
		return dateAsTimestampTZ
	}
	return nil
}

// newSaturatingDateCast maps a date that convert cannot represent to a value between the finite timestamps and infinity.
func newSaturatingDateCast(target *types.Type, volatility Volatility, convert Unary) *Function {
	function := &Function{Name: target.Name, Arguments: []*types.Type{types.Date}, Result: target, Volatility: volatility, Strict: true}
	function.setImplementation(func(session Session, date value) (value, error) {
		switch timestamp, err := convert(session, date); {
		case err == nil:
			return timestamp, nil
		case date.Int() < 0:
			return types.NewInt(types.TimestampNegativeInfinity + 1), nil
		default:
			return types.NewInt(types.TimestampInfinity - 1), nil
		}
	})
	return function
}

package builtin

import (
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func init() {
	defineOptional("generate_series(int4, int4 [int4]) int4", generateIntegers)
	defineOptional("generate_series(int8, int8 [int8]) int8", generateIntegers)
	defineOptional("generate_series(numeric, numeric [numeric]) numeric", generateNumerics)
	define("generate_series(timestamp, timestamp, interval) timestamp", func(session Session, arguments []value, emit func([]value) error) error {
		return generateTimestamps(session, arguments, time.UTC, emit)
	})
	defineZoned("generate_series(timestamptz, timestamptz, interval)",
		func(session Session, arguments []value, emit func([]value) error) error {
			zone, err := getZoneArgument(session, arguments, 3)
			if err != nil {
				return err
			}
			return generateTimestamps(session, arguments, zone, emit)
		})
}

// defineZoned defines a function that returns timestamptz, and its overload that takes a zone in place of that of the session.
func defineZoned(call string, implementation any) {
	define(call+" timestamptz stable", implementation)
	define(strings.TrimSuffix(call, ")")+", text) timestamptz", implementation)
}

// getZoneArgument returns the zone that arguments[index] names, or that of the session if it is omitted.
func getZoneArgument(session Session, arguments []value, index int) (*time.Location, error) {
	if index < len(arguments) {
		return types.LookupCalendarZone(arguments[index].Text(), session)
	}
	return types.GetTimeZone(session), nil
}

// emitEach emits one row per element.
func emitEach(elements []value, emit func([]value) error) error {
	row := make([]value, 1)
	for _, row[0] = range elements {
		if err := emit(row); err != nil {
			return err
		}
	}
	return nil
}

// generateSeries emits start and its successors up to stop. direction is the sign of the step. advance
// returns NULL to end the series.
func generateSeries(session Session, start, stop value, direction int, advance func(value) (value, error), emit func([]value) error) error {
	if direction == 0 {
		return sqlerr.New(sqlerr.InvalidParameterValue, "step size cannot equal zero")
	}
	const cancellationCheckPeriod = 256
	row := make([]value, 1)
	for count, current := 1, start; !current.IsNull() && types.Compare(current, stop) != direction; count++ {
		row[0] = current
		err := emit(row)
		if err == nil && count%cancellationCheckPeriod == 0 && session != nil {
			err = session.Yield()
		}
		if err != nil {
			return err
		}
		if current, err = advance(current); err != nil {
			return err
		}
	}
	return nil
}

func generateIntegers(session Session, arguments []value, emit func([]value) error) error {
	step := getOptional(arguments, 2, types.NewInt(1))
	return generateSeries(session, arguments[0], arguments[1], types.Compare(step, types.NewInt(0)), func(current value) (value, error) {
		if next, isExact := addExact(current.Int(), step.Int()); isExact {
			return types.NewInt(next), nil
		}
		return null, nil
	}, emit)
}

func generateNumerics(session Session, arguments []value, emit func([]value) error) error {
	for _, argument := range arguments {
		if argument.Numeric().Form != apd.Finite {
			return sqlerr.New(sqlerr.InvalidParameterValue, "arguments of generate_series cannot be NaN or infinity")
		}
	}
	step := getOptional(arguments, 2, types.NewSmallNumeric(1, 0))
	return generateSeries(session, arguments[0], arguments[1], step.Numeric().Sign(), func(current value) (value, error) {
		return addNumerics(nil, current, step)
	}, emit)
}

func generateTimestamps(session Session, arguments []value, zone *time.Location, emit func([]value) error) error {
	step := arguments[2]
	if step.Interval().GetInfinitySign() != 0 {
		return sqlerr.New(sqlerr.InvalidParameterValue, "step size cannot be infinite")
	}
	return generateSeries(session, arguments[0], arguments[1], types.Compare(step, types.NewInterval(types.Duration{})), func(current value) (value, error) {
		return addTimestampInterval(current, step, zone)
	}, emit)
}

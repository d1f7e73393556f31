package builtin

import (
	"slices"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func init() {
	newCounter := func() Aggregator { return new(counter) }
	define("count() int8", newCounter)
	define("count(any) int8", newCounter)

	const ordered = "int2 int4 int8 float4 float8 numeric text bpchar bytea oid inet date time timestamp timestamptz interval anyarray anyenum record"
	defineEach(ordered, "min(T) T aggregate", newExtremum(Less))
	defineEach(ordered, "max(T) T aggregate", newExtremum(Greater))
	define("any_value(anyelement) anyelement", newFold(func(_ Session, first, _ value) (value, error) { return first, nil }))

	defineEach("bool_and every", "T(bool) bool", newFold(func(_ Session, a, b value) (value, error) { return types.NewBool(a.Bool() && b.Bool()), nil }))
	define("bool_or(bool) bool", newFold(func(_ Session, a, b value) (value, error) { return types.NewBool(a.Bool() || b.Bool()), nil }))
	defineEach("int2 int4 int8 bit", "bit_and(T) T aggregate", newOperatorFold("&"))
	defineEach("int2 int4 int8 bit", "bit_or(T) T aggregate", newOperatorFold("|"))
	defineEach("int2 int4 int8 bit", "bit_xor(T) T aggregate", newOperatorFold("#"))

	defineEach("int2 int4", "sum(T) int8", newFold(int8Range.add))
	define("sum(int8) numeric", func() Aggregator { return &fold{combine: addNumerics, convert: convertToNumeric} })
	defineEach("float4 float8 numeric interval", "sum(T) T aggregate", newOperatorFold("+"))
	defineEach("int2 int4 int8 numeric", "avg(T) numeric", newAverage(addNumerics, convertToNumeric, func(sum value, count int64) (value, error) {
		return divideNumerics(nil, sum, types.NewSmallNumeric(count, 0))
	}))
	defineEach("float4 float8", "avg(T) float8", func() Aggregator { return new(floatAverage) })
	define("avg(interval) interval", newAverage(addIntervals, nil, func(sum value, count int64) (value, error) {
		return divideInterval(nil, sum, types.NewFloat(float64(count)))
	}))

	defineEach("text bytea", "string_agg(T, T) T nonstrict", func() Aggregator { return new(concatenation) })
	define("array_agg(anynonarray) anyarray nonstrict", newCollector(func(_ Session, elements []value) (value, error) {
		return types.NewArray(slices.Clip(elements)), nil
	}))
	define("array_agg(anyarray) anyarray nonstrict", newCollector(stackAggregatedArrays))
}

// convertToNumeric accepts an integer or a numeric.
func convertToNumeric(number value) value {
	if number.Kind() == types.KindInt {
		return types.NewSmallNumeric(number.Int(), 0)
	}
	return number
}

// Combiner is an Aggregator that can take several rows at once.
type Combiner interface {
	// AddPartial accumulates count rows that are not NULL. partial is their sum for sum and avg, is ignored by
	// count, and is otherwise their aggregate.
	AddPartial(session Session, partial types.Value, count int64) error
}

// Retainer is an Aggregator whose state has no fixed size.
type Retainer interface {
	// GetSize estimates the bytes of the state.
	GetSize() int
}

type counter int64

func (c *counter) AddPartial(_ Session, _ value, count int64) error {
	*c += counter(count)
	return nil
}

func (c *counter) Add(Session, []value) error {
	*c++
	return nil
}

func (c *counter) GetResult() (value, error) { return types.NewInt(int64(*c)), nil }

// fold combines its inputs from left to right. Its result is NULL without inputs.
type fold struct {
	combine Binary
	// convert, if set, is applied to each input, and finish to the result.
	convert func(value) value
	finish  func(state value, count int64) (value, error)
	state   value
	count   int64
}

func (f *fold) Add(session Session, arguments []value) error {
	return f.AddPartial(session, arguments[0], 1)
}

func (f *fold) AddPartial(session Session, input value, count int64) (err error) {
	if f.convert != nil {
		input = f.convert(input)
	}
	if f.count += count; f.count == count {
		f.state = input.Clone()
		return nil
	}
	f.state, err = f.combine(session, f.state, input)
	return err
}

func (f *fold) GetSize() int { return f.state.GetSize() }

func (f *fold) GetResult() (value, error) {
	if f.finish == nil || f.count == 0 {
		return f.state, nil
	}
	return f.finish(f.state, f.count)
}

func newFold(combine Binary) func() Aggregator {
	return func() Aggregator { return &fold{combine: combine} }
}

func newAverage(add Binary, convert func(value) value, divide func(sum value, count int64) (value, error)) func() Aggregator {
	return func() Aggregator { return &fold{combine: add, convert: convert, finish: divide} }
}

// newOperatorFold folds with the operator called name on the type of the argument.
func newOperatorFold(name string) binder {
	return func(resolved *Function) any {
		operator, err := ResolveOperator(name, resolved.Result, resolved.Result)
		if err != nil {
			return err
		}
		return newFold(operator.Call2)
	}
}

func newExtremum(preferred Ordering) binder {
	return func(resolved *Function) any {
		argumentType := resolved.Arguments[0]
		if !argumentType.IsOrdered() {
			return sqlerr.New(sqlerr.UndefinedFunction, "could not identify a comparison function for type %s", argumentType.GetSQLName())
		}
		// Among equal values, PostgreSQL keeps the first character(n) and the last of other types.
		kept := preferred
		if argumentType.Is(types.Bpchar) {
			kept |= Equal
		}
		return newFold(func(_ Session, best, input value) (value, error) {
			if kept.Accepts(types.Compare(best, input)) {
				return best, nil
			}
			return input.Clone(), nil
		})
	}
}

// concatenation is string_agg.
type concatenation struct {
	text     []byte
	hasInput bool
}

func (c *concatenation) Add(_ Session, arguments []value) error {
	if arguments[0].IsNull() {
		return nil
	}
	if c.hasInput {
		c.text = append(c.text, arguments[1].Bytes()...)
	}
	c.text, c.hasInput = append(c.text, arguments[0].Bytes()...), true
	return types.CheckValueSize(int64(len(c.text)))
}

func (c *concatenation) GetSize() int { return len(c.text) }

func (c *concatenation) GetResult() (value, error) {
	if !c.hasInput {
		return null, nil
	}
	return types.NewBytes(c.text), nil
}

// collector keeps the arguments of all rows and passes them to build. Its result is NULL without rows.
type collector struct {
	build   Nary
	session Session
	values  []value
	size    int64
}

func newCollector(build Nary) func() Aggregator {
	return func() Aggregator { return &collector{build: build} }
}

func (c *collector) Add(session Session, arguments []value) error {
	c.session = session
	for _, argument := range arguments {
		c.values = append(c.values, argument.Clone())
		c.size += int64(argument.GetSize())
	}
	return types.CheckValueSize(c.size)
}

func (c *collector) GetSize() int { return int(c.size) }

func (c *collector) GetResult() (value, error) {
	if c.values == nil {
		return null, nil
	}
	return c.build(c.session, c.values)
}

func stackAggregatedArrays(_ Session, arrays []value) (value, error) {
	for _, array := range arrays {
		if array.IsNull() {
			return null, sqlerr.New(sqlerr.NullValueNotAllowed, "cannot accumulate null arrays")
		}
		if len(array.Elements()) == 0 || !slices.Equal(getDimensions(array), getDimensions(arrays[0])) {
			return null, sqlerr.New(sqlerr.ArraySubscriptError, "cannot accumulate empty arrays or arrays of different dimensionality")
		}
	}
	return types.StackArrays(arrays)
}

package builtin

import (
	"math"
	"slices"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// IsOrderedSet reports whether name is an aggregate that requires WITHIN GROUP. The ordered value is its first
// argument, and the caller passes the rows in that order.
func IsOrderedSet(name string) bool {
	return slices.Contains([]string{"mode", "percentile_cont", "percentile_disc"}, name)
}

func init() {
	define("mode(anyelement) anyelement", func() Aggregator { return &orderedSet{selectValue: selectMode} })
	define("percentile_disc(anyelement, float8) anyelement", func() Aggregator { return &orderedSet{selectValue: selectPercentile} })
	define("percentile_cont(float8, float8) float8", func() Aggregator { return &orderedSet{selectValue: interpolatePercentile} })
}

type orderedSet struct {
	values   []value
	fraction float64
	// selectValue receives at least one value.
	selectValue func(values []value, fraction float64) value
}

func (s *orderedSet) Add(_ Session, arguments []value) error {
	if len(arguments) > 1 {
		if s.fraction = arguments[1].Float(); !(s.fraction >= 0 && s.fraction <= 1) {
			return sqlerr.New(sqlerr.NumericValueOutOfRange, "percentile value %g is not between 0 and 1", s.fraction)
		}
	}
	s.values = append(s.values, arguments[0])
	return nil
}

func (s *orderedSet) GetResult() (value, error) {
	if len(s.values) == 0 {
		return null, nil
	}
	return s.selectValue(s.values, s.fraction), nil
}

func selectMode(values []value, _ float64) (mode value) {
	for start, end, longest := 0, 0, 0; start < len(values); start = end {
		for end < len(values) && types.Compare(values[start], values[end]) == 0 {
			end++
		}
		if end-start > longest {
			mode, longest = values[start], end-start
		}
	}
	return mode
}

func selectPercentile(values []value, fraction float64) value {
	return values[max(int(math.Ceil(fraction*float64(len(values))))-1, 0)]
}

func interpolatePercentile(values []value, fraction float64) value {
	position := fraction * float64(len(values)-1)
	lower, upper := int(position), int(math.Ceil(position))
	if lower == upper {
		return values[lower]
	}
	// The conversion keeps the compiler from fusing the multiplication and the addition.
	return types.NewFloat(values[lower].Float() + float64((position-float64(lower))*(values[upper].Float()-values[lower].Float())))
}

package builtin

import (
	"math"

	"github.com/cockroachdb/apd/v3"

	"spate/internal/sql/types"
)

// dispersion selects one of the variances and standard deviations.
type dispersion struct{ isSample, isRoot bool }

func init() {
	for names, kind := range map[string]dispersion{
		"var_pop": {}, "var_samp variance": {isSample: true},
		"stddev_pop": {isRoot: true}, "stddev_samp stddev": {isSample: true, isRoot: true},
	} {
		for _, argument := range []string{"int2", "int4", "int8", "numeric"} {
			defineEach(names, "T("+argument+") numeric", func() Aggregator {
				return &exactDispersion{dispersion: kind, sum: types.NewSmallNumeric(0, 0), squareSum: types.NewSmallNumeric(0, 0)}
			})
		}
		for _, argument := range []string{"float4", "float8"} {
			defineEach(names, "T("+argument+") float8", func() Aggregator { return &floatDispersion{dispersion: kind} })
		}
	}
}

func (d dispersion) getDegreesOfFreedom(count int64) int64 {
	return count - types.NewBool(d.isSample).Int()
}

type exactDispersion struct {
	dispersion
	count          int64
	sum, squareSum value
}

// addProduct returns addend + a*b for numerics.
func addProduct(addend, a, b value) (value, error) {
	product, err := multiplyNumerics(nil, a, b)
	if err != nil {
		return null, err
	}
	return addNumerics(nil, addend, product)
}

func (d *exactDispersion) Add(_ Session, arguments []value) (err error) {
	number := convertToNumeric(arguments[0])
	d.count++
	if d.sum, err = addNumerics(nil, d.sum, number); err == nil {
		d.squareSum, err = addProduct(d.squareSum, number, number)
	}
	return err
}

func (d *exactDispersion) GetResult() (value, error) {
	freedom := d.getDegreesOfFreedom(d.count)
	if freedom <= 0 {
		return null, nil
	}
	if d.sum.Numeric().Form != apd.Finite {
		return newSpecialNumeric(math.NaN())
	}
	negatedSum, _ := negateNumeric(nil, d.sum) // Negation cannot overflow.
	numerator, err := multiplyNumerics(nil, negatedSum, d.sum)
	if err == nil {
		numerator, err = addProduct(numerator, types.NewSmallNumeric(d.count, 0), d.squareSum)
	}
	if err != nil || numerator.Numeric().Sign() <= 0 {
		return types.NewSmallNumeric(0, 0), err
	}
	denominator, _ := multiplyNumerics(nil, types.NewSmallNumeric(d.count, 0), types.NewSmallNumeric(freedom, 0)) // At most 38 digits.
	variance, err := divideNumerics(nil, numerator, denominator)
	if err != nil || !d.isRoot {
		return variance, err
	}
	return computeRootAtScale(variance.Numeric(), getScale(variance.Numeric()))
}

// floatDispersion uses the Youngs-Cramer algorithm, as PostgreSQL does.
type floatDispersion struct {
	dispersion
	count                  int64
	sum, squaredDeviations float64
}

func (d *floatDispersion) Add(_ Session, arguments []value) error {
	number, previousSum := arguments[0].Float(), d.sum
	d.count++
	d.sum += number
	count := float64(d.count)
	deviation := float64(number*count) - d.sum
	d.squaredDeviations += deviation * deviation / max(1, count*(count-1))
	if !math.IsInf(d.sum, 0) && !math.IsInf(d.squaredDeviations, 0) {
		return nil
	}
	_, err := checkFloat(math.Inf(1), true, number, previousSum)
	return err
}

func (d *floatDispersion) GetResult() (value, error) {
	freedom := d.getDegreesOfFreedom(d.count)
	if freedom <= 0 {
		return null, nil
	}
	variance := d.squaredDeviations / float64(freedom)
	if d.isRoot {
		variance = math.Sqrt(variance)
	}
	return types.NewFloat(variance), nil
}

// floatAverage shares the state of floatDispersion, and so overflows exactly where PostgreSQL does.
type floatAverage struct{ floatDispersion }

func (a *floatAverage) GetResult() (value, error) {
	if a.count == 0 {
		return null, nil
	}
	return types.NewFloat(a.sum / float64(a.count)), nil
}

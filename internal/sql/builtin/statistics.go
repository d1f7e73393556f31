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
			defineEach(names, "T("+argument+") numeric", func() Aggregator { return &exactDispersion{dispersion: kind} })
		}
		for _, argument := range []string{"float4", "float8"} {
			defineEach(names, "T("+argument+") float8", func() Aggregator { return &floatDispersion{dispersion: kind} })
		}
	}
}

func (d dispersion) getDegreesOfFreedom(count int64) int64 {
	return count - types.NewBool(d.isSample).Int()
}

// exactDispersion keeps its sums outside the limits of numeric, which only the result has to respect.
type exactDispersion struct {
	dispersion
	count int64
	// The exponent of squareSum is twice that of sum.
	sum, squareSum apd.BigInt
	scale          int
	hasSpecial     bool
}

func (d *exactDispersion) Add(_ Session, arguments []value) error {
	number := convertToNumeric(arguments[0]).Numeric()
	d.count++
	if number.Form != apd.Finite {
		d.hasSpecial = true
		return nil
	}
	if scale := getScale(number); scale > d.scale {
		factor := &types.Rescale(apd.New(1, 0), scale-d.scale, apd.RoundDown).Coeff
		d.sum.Mul(&d.sum, factor)
		d.squareSum.Mul(d.squareSum.Mul(&d.squareSum, factor), factor)
		d.scale = scale
	}
	var term apd.BigInt
	if term.Set(&types.Rescale(number, d.scale, apd.RoundDown).Coeff); number.Negative {
		term.Neg(&term)
	}
	d.sum.Add(&d.sum, &term)
	d.squareSum.Add(&d.squareSum, term.Mul(&term, &term))
	return nil
}

func (d *exactDispersion) GetSize() int { return (d.sum.BitLen() + d.squareSum.BitLen()) / 8 }

func (d *exactDispersion) GetResult() (value, error) {
	freedom := d.getDegreesOfFreedom(d.count)
	if freedom <= 0 {
		return null, nil
	}
	if d.hasSpecial {
		return newSpecialNumeric(math.NaN())
	}
	count, numerator, denominator := apd.NewBigInt(d.count), apd.New(0, int32(-2*d.scale)), new(apd.Decimal)
	numerator.Coeff.Sub(new(apd.BigInt).Mul(count, &d.squareSum), new(apd.BigInt).Mul(&d.sum, &d.sum))
	if numerator.Coeff.Sign() <= 0 {
		return types.NewSmallNumeric(0, 0), nil
	}
	denominator.Coeff.Mul(count, apd.NewBigInt(freedom))
	variance, err := divideDecimals(numerator, denominator, selectDivisionScale(numerator, denominator), apd.RoundHalfUp)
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

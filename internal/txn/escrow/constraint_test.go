package escrow

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"spate/internal/kv"
	"spate/internal/kv/row"
)

const totalColumn, soldColumn, heldColumn row.ColumnID = 1, 2, 3

// columnValues is indexed by column.
type columnValues [heldColumn + 1]int64

func (v columnValues) encode() (encoded []byte) {
	for column := totalColumn; column <= heldColumn; column++ {
		encoded = row.AppendInteger(encoded, column, v[column])
	}
	return encoded
}

func (v columnValues) add(other columnValues) columnValues {
	for column := range v {
		v[column] += other[column]
	}
	return v
}

func (v columnValues) satisfies(constraint kv.Constraint) bool {
	var sum int64
	for _, term := range constraint.Terms {
		sum += term.Factor * v[term.Column]
	}
	return constraint.Sum.Min <= sum && sum <= constraint.Sum.Max
}

// section is a row with its pending transactions.
type section struct {
	Row
	committed columnValues
	pending   []*booking
}

type booking struct {
	Holder
	amounts columnValues
	// results return whether an earlier decision is right for the values without those of this transaction.
	results []func(columnValues) bool
}

func (s *section) begin() *booking {
	s.pending = append(s.pending, &booking{})
	return s.pending[len(s.pending)-1]
}

func (s *section) addAmounts(b *booking, amounts columnValues, condition kv.Constraint) Decision {
	request := Request{Constraints: []kv.Constraint{condition}, Base: s.committed.encode(), Holder: &b.Holder, OwnDeltas: b.amounts.encode()}
	for column, amount := range amounts {
		if amount != 0 {
			request.Deltas = append(request.Deltas, kv.Delta{Column: row.ColumnID(column), Amount: amount, Condition: newUnboundedInterval(), Bounds: newUnboundedInterval()})
		}
	}
	decision, reservations := s.Decide(request, func(yield func(*Holder) bool) {
		_ = slices.ContainsFunc(s.pending, func(other *booking) bool { return !yield(&other.Holder) })
	}, nil)
	if own := b.amounts; decision == Applied || decision == NotMatched {
		s.Reserve(&b.Holder, reservations)
		b.results = append(b.results, func(values columnValues) bool { return values.add(own).satisfies(condition) == (decision == Applied) })
	}
	if decision == Applied {
		b.amounts = b.amounts.add(amounts)
	}
	return decision
}

func (s *section) end(b *booking, isCommitted bool) {
	s.Exclude(&b.Holder)
	s.pending = slices.DeleteFunc(s.pending, func(other *booking) bool { return other == b })
	if isCommitted {
		s.committed = s.committed.add(b.amounts)
	}
}

// newSeatCondition returns the condition total - sold - held >= count.
func newSeatCondition(count int64) kv.Constraint {
	terms := []kv.Term{{Column: totalColumn, Factor: 1}, {Column: soldColumn, Factor: -1}, {Column: heldColumn, Factor: -1}}
	return kv.Constraint{Kind: kv.Condition, Terms: terms, Sum: kv.Interval{Min: count, Max: unbounded}}
}

func TestOnlyTheLastUnitOfASumWaitsWhicheverColumnsChange(t *testing.T) {
	s := &section{committed: columnValues{totalColumn: 10}}
	for _, amounts := range []columnValues{{heldColumn: 1}, {soldColumn: 7}, {soldColumn: 1}, {heldColumn: 1}} {
		require.Equal(t, Applied, s.addAmounts(s.begin(), amounts, newSeatCondition(amounts[soldColumn]+amounts[heldColumn])), amounts)
	}
	require.Equal(t, Applied, s.addAmounts(s.begin(), columnValues{totalColumn: 10}, kv.Constraint{Kind: kv.Condition}))
	require.Equal(t, Undecided, s.addAmounts(s.begin(), columnValues{soldColumn: 1}, newSeatCondition(1)))
	require.Equal(t, Undecided, s.addAmounts(s.begin(), columnValues{totalColumn: -1}, kv.Constraint{Kind: kv.Condition}))
}

func TestAmountThatCouldOverflowASumIsUnsupported(t *testing.T) {
	s := &section{}
	b, condition := s.begin(), kv.Constraint{Kind: kv.Condition, Terms: []kv.Term{{Column: soldColumn, Factor: 1 << 40}}, Sum: newUnboundedInterval()}
	require.Equal(t, Applied, s.addAmounts(b, columnValues{heldColumn: 1}, condition))
	for _, adder := range []*booking{b, s.begin()} {
		require.Equal(t, Unsupported, s.addAmounts(adder, columnValues{soldColumn: 1 << 24}, kv.Constraint{Kind: kv.Condition}))
	}
}

func TestDecisionsOnSumsHoldForEveryOutcome(t *testing.T) {
	conditions := []kv.Constraint{
		newSeatCondition(1), newSeatCondition(3), {Kind: kv.Condition},
		{Kind: kv.Condition, Terms: []kv.Term{{Column: soldColumn, Factor: 2}, {Column: heldColumn, Factor: -3}}, Sum: kv.Interval{Min: -6, Max: 6}},
		{Kind: kv.Condition, Terms: []kv.Term{{Column: totalColumn, Factor: 1}}, Sum: kv.Interval{Min: 4, Max: 9}},
	}
	rapid.Check(t, func(t *rapid.T) {
		s := &section{committed: columnValues{totalColumn: rapid.Int64Range(0, 12).Draw(t, "total")}}
		for range 4 {
			s.begin()
		}
		for range 100 {
			if b := rapid.SampledFrom(s.pending).Draw(t, "transaction"); rapid.IntRange(0, 2).Draw(t, "action") == 0 {
				s.end(b, rapid.Bool().Draw(t, "isCommitted"))
				s.begin()
			} else {
				var amounts columnValues
				for range rapid.IntRange(1, 2).Draw(t, "columnCount") {
					amounts[rapid.Uint32Range(totalColumn, heldColumn).Draw(t, "column")] = rapid.Int64Range(-3, 3).Draw(t, "amount")
				}
				s.addAmounts(b, amounts, conditions[rapid.IntRange(0, len(conditions)-1).Draw(t, "condition")])
			}
			for committedSet := range 1 << len(s.pending) {
				values := s.committed
				for index, b := range s.pending {
					if committedSet>>index&1 == 1 {
						values = values.add(b.amounts)
					}
				}
				for index, b := range s.pending {
					if committedSet>>index&1 == 0 && slices.ContainsFunc(b.results, func(isRight func(columnValues) bool) bool { return !isRight(values) }) {
						t.Fatalf("a decision of transaction %d is wrong for %v", index, values)
					}
				}
			}
		}
	})
}

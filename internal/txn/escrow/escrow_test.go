package escrow

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"spate/internal/kv"
	"spate/internal/kv/row"
)

const testColumn row.ColumnID = 1

// counter is a column with its pending transactions.
type counter struct {
	Row
	committed int64
	pending   []*transaction
}

type transaction struct {
	Holder
	netAmount int64
	decisions []recordedDecision
}

type recordedDecision struct {
	// The condition was that the others' value plus requiredOffset is not negative.
	requiredOffset int64
	isMatched      bool
}

func (c *counter) begin() *transaction {
	c.pending = append(c.pending, &transaction{})
	return c.pending[len(c.pending)-1]
}

func (c *counter) listHolders(yield func(*Holder) bool) {
	for _, x := range c.pending {
		if !yield(&x.Holder) {
			return
		}
	}
}

// addAmount adds amount unless the result would be negative.
func (c *counter) addAmount(x *transaction, amount int64) Decision {
	delta := kv.Delta{Column: testColumn, Amount: amount, Condition: kv.Interval{Min: -amount, Max: 1000}, Bounds: kv.Interval{Max: 2000}}
	decision, reservations := c.Decide(Request{
		Deltas: []kv.Delta{delta}, Base: row.AppendInteger(nil, testColumn, c.committed),
		Holder: &x.Holder, OwnDeltas: row.AppendInteger(nil, testColumn, x.netAmount),
	}, c.listHolders, nil)
	if decision == Applied || decision == NotMatched {
		c.Reserve(&x.Holder, reservations)
		x.decisions = append(x.decisions, recordedDecision{x.netAmount + amount, decision == Applied})
	}
	if decision == Applied {
		x.netAmount += amount
	}
	return decision
}

func (c *counter) end(x *transaction, isCommitted bool) {
	c.Exclude(&x.Holder)
	c.pending = slices.DeleteFunc(c.pending, func(other *transaction) bool { return other == x })
	if isCommitted {
		c.committed += x.netAmount
	}
}

func TestLastUnitIsUndecidedUntilItsBuyerEnds(t *testing.T) {
	for isCommitted, expected := range map[bool]Decision{true: NotMatched, false: Applied} {
		c := &counter{committed: 2}
		first, second, third := c.begin(), c.begin(), c.begin()
		require.Equal(t, Applied, c.addAmount(first, -1))
		require.Equal(t, Applied, c.addAmount(second, -1))
		require.Equal(t, Undecided, c.addAmount(third, -1))
		c.end(first, true)
		c.end(second, isCommitted)
		require.Equal(t, expected, c.addAmount(third, -1))
	}
}

func TestIncrementWaitsForMismatchThatItWouldReverse(t *testing.T) {
	c := &counter{committed: 1}
	buyer, supplier := c.begin(), c.begin()
	require.Equal(t, NotMatched, c.addAmount(buyer, -3))
	require.Equal(t, Applied, c.addAmount(supplier, 1))
	require.Equal(t, Undecided, c.addAmount(supplier, 1))
	c.end(buyer, true)
	require.Equal(t, Applied, c.addAmount(supplier, 1))
}

func TestValuesOutsideEscrowAreUnsupported(t *testing.T) {
	all := newUnboundedInterval()
	for name, request := range map[string]Request{
		"NULL":          {Base: row.AppendNull(nil, testColumn), Deltas: []kv.Delta{{Column: testColumn, Condition: all, Bounds: all}}},
		"large amount":  {Base: row.AppendInteger(nil, testColumn, 0), Deltas: []kv.Delta{{Column: testColumn, Amount: maxAmount + 1, Condition: all, Bounds: all}}},
		"out of bounds": {Base: row.AppendInteger(nil, testColumn, 0), Deltas: []kv.Delta{{Column: testColumn, Amount: -1, Condition: all, Bounds: kv.Interval{Max: 9}}}},
	} {
		decision, _ := (*Row)(nil).Decide(request, nil, nil)
		require.Equal(t, Unsupported, decision, name)
	}
}

func TestDecisionsHoldForEveryOrderOfOutcomes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := &counter{committed: rapid.Int64Range(0, 6).Draw(t, "committed")}
		for range 4 {
			c.begin()
		}
		for range 100 {
			x := c.pending[rapid.IntRange(0, len(c.pending)-1).Draw(t, "transaction")]
			if rapid.IntRange(0, 2).Draw(t, "action") > 0 {
				c.addAmount(x, rapid.Int64Range(-4, 3).Draw(t, "amount"))
				continue
			}
			for _, decision := range x.decisions {
				require.Equal(t, decision.isMatched, c.committed+decision.requiredOffset >= 0)
			}
			c.end(x, rapid.Bool().Draw(t, "isCommitted"))
			c.begin()
		}
	})
}

package hotrow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/bench/driver"
	"spate/internal/bench/pgtest"
	"spate/internal/check"
)

func newRecord(id int64, outcome check.Outcome, value int64) record {
	return record{
		Completion: driver.Completion{Outcome: outcome, SentAt: 10 * id, DoneAt: 10*id + 5},
		Request:    decrement{id: id, value: value, isExhausted: value < 0},
	}
}

func TestCheckHistory(t *testing.T) {
	tests := []struct {
		name     string
		expected []check.Rule
		corrupt  func([]record, *finalState)
	}{
		{"valid", nil, func([]record, *finalState) {}},
		{"oversold", []check.Rule{ruleCounter}, func(_ []record, s *finalState) { s.remaining = -1 }},
		{"acknowledged entry lost", []check.Rule{ruleEntry}, func(_ []record, s *finalState) { s.entryIDs = s.entryIDs[1:] }},
		{"aborted entry present", []check.Rule{ruleEntry}, func(_ []record, s *finalState) { s.entryIDs = append(s.entryIDs, 3) }},
		{"unknown commit is partial", []check.Rule{ruleCounter, ruleFalseExhausted}, func(_ []record, s *finalState) { s.entryIDs = s.entryIDs[:2] }},
		{"sold out too early", []check.Rule{ruleFalseExhausted}, func(r []record, _ *finalState) { r[4].SentAt, r[4].DoneAt = 30, 31 }},
		{"value returned twice", []check.Rule{ruleValue}, func(r []record, _ *finalState) { r[1].Request.value = 2 }},
		{"value out of range", []check.Rule{ruleValue}, func(r []record, _ *finalState) { r[0].Request.value = 3 }},
		{"values against real time", []check.Rule{ruleValue}, func(r []record, _ *finalState) { r[0].Request.value, r[1].Request.value = 1, 2 }},
	}
	for _, test := range tests {
		records := []record{
			newRecord(1, check.Committed, 2), newRecord(2, check.Committed, 1), newRecord(3, check.Aborted, 0),
			newRecord(4, check.Unknown, 0), newRecord(5, check.Committed, -1),
		}
		state := finalState{entryIDs: []int64{1, 2, 4}}
		test.corrupt(records, &state)
		report := checkHistory(Config{IsExact: true, IsSpanning: true, Stock: 3}, records, state)
		require.Equal(t, test.expected, report.ViolatedRules(), test.name)
	}
}

func TestOnPostgreSQL(t *testing.T) {
	config := NewConfig(pgtest.NewEndpoints(t))
	config.Driver.Profile.Hold, config.Driver.ConnectionCount, config.Stock = pgtest.RunDuration, 4, 20
	for _, config.IsExact = range []bool{false, true} {
		for _, config.IsSpanning = range []bool{false, true} {
			summary, report, err := Run(t.Context(), config)
			require.NoError(t, err)
			require.NoError(t, summary.Err())
			require.True(t, report.Passed(), report.String())
		}
	}
	config.ReadsPerDecrement = 3
	_, report, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.True(t, report.Passed(), report.String())
}

func TestStaleReadIsReported(t *testing.T) {
	for value, expected := range map[int64][]check.Rule{2: nil, 3: {ruleRead}} {
		records := make([]record, 2)
		records[0].Outcome, records[0].SentAt, records[0].DoneAt = check.Committed, 1, 2
		records[1].Outcome, records[1].SentAt, records[1].DoneAt = check.Committed, 3, 4
		records[1].Request = decrement{id: 1, isRead: true, value: value}
		report := checkHistory(Config{IsSpanning: true, Stock: 3}, records, finalState{remaining: 2, entryIDs: []int64{0, 1}})
		require.ElementsMatch(t, expected, report.ViolatedRules())
	}
}

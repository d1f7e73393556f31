package sales

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/check"
)

func TestSerialExecutionsPass(t *testing.T) {
	soldOutCount := 0
	for seed := range uint64(40) {
		m := newModel(2, 5)
		m.executeRandom(rand.New(rand.NewPCG(seed, 0)), 5000, 1+int64(seed)*requestInterval)
		report := m.check(t, 0)
		require.True(t, report.Passed(), "seed=%d: %v", seed, report)
		soldOutCount += report.Checked["sold_out_replies"]
	}
	require.Positive(t, soldOutCount)
}

// Indexes into the requests of newScenario.
const (
	orderBeforePayment = iota
	holdPaid
	holdReleased
	availabilityRead
	seatMapRead
	payment
	duplicatePayment
	orderAfterPayment
	release
	seatMapAfterRelease
	holdAfterRelease
	abortedHold
	abortedRelease
	ticketRead
)

// newScenario returns a valid history on one section. Seats 0 and 1 are paid; seats 2 to 4 are
// held, released and held again.
func newScenario() *model {
	m := newModel(1, 1)
	m.execute(Request{Kind: ReadOrder, HoldID: holdPaid + 1})
	paid := *m.execute(Request{Kind: Hold, SeatCount: 2})
	released := *m.execute(Request{Kind: Hold, SeatCount: 3})
	m.execute(Request{Kind: ReadAvailability})
	m.execute(Request{Kind: ReadSeatMap})
	m.execute(newCloser(Pay, paid))
	m.execute(newCloser(Pay, paid))
	m.execute(newCloser(ReadOrder, paid))
	m.execute(newCloser(Release, released))
	m.execute(Request{Kind: ReadSeatMap})
	last := *m.execute(Request{Kind: Hold, SeatCount: 3})
	m.record(Request{Kind: Hold, SeatCount: 1}, check.Aborted)
	m.record(newCloser(Release, last), check.Aborted)
	m.execute(Request{Kind: ReadTicket})
	return m
}

// overlap makes the request at index start before the one at earlierIndex.
func (m *model) overlap(index, earlierIndex int) {
	m.requests[index].SentAt = m.requests[earlierIndex].SentAt - 1
}

func TestCorruptionsFail(t *testing.T) {
	require.True(t, newScenario().check(t, 0).Passed())
	tests := []struct {
		name    string
		rule    check.Rule
		corrupt func(m *model, r []Request, s *SectionState)
	}{
		{"seat held again before its release was sent", RuleDoubleSale, func(_ *model, r []Request, _ *SectionState) {
			r[release].SentAt, r[release].DoneAt = 9000, 9001
		}},
		{"paid seat given to another hold", RuleDoubleSale, func(_ *model, r []Request, s *SectionState) {
			r[holdAfterRelease].Seats[0], s.Holds[2].Seats[0] = 0, 0
		}},
		{"one seat twice in a hold", RuleDoubleSale, func(_ *model, r []Request, s *SectionState) {
			r[holdPaid].Seats[1], s.Holds[0].Seats[1] = 0, 0
		}},
		{"sold out with seats left", RuleFalseSoldOut, func(_ *model, r []Request, _ *SectionState) {
			r[abortedHold].Outcome, r[abortedHold].Reply = check.Committed, SoldOut
		}},
		{"counter off by one", RuleCounter, func(_ *model, _ []Request, s *SectionState) { s.Available[0]++ }},
		{"counter row missing", RuleCounter, func(_ *model, _ []Request, s *SectionState) { s.Available = nil }},
		{"acknowledged hold missing", RuleLostCommit, func(_ *model, _ []Request, s *SectionState) { s.Holds = s.Holds[:2] }},
		{"acknowledged release missing", RuleLostCommit, func(_ *model, r []Request, _ *SectionState) { r[abortedRelease].Outcome = check.Committed }},
		{"acknowledged payment missing", RuleLostCommit, func(m *model, _ []Request, _ *SectionState) {
			m.customers.Orders, m.customers.Payments = m.customers.Orders[:1], m.customers.Payments[:1]
		}},
		{"loaded seat missing", RuleLostCommit, func(_ *model, _ []Request, s *SectionState) { s.Seats = s.Seats[:SeatsPerSection-1] }},
		{"loaded order missing", RuleLostCommit, func(m *model, _ []Request, _ *SectionState) { m.customers.Orders = m.customers.Orders[1:] }},
		{"refused hold present", RuleAbortedWrite, func(_ *model, r []Request, _ *SectionState) { r[holdAfterRelease].Outcome = check.Aborted }},
		{"unsent hold present", RuleAbortedWrite, func(_ *model, r []Request, _ *SectionState) { r[holdAfterRelease].Outcome = check.NotSent }},
		{"sold-out hold present", RuleAbortedWrite, func(_ *model, r []Request, _ *SectionState) { r[holdAfterRelease].Reply = SoldOut }},
		{"refused release present", RuleAbortedWrite, func(_ *model, r []Request, _ *SectionState) { r[release].Outcome = check.Aborted }},
		{"refused payment present", RuleAbortedWrite, func(_ *model, r []Request, _ *SectionState) {
			r[payment].Outcome, r[duplicatePayment].Outcome, r[duplicatePayment].Reply = check.Aborted, check.Unknown, OK
		}},
		{"seat row not updated", RuleAtomicity, func(_ *model, _ []Request, s *SectionState) {
			s.Seats[0].HoldID = 0
			s.Available[0]++
		}},
		{"hold row with other seats", RuleAtomicity, func(_ *model, _ []Request, s *SectionState) { s.Holds[0].Seats[0] = 9 }},
		{"unknown payment committed on the show only", RuleAtomicity, func(m *model, r []Request, _ *SectionState) {
			r[payment].Outcome = check.Unknown
			m.customers.Orders, m.customers.Payments = m.customers.Orders[:1], m.customers.Payments[:1]
		}},
		{"unknown payment committed on the customer only", RuleAtomicity, func(_ *model, r []Request, s *SectionState) {
			r[payment].Outcome, s.Holds[0].Status = check.Unknown, StatusHeld
		}},
		{"wrong amount charged", RuleAtomicity, func(m *model, _ []Request, _ *SectionState) { m.customers.Payments[1].AmountCents++ }},
		{"two payment rows", RulePaymentOnce, func(m *model, _ []Request, _ *SectionState) {
			m.customers.Payments = append(m.customers.Payments, m.customers.Payments[1])
		}},
		{"two payments acknowledged", RulePaymentOnce, func(_ *model, r []Request, _ *SectionState) { r[duplicatePayment].Reply = OK }},
		{"stale counter", RuleFreshRead, func(_ *model, r []Request, _ *SectionState) { r[availabilityRead].Value += 3 }},
		{"counter includes an aborted hold", RuleFreshRead, func(m *model, r []Request, _ *SectionState) {
			m.overlap(abortedHold, availabilityRead)
			r[availabilityRead].Value--
		}},
		{"counter includes part of a concurrent hold", RuleFreshRead, func(m *model, r []Request, _ *SectionState) {
			m.overlap(availabilityRead, holdReleased)
			r[availabilityRead].Value++
		}},
		{"seat map misses a hold", RuleFreshRead, func(_ *model, r []Request, _ *SectionState) { r[seatMapRead].Value |= 0b11 }},
		{"seat map misses a release", RuleFreshRead, func(_ *model, r []Request, _ *SectionState) { r[seatMapAfterRelease].Value = r[seatMapRead].Value }},
		{"seat map shows an uncommitted hold", RuleFreshRead, func(_ *model, r []Request, _ *SectionState) { r[seatMapRead].Value &^= 1 << 9 }},
		{"seat map shows part of a concurrent hold", RuleFreshRead, func(m *model, r []Request, _ *SectionState) {
			m.overlap(seatMapRead, holdReleased)
			r[seatMapRead].Value |= 1 << 3
		}},
		{"order missing after its payment", RuleFreshRead, func(_ *model, r []Request, _ *SectionState) { r[orderAfterPayment].Value = 0 }},
		{"order found before its payment", RuleFreshRead, func(_ *model, r []Request, _ *SectionState) { r[orderBeforePayment].Value = 200 }},
		{"open hold reported closed", RuleFreshRead, func(_ *model, r []Request, _ *SectionState) {
			r[abortedRelease].Outcome, r[abortedRelease].Reply = check.Committed, Closed
		}},
		{"paid hold reported expired", RuleFreshRead, func(_ *model, r []Request, _ *SectionState) { r[duplicatePayment].Reply = Closed }},
		{"wrong order total", RuleWrongResult, func(_ *model, r []Request, _ *SectionState) { r[orderAfterPayment].Value++ }},
		{"corrupt ticket", RuleWrongResult, func(_ *model, r []Request, _ *SectionState) { r[ticketRead].Value++ }},
		{"malformed result", RuleWrongResult, func(_ *model, r []Request, _ *SectionState) { r[seatMapRead].Reply = Malformed }},
		{"duplicate seat row", RuleWrongResult, func(_ *model, _ []Request, s *SectionState) { s.Seats = append(s.Seats, s.Seats[0]) }},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			m := newScenario()
			test.corrupt(m, m.requests, &m.sections[0])
			require.Contains(t, m.check(t, 0).ViolatedRules(), test.rule)
		})
	}
}

func TestSoldOutNeedsCommittedHolds(t *testing.T) {
	m := newModel(1, 1)
	for range SeatsPerSection - 1 {
		m.execute(Request{Kind: Hold, SeatCount: 1})
	}
	// The last seat's pending hold never commits, so it cannot justify the refusal.
	m.record(Request{Kind: Hold, SeatCount: 1}, check.Unknown)
	m.record(Request{Kind: Hold, SeatCount: 1, Reply: SoldOut}, check.Committed)
	require.Equal(t, []check.Rule{RuleFalseSoldOut}, m.check(t, 0).ViolatedRules())

	m.requests[len(m.requests)-1].SeatCount = 2
	require.True(t, m.check(t, 0).Passed())
}

func TestClockSkewWidensIntervals(t *testing.T) {
	m := newScenario()
	m.requests[availabilityRead].Value += 3
	require.False(t, m.check(t, 0).Passed())
	require.True(t, m.check(t, requestInterval).Passed())
}

func TestIncompleteInputIsAnError(t *testing.T) {
	m := newScenario()
	checker, err := NewChecker(m.inventory, m.requests, 0)
	require.NoError(t, err)
	_, err = checker.Finish()
	require.ErrorContains(t, err, "checked 0 of 1 sections")

	_, err = NewChecker(m.inventory, append(slices.Clone(m.requests), Request{Section: 1}), 0)
	require.ErrorContains(t, err, "outside the data set")
}

func BenchmarkCheck(b *testing.B) {
	const requestCount = 10_000_000
	m := newModel(20_000, 200_000)
	m.executeRandom(rand.New(rand.NewPCG(1, 0)), requestCount, 20*requestInterval)
	for b.Loop() {
		require.True(b, m.check(b, 0).Passed())
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/requestCount, "ns/request")
}

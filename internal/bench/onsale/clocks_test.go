package onsale

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/bench/driver"
	"spate/internal/bench/refclock"
	"spate/internal/check"
	"spate/internal/check/sales"
)

const holdID = 11

// checkOnTwoClocks checks a history in which, after ten minutes, one shard holds a seat from 0 to 30 ms and another
// reads the section's counter for 30 ms from readStart. The reader's clock is off by offset, and by as much again in those ten minutes.
func checkOnTwoClocks(t *testing.T, isMeasured bool, offset, readStart time.Duration, available uint32) *check.Report {
	const holdStart, latency, networkDelay = 10 * time.Minute, 30 * time.Millisecond, time.Millisecond
	config := NewConfig(nil, t.TempDir())
	dataset := &Dataset{SectionCounts: []int32{1}, Customers: 1}
	recordShard := func(runID int32, offset, start time.Duration, r sales.Request) {
		readClock := func(elapsed time.Duration) int64 {
			return testStart.Add(elapsed + offset + time.Duration(float64(offset)*float64(elapsed)/float64(holdStart))).UnixNano()
		}
		measurements := &driver.Measurements{Options: driver.Options{ShardCount: 2}}
		for elapsed := time.Duration(0); isMeasured && elapsed < holdStart+2*time.Second; elapsed += 700 * time.Millisecond {
			measurements.Options.ClockURL = "http://reference/clock"
			measurements.ClockProbes = append(measurements.ClockProbes,
				refclock.Probe{SentAt: readClock(elapsed - networkDelay), ReferenceTime: testStart.Add(elapsed).UnixNano(), DoneAt: readClock(elapsed + networkDelay)})
		}
		recorder, err := newRecorder(config.HistoryDirectory, &runManifest{ID: runID, Dataset: dataset, Measurements: measurements})
		require.NoError(t, err)
		r.Outcome, r.SentAt, r.DoneAt = check.Committed, readClock(start), readClock(start+latency)
		recorder.record(&r)
		require.NoError(t, recorder.finish())
	}
	recordShard(1, 0, holdStart, sales.Request{ID: holdID, Kind: sales.Hold, SeatCount: 1})
	recordShard(2, offset, holdStart+readStart, sales.Request{ID: holdID + 1, Kind: sales.ReadAvailability, Value: available})

	manifests, err := readManifests(config.HistoryDirectory)
	require.NoError(t, err)
	requests, err := readRequests(config.HistoryDirectory, manifests)
	require.NoError(t, err)
	notes, err := convertToReferenceClock(manifests, requests, 0)
	require.NoError(t, err)
	checker, err := sales.NewChecker(dataset, requests, 0)
	require.NoError(t, err)
	section := &sales.SectionState{
		Available: []int32{sales.SeatsPerSection - 1},
		Holds:     []sales.HoldRow{{HoldID: holdID, Seats: []int32{0}, AmountCents: dataset.PriceCents(0, 0), Status: sales.StatusHeld}},
	}
	for seat := range int32(sales.SeatsPerSection) {
		section.Seats = append(section.Seats, sales.SeatRow{Seat: seat})
	}
	section.Seats[0].HoldID = holdID
	checker.CheckSection(section)
	order := dataset.PreloadedOrder(0)
	checker.CheckCustomers(&sales.CustomerState{End: 1, Orders: []sales.OrderRow{order}, Payments: []sales.PaymentRow{{AmountCents: order.TotalCents}}})
	report, err := checker.Finish()
	require.NoError(t, err)
	report.Notes = notes
	return report
}

func TestMeasuredClocksGiveTheVerdictOfOneClock(t *testing.T) {
	const beforeHold, afterHold = sales.SeatsPerSection, sales.SeatsPerSection - 1
	for name, test := range map[string]struct {
		offset, readStart time.Duration
		available         uint32
		isCorrect         bool
	}{
		"concurrent read on a late clock":        {-45 * time.Millisecond, 0, afterHold, true},
		"concurrent read on an early clock":      {45 * time.Millisecond, 0, beforeHold, true},
		"read that overlaps the reply by 0.5 ms": {45 * time.Millisecond, 29500 * time.Microsecond, beforeHold, true},
		"hold that overlaps the reply by 0.5 ms": {-45 * time.Millisecond, -29500 * time.Microsecond, afterHold, true},
		"read that is stale by 4 ms":             {-45 * time.Millisecond, 34 * time.Millisecond, beforeHold, false},
		"read of a hold that is sent 4 ms later": {45 * time.Millisecond, -34 * time.Millisecond, afterHold, false},
	} {
		t.Run(name, func(t *testing.T) {
			measured := checkOnTwoClocks(t, true, test.offset, test.readStart, test.available)
			require.Equal(t, test.isCorrect, measured.Passed(), measured.String())
			require.Contains(t, measured.String(), "2 processes measured offsets")
			if !test.isCorrect {
				require.Equal(t, []check.Rule{sales.RuleFreshRead}, measured.ViolatedRules())
				require.Contains(t, measured.String(), fmt.Sprintf("hold id=%d", holdID))
			}

			unmeasured := checkOnTwoClocks(t, false, test.offset, test.readStart, test.available)
			require.Equal(t, !test.isCorrect, unmeasured.Passed(), "the clocks must be far enough apart to reverse the verdict")
			require.Contains(t, unmeasured.String(), "assumes that their clocks are within --clock-skew=0s")
		})
	}
}

func TestConversionReportsUnreliableClocks(t *testing.T) {
	convertRuns := func(clockURLs ...string) ([]string, error) {
		var manifests []*runManifest
		var requests []sales.Request
		for _, clockURL := range clockURLs {
			// The reference clock stands still between the probes.
			probes := []refclock.Probe{{SentAt: 0, DoneAt: 1}, {SentAt: 1000, DoneAt: 1001}}
			measurements := &driver.Measurements{Options: driver.Options{ClockURL: clockURL}, ClockProbes: probes}
			manifests, requests = append(manifests, &runManifest{RequestCount: 1, Measurements: measurements}), append(requests, sales.Request{})
		}
		return convertToReferenceClock(manifests, requests, 0)
	}
	notes, err := convertRuns("http://first/clock")
	require.NoError(t, err)
	require.Contains(t, fmt.Sprint(notes), "1 clocks exceeded")
	_, err = convertRuns("http://first/clock", "http://second/clock")
	require.ErrorContains(t, err, "expected one reference clock")
}

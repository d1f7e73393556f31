package onsale

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/bench/driver"
	"spate/internal/bench/pgtest"
	"spate/internal/bench/stats"
	"spate/internal/check"
	"spate/internal/check/sales"
)

var testStart = time.Unix(1_800_000_000, 0)

// generateRun returns the requests of one shard of config's run on a server that accepts everything.
func generateRun(config Config, dataset *Dataset, runID int32) []sales.Request {
	g := newGenerator(dataset, config.Traffic, config.Driver.Seed, runID)
	random, profile := rand.New(rand.NewPCG(uint64(runID), 0)), config.Driver.Profile
	var requests []sales.Request
	for offset := time.Duration(0); offset < profile.GetDuration(); offset += time.Duration(float64(time.Second) / profile.GetRate(offset)) {
		r, holdKey := g.generateRequest(random, driver.Arrival{Sequence: int64(len(requests) + 1), Offset: offset}, true)
		r.Outcome, r.ScheduledAt = check.Committed, testStart.Add(offset).UnixNano()
		r.SentAt, r.DoneAt = r.ScheduledAt+1, r.ScheduledAt+int64(40*time.Millisecond)
		g.observeResult(&r, holdKey, offset)
		requests = append(requests, r)
	}
	return requests
}

func newTestPlan(t *testing.T, profile driver.Profile) (Config, *Dataset) {
	config := NewConfig(nil, t.TempDir())
	config.Driver = driver.Options{Profile: profile, Seed: 7, StartAt: testStart, ShardCount: 1}
	dataset, err := planDataset(config)
	require.NoError(t, err)
	return config, dataset
}

func recordRun(t *testing.T, config Config, dataset *Dataset, runID int32, requests []sales.Request) *runManifest {
	measurements := &driver.Measurements{Options: config.Driver, Duration: config.Driver.Profile.GetDuration()}
	manifest := &runManifest{ID: runID, Dataset: dataset, Traffic: config.Traffic, Measurements: measurements}
	recorder, err := newRecorder(config.HistoryDirectory, manifest)
	require.NoError(t, err)
	for i := range requests {
		recorder.record(&requests[i])
	}
	require.NoError(t, recorder.finish())
	return manifest
}

func TestStressMixMatchesItsDefinitionAndDoesNotSellOut(t *testing.T) {
	config, dataset := newTestPlan(t, driver.Profile{BaseRate: 500, PeakRate: 8000, Ramp: 30 * time.Second, Hold: time.Minute})
	requests := generateRun(config, dataset, 1)
	var kindCounts [sales.KindCount]float64
	var hotCount, seatCount float64
	hotShows, taken, closed := map[int32]bool{}, map[[2]int32]int{}, map[int64]bool{}
	for _, r := range requests {
		kindCounts[r.Kind]++
		if r.IsHot {
			hotCount++
			hotShows[r.Show] = true
		}
		section := [2]int32{r.Show, r.Section}
		if r.Kind == sales.Hold {
			seatCount += float64(r.SeatCount)
			taken[section] += int(r.SeatCount)
			require.LessOrEqual(t, taken[section], sales.SeatsPerSection)
		} else if r.Kind > sales.Hold && !closed[r.HoldID] {
			closed[r.HoldID] = true
			if r.Kind != sales.Pay {
				taken[section] -= int(r.SeatCount)
			}
		}
	}
	total := float64(len(requests))
	require.InEpsilon(t, config.Driver.Profile.CountRequests(), total, 0.01)
	require.InDelta(t, 0.25, kindCounts[sales.Hold]/total, 0.002)
	require.InDelta(t, 0.15, kindCounts[sales.Pay]/total, 0.002)
	require.InDelta(t, 0.10, (kindCounts[sales.Release]+kindCounts[sales.Expire])/total, 0.002)
	require.Greater(t, kindCounts[sales.ReadTicket]/total, 0.01)
	require.InDelta(t, meanSeatsPerHold, seatCount/kindCounts[sales.Hold], 0.02)
	require.InDelta(t, 0.30, hotCount/total, 0.01)
	require.Len(t, hotShows, 3)
}

func TestDecksAreComplete(t *testing.T) {
	for mix := range kindWeights {
		require.Len(t, newGenerator(&Dataset{}, Traffic{Mix: mix}, 1, 1).deck, deckSize)
	}
}

func TestZipfDrawsMatchItsProbabilities(t *testing.T) {
	const count, drawCount = 10, 100_000
	random := rand.New(rand.NewPCG(1, 0))
	for _, exponent := range []float64{0, 0.8, 1, 2} {
		z := newZipf(count, exponent)
		var shares [count]float64
		for range drawCount {
			shares[scatterRank(z.drawRank(random), count)] += 1.0 / drawCount
		}
		for rank := range count {
			require.InDelta(t, z.getProbability(rank), shares[scatterRank(rank, count)], 0.01)
		}
	}
}

func TestHistoryRoundTripAndCorruption(t *testing.T) {
	config, dataset := newTestPlan(t, driver.NewSteadyProfile(10_000, 5*time.Second))
	expected := generateRun(config, dataset, 1)
	for i := range expected {
		r := &expected[i]
		r.Value, r.RetryCount, r.Reply = uint32(i)*2654435761, uint16(i), sales.Reply(i%5)
		for seat := range r.SeatCount {
			if r.Kind == sales.Hold {
				r.Seats[seat] = uint16(i % sales.SeatsPerSection)
			}
		}
	}
	path := recordRun(t, config, dataset, 1, expected).getPath(config.HistoryDirectory, ".requests")
	manifests, err := readManifests(config.HistoryDirectory)
	require.NoError(t, err)
	actual, err := readRequests(config.HistoryDirectory, manifests)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	require.NoError(t, os.Truncate(path, 1_000_000))
	_, err = readRequests(config.HistoryDirectory, manifests)
	require.ErrorContains(t, err, "truncated or corrupt")
}

func TestShardsMerge(t *testing.T) {
	config, dataset := newTestPlan(t, driver.NewSteadyProfile(1000, 10*time.Second))
	config.Driver.ShardCount = 2
	recordRun(t, config, dataset, 1, generateRun(config, dataset, 1))
	_, err := ReadResult(config.HistoryDirectory)
	require.ErrorContains(t, err, "1 of the last run's 2 shards")

	recordRun(t, config, dataset, 2, generateRun(config, dataset, 2))
	result, err := ReadResult(config.HistoryDirectory)
	require.NoError(t, err)
	require.NoError(t, result.Err())
	require.InDelta(t, 2000, result.Goodput, 1)
	require.EqualValues(t, 40_000, result.WorstClass.WorstWindowP99)
	require.Equal(t, slices.Repeat([]stats.Latency{40_000}, 6), result.WindowP99s)
	require.EqualValues(t, 40_000, result.LongestOutages[0].Duration)
}

func TestWindowBelowAFloorVoidsTheRun(t *testing.T) {
	for _, rejectedKind := range []sales.Kind{sales.Hold, sales.Pay} {
		config, dataset := newTestPlan(t, driver.NewSteadyProfile(1000, time.Minute))
		requests := generateRun(config, dataset, 1)
		for i := 20_000; i < 24_000; i++ {
			if requests[i].Kind == rejectedKind {
				requests[i].Reply = sales.Closed
			}
		}
		recordRun(t, config, dataset, 1, requests)
		result, err := ReadResult(config.HistoryDirectory)
		require.NoError(t, err)
		require.ErrorContains(t, result.Err(), "void")
	}
}

func TestSchemaFilesAreReadWhole(t *testing.T) {
	require.Len(t, library.GetDefinitions("sql/schema.sql", "sql/bookkeeping.sql"), 11)
	require.Len(t, ormLibrary.GetDefinitions("sql/schema.sql", "sql/functions.sql"), 8+16+3)
	require.Len(t, library.GetDefinitions("sql/functions.sql"), 3)
}

func TestOnPostgreSQL(t *testing.T) {
	config := NewConfig(pgtest.NewEndpoints(t), t.TempDir())
	config.Driver = driver.Options{Profile: driver.NewSteadyProfile(1000, pgtest.RunDuration), ConnectionCount: 8}
	config.Sizes.ShowCount, config.Sizes.CustomerCount, config.Sizes.MaxSeats = 2, 100, sales.SeatsPerSection
	checkHistory := func() *check.Report {
		report, err := Check(t.Context(), config)
		require.NoError(t, err)
		return report
	}
	for _, config.Traffic.Mix = range []Mix{MixRealistic, MixStress} {
		_, err := Load(t.Context(), config)
		require.NoError(t, err)
		for _, config.Traffic.Style = range []Style{StyleFunctions, StyleInteractive, StyleFunctions} {
			result, err := Run(t.Context(), config)
			require.NoError(t, err)
			require.NoError(t, result.Summary.Err())
		}
		report := checkHistory()
		require.True(t, report.Passed(), report.String())
	}

	require.NoError(t, config.Endpoints.RunScript(t.Context(), "UPDATE sections SET available = available + 1"))
	require.Equal(t, []check.Rule{sales.RuleCounter}, checkHistory().ViolatedRules())
	require.NoError(t, config.Endpoints.RunScript(t.Context(), "INSERT INTO onsale_runs VALUES (0)"))
	_, err := Check(t.Context(), config)
	require.ErrorContains(t, err, "not in the history")
}

func TestLoadKeepsAnApplicationsTables(t *testing.T) {
	config := NewConfig(pgtest.NewEndpoints(t), t.TempDir())
	require.NoError(t, config.Endpoints.RunScript(t.Context(), "CREATE TABLE orders (own_column int)"))
	for range 2 {
		_, err := Load(t.Context(), config)
		require.ErrorContains(t, err, "already exists")
	}
	require.NoError(t, config.Endpoints.RunScript(t.Context(), "SELECT own_column FROM orders"))
}

func TestLoadKeepsObjectsThatReplacedThoseOfAnEarlierRun(t *testing.T) {
	for replacement, check := range map[string]string{
		"DROP TABLE tickets; CREATE TABLE tickets (own_column int)":                                                         "SELECT own_column FROM tickets",
		"DROP FUNCTION release_hold; CREATE FUNCTION release_hold(int, int, bigint, text) RETURNS point RETURN point(1, 2)": "SELECT (release_hold(1, 1, 1, ''))[0]",
	} {
		config := NewConfig(pgtest.NewEndpoints(t), t.TempDir())
		dataset, err := planDataset(config)
		require.NoError(t, err)
		for range 2 {
			require.NoError(t, createSchema(t.Context(), config.Endpoints, dataset))
		}
		require.NoError(t, config.Endpoints.RunScript(t.Context(), replacement))
		require.ErrorContains(t, createSchema(t.Context(), config.Endpoints, dataset), "already exists")
		require.NoError(t, config.Endpoints.RunScript(t.Context(), check, "SELECT FROM orders"))
	}
}

func TestLoadKeepsRenamedTableAndOverloads(t *testing.T) {
	config := NewConfig(pgtest.NewEndpoints(t), t.TempDir())
	dataset, err := planDataset(config)
	require.NoError(t, err)
	require.NoError(t, createSchema(t.Context(), config.Endpoints, dataset))
	require.NoError(t, config.Endpoints.RunScript(t.Context(), "DROP TABLE payments", "CREATE FUNCTION hold_seats(text) RETURNS int RETURN 1"))
	require.NoError(t, createSchema(t.Context(), config.Endpoints, dataset))
	require.NoError(t, config.Endpoints.RunScript(t.Context(), "ALTER TABLE tickets RENAME TO saved_tickets"))
	_ = createSchema(t.Context(), config.Endpoints, dataset) // Its constraints keep their names and references, so this may fail.
	require.NoError(t, config.Endpoints.RunScript(t.Context(), "SELECT hold_seats('a'::text) FROM saved_tickets"))
}

func TestChainsCoverEveryRowOnce(t *testing.T) {
	for _, partitionCount := range []int{0, 7, 4000} {
		config := NewConfig(nil, "")
		config.Sizes.MinRowCount, config.Sizes.CustomerCount, config.Sizes.PartitionCount = 2_000_000, 20_011, partitionCount
		dataset, err := planDataset(config)
		require.NoError(t, err)
		require.GreaterOrEqual(t, dataset.CountRows(), config.Sizes.MinRowCount)
		require.Less(t, dataset.CountRows(), config.Sizes.MinRowCount+int64(dataset.ShowCount())*(sales.SeatsPerSection+1))

		l := newLoader(dataset, config)
		l.planShows()
		const shardCount = 3
		for shardIndex := range shardCount {
			l.planShard(shardIndex, shardCount)
		}
		require.Equal(t, dataset.CountRows(), l.totalRowCount)
		nextTicketOwner := int32(0)
		for _, b := range slices.Concat(l.planChains()...) {
			if b.statementName == "copy_tickets" {
				require.Equal(t, nextTicketOwner, b.start)
				nextTicketOwner = b.end
			}
		}
		require.Equal(t, dataset.Customers, nextTicketOwner)
	}
}

func TestRunNeedsEveryShardFilled(t *testing.T) {
	config := NewConfig(pgtest.NewEndpoints(t), t.TempDir())
	config.Sizes.ShowCount, config.Sizes.CustomerCount, config.Sizes.MaxSeats = 4, 100, sales.SeatsPerSection
	require.NoError(t, Create(t.Context(), config))
	config.Driver.ShardCount = 2
	for config.Driver.ShardIndex = range config.Driver.ShardCount {
		_, err := readDataset(t.Context(), config.Endpoints)
		require.ErrorContains(t, err, "incomplete")
		_, err = Fill(t.Context(), config)
		require.NoError(t, err)
	}
	_, err := readDataset(t.Context(), config.Endpoints)
	require.NoError(t, err)
}

func TestViolationThatSecondScanLacksIsAnErrorAndNoVerdict(t *testing.T) {
	for failingScanCount, expectedErr := range []error{nil, errNotQuiescent, nil} {
		scanCount := 0
		report, err := confirmViolations(func() (*check.Report, error) {
			report := &check.Report{}
			if scanCount++; scanCount <= failingScanCount {
				report.Addf(sales.RuleAtomicity, "scan_count=%d", scanCount)
			}
			return report, nil
		})
		require.ErrorIs(t, err, expectedErr)
		require.Equal(t, failingScanCount == 0, err == nil && report.Passed())
	}
}

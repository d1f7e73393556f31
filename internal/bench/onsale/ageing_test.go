package onsale

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/bench/driver"
	"spate/internal/bench/pgtest"
	"spate/internal/check/sales"
)

func TestLoadHasSeatsForEarlierSalesAndNight(t *testing.T) {
	config, fresh := newTestPlan(t, driver.NewSteadyProfile(50_000, time.Minute))
	config.Sizes.ShowCount = 8
	config.Ageing = Ageing{SaleCount: 3, NightDuration: 2 * time.Minute}
	aged, err := planDataset(config)
	require.NoError(t, err)
	require.InEpsilon(t, 6*fresh.CountSeats(), aged.CountSeats(), 0.2)
}

func TestAgedDatabasePassesCheck(t *testing.T) {
	for _, schema := range []Schema{SchemaKeyed, SchemaORM} {
		config := NewConfig(pgtest.NewEndpoints(t), t.TempDir())
		config.Schema, config.Ageing = schema, Ageing{SaleCount: 2, NightDuration: pgtest.RunDuration / 4}
		config.Driver = driver.Options{Profile: driver.NewSteadyProfile(200, pgtest.RunDuration/4), ConnectionCount: 4}
		config.Sizes.ShowCount, config.Sizes.CustomerCount, config.Sizes.MaxSeats, config.Sizes.TicketCount = 2, 100, sales.SeatsPerSection, 3
		_, err := Load(t.Context(), config)
		require.NoError(t, err)
		runCount := 0
		countRun := func(*Result) { runCount++ }
		require.NoError(t, RunEarlierSales(t.Context(), config, countRun))
		byteCount, err := RunNight(t.Context(), config, countRun)
		require.NoError(t, err)
		require.EqualValues(t, 300*config.Sizes.TicketBytes, byteCount)
		require.Equal(t, 3, runCount)
		report, err := Check(t.Context(), config)
		require.NoError(t, err)
		require.True(t, report.Passed(), report.String())

		require.NoError(t, config.Endpoints.RunScript(t.Context(), "UPDATE tickets SET document = 'x'"))
		_, err = scanTickets(t.Context(), config.Endpoints, 0)
		require.ErrorContains(t, err, "have 300 bytes")
		_, err = scanTickets(t.Context(), config.Endpoints, time.Nanosecond)
		require.NoError(t, err, "the scan ends before its first statement")
	}
}

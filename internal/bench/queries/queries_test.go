package queries

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/bench/pgtest"
)

func newSmallConfig(t *testing.T) Config {
	config := NewConfig(pgtest.NewEndpoints(t))
	config.RowCounts, config.Duration, config.SaleRate, config.WriterCount = []int{minRowCount}, 200*time.Millisecond, 200, 4
	return config
}

func TestEveryScenarioPassesOnPostgres(t *testing.T) {
	results, err := Run(t.Context(), newSmallConfig(t))
	require.NoError(t, err)
	require.Len(t, results, len(ListScenarioNames()))
	for _, result := range results {
		require.NotEmpty(t, result.Figures, result.Scenario)
	}
}

func TestWrongResultFailsTheRun(t *testing.T) {
	config := newSmallConfig(t)
	config.Scenarios = []string{"sale", "report"}
	config.OnResult = func(Result) {
		require.NoError(t, config.Endpoints.RunScript(t.Context(), "UPDATE query_seats SET code = code + 1", "DELETE FROM query_sections WHERE section_id = 0"))
	}
	results, err := Run(t.Context(), config)
	require.ErrorIs(t, err, ErrWrongResult)
	require.Empty(t, results[0].Error)
	for _, result := range results[1:] {
		require.Contains(t, result.Error, ErrWrongResult.Error(), result.Scenario)
	}
}

func TestInvalidConfigIsRefused(t *testing.T) {
	for message, change := range map[string]func(*Config){
		`scenario="reports"`: func(c *Config) { c.Scenarios = []string{"reports"} },
		"rows=[10]":          func(c *Config) { c.RowCounts = []int{10} },
		"streams=0":          func(c *Config) { c.StreamCount = 0 },
	} {
		config := NewConfig(nil)
		change(&config)
		_, err := Run(t.Context(), config)
		require.ErrorContains(t, err, message)
	}
}

package onsale

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/bench/driver"
	"spate/internal/bench/pgtest"
	"spate/internal/check"
	"spate/internal/check/sales"
)

func TestORMSchemaOnPostgreSQL(t *testing.T) {
	config := NewConfig(pgtest.NewEndpoints(t), t.TempDir())
	config.Schema = SchemaORM
	config.Driver = driver.Options{Profile: driver.NewSteadyProfile(500, pgtest.RunDuration), ConnectionCount: 4}
	config.Sizes.ShowCount, config.Sizes.CustomerCount, config.Sizes.MaxSeats = 2, 60, sales.SeatsPerSection
	execute := func(sql string) { require.NoError(t, config.Endpoints.RunScript(t.Context(), sql)) }
	checkHistory := func() *check.Report {
		report, err := Check(t.Context(), config)
		require.NoError(t, err)
		return report
	}
	_, err := Load(t.Context(), config)
	require.NoError(t, err)
	for _, config.Traffic.Style = range []Style{StyleFunctions, StyleInteractive, StyleFunctions} {
		execute("UPDATE holds SET expires_at = now() WHERE status = 'held'")
		result, err := Run(t.Context(), config)
		require.NoError(t, err)
		require.NoError(t, result.Summary.Err())
	}
	report := checkHistory()
	require.True(t, report.Passed(), report.String())

	execute("UPDATE shows SET available = available + 1")
	require.Equal(t, []check.Rule{sales.RuleCounter}, checkHistory().ViolatedRules())
	execute("UPDATE shows SET available = available - 1; UPDATE seats SET status = 'held' WHERE status = 'sold'")
	require.Equal(t, []check.Rule{sales.RuleAtomicity}, checkHistory().ViolatedRules())
	execute("UPDATE holds SET status = 'released' WHERE status = 'expired'")
	require.Contains(t, checkHistory().ViolatedRules(), sales.RuleLostCommit)
}

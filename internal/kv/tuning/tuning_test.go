package tuning

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachSwitchAffectsOnlyItsOwnSetting(t *testing.T) {
	for member := range switchCount {
		switches := NewSwitches(member)
		require.Equal(t, []Switch{member}, switches.ListMembers())
		require.NotContains(t, []string{"No", "Low"}, member.String(), "switch %d has no name", member)
		for o := range optimizationCount {
			require.Equal(t, member != Disable(o), switches.IsEnabled(o))
		}
		for threshold := range thresholdCount {
			value := switches.GetThreshold(threshold, 1<<20)
			require.Positive(t, value)
			require.Equal(t, member == threshold.getSwitch(), value < 1<<20)
		}
	}
}

func TestDisableAllLowersNoThreshold(t *testing.T) {
	require.Equal(t, DrawSwitches(rand.New(rand.NewPCG(1, 1)), 1, 0), DisableAll())
	require.Len(t, DisableAll().ListMembers(), int(optimizationCount))
}

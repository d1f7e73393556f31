package admin

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/cluster/activity"
	"spate/internal/controller"
	"spate/internal/kv/keys"
)

func TestHotKeyIsSummedOverItsPartitions(t *testing.T) {
	parse := func(text string) []byte {
		route, err := keys.ParseRoute(text)
		require.NoError(t, err)
		return route
	}
	var partitions []*controller.PartitionStatus
	bounds := []string{"/16", "/16/326", "/16/326/16", "/16/326/20", "/16/327", "/17"}
	for index, load := range []float64{3, 1, 1, 1, 4} {
		partitions = append(partitions, &controller.PartitionStatus{Range: &cluster.Range{Start: parse(bounds[index]), End: parse(bounds[index+1])}, Load: load})
	}
	partitions[4].HottestRoute, partitions[4].HottestShare = parse("/16/400/2"), 0.25
	assert.Equal(t, []HotKey{{"shows.show_id = 326", 3, 0.3, 3}, {"shows.show_id = 400", 1, 0.1, 1}},
		groupNames{16: {Column: "shows.show_id"}}.listHotKeys(partitions))
}

func TestStatementTextHasNoLiterals(t *testing.T) {
	for text, expected := range map[string]string{
		"UPDATE t1 SET card = 4111, a = $12 WHERE name = E'Ann\\'s'": "UPDATE t1 SET card = ?, a = $12 WHERE name = E...",
		"SELECT $1,$2, $x$Ann$x$":                                    "SELECT $1,$2, ...",
	} {
		assert.Equal(t, expected, convertStatement(&activity.Statement{Text: text}).Text)
	}
}

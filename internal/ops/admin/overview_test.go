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

func TestHotKeyHasItsColumnAndPartitionCount(t *testing.T) {
	parse := func(text string) []byte {
		route, err := keys.ParseRoute(text)
		require.NoError(t, err)
		return route
	}
	list := &controller.PartitionList{HotKeys: []*controller.HotKey{{Prefix: parse("/16/326"), Share: 0.3}, {Prefix: parse("/16/400"), Share: 0.1}}}
	bounds := []string{"/16", "/16/326", "/16/326/16", "/16/326/20", "/16/327", "/17"}
	for index, end := range bounds[1:] {
		list.Partitions = append(list.Partitions, &controller.PartitionStatus{Range: &cluster.Range{Start: parse(bounds[index]), End: parse(end)}})
	}
	assert.Equal(t, []HotKey{{"shows.show_id = 326", 0.3, 3}, {"shows.show_id = 400", 0.1, 1}}, groupNames{16: {Column: "shows.show_id"}}.listHotKeys(list))
}

func TestHealthNamesTheHolderAtTheHeadOfALockQueue(t *testing.T) {
	getHealth := func(index keys.IndexID, waiterCount uint32) string {
		newTransaction := func(processID uint32) *activity.Transaction {
			return &activity.Transaction{Priority: uint64(processID), Statement: &activity.Statement{ProcessId: processID}}
		}
		var waits []*activity.LockWait
		for position := range waiterCount {
			key := keys.AppendPrefix(nil, index, keys.SystemGroup)
			waits = append(waits, &activity.LockWait{Key: key, Waiter: newTransaction(101 + position), Blocker: newTransaction(100 + min(position, 1))})
		}
		health := Health{State: HealthOK}
		health.addLockCause(waits)
		return health.String()
	}
	const degraded = "degraded: statements have waited more than 3 s for a lock that PID 100 holds"
	assert.Equal(t, degraded, getHealth(keys.FirstUserID, 4))
	assert.Equal(t, "ok", getHealth(keys.AdvisoryLockIndex, minAdvisoryWaiterCount-1))
	assert.Equal(t, degraded, getHealth(keys.AdvisoryLockIndex, minAdvisoryWaiterCount))
}

func TestStatementTextHasNoLiterals(t *testing.T) {
	for text, expected := range map[string]string{
		"UPDATE t1 SET card = 4111, a = $12 WHERE name = E'Ann\\'s'": "UPDATE t1 SET card = ?, a = $12 WHERE name = E...",
		"/* Ann's */ -- name: Find\n SELECT 1 /* Ann */":             "SELECT ? ...",
		"/*/ Ann /* nested */ Ann */SELECT $1":                       "SELECT $1",
		"/* Ann /* nested */ Ann":                                    "...",
		"-- Ann":                                                     "...",
		"SELECT $1,$2, $x$Ann$x$":                                    "SELECT $1,$2, ...",
	} {
		assert.Equal(t, expected, convertStatement(&activity.Statement{Text: text}).Text)
	}
}

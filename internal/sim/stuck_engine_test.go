package sim

import (
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// getEngineMutex returns the mutex that every transaction of node needs.
func getEngineMutex(node *Node) sync.Locker {
	field := reflect.ValueOf(node.Engine.Engine).Elem().FieldByName("mu")
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(sync.Locker)
}

func TestNodeWithDeadlockedEngineIsReplacedAndExits(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		stuck := s.nodes[0]
		s.write(0, 1)
		mutex, start := getEngineMutex(stuck), time.Now()
		mutex.Lock()
		defer mutex.Unlock()
		s.waitForOwner(0, stuck)
		WaitUntil(t, "the process exits", stuck.Process.IsDead)
		require.Less(t, time.Since(start), 7*time.Second)
		s.requireAmounts(1)
	})
}

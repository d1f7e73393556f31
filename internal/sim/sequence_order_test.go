package sim

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv/keys"
)

// allocatorRoute is on node 2 at the start of a scenario.
var allocatorRoute = keys.GetRoute(keys.AppendPrefix(nil, keys.SequenceAllocatorIndex, keys.SystemGroup))

// formatNextval returns a statement that runs on the node with nodeIndex, and stores the next value of the sequence numbers.
func formatNextval(nodeIndex int) string {
	return fmt.Sprintf("UPDATE counters SET total = nextval('numbers') WHERE id = %d RETURNING total", nodeIndex)
}

func (s sqlSession) requireInteger(script string) int64 {
	s.t.Helper()
	value, err := strconv.ParseInt(strings.Trim(s.requireRows(script), "[]"), 10, 64)
	require.NoError(s.t, err)
	return value
}

func TestValuesOfOneSessionIncrease(t *testing.T) {
	for _, cache := range []string{"1", "2"} {
		runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
			session, other, previous := s.openSession("CREATE SEQUENCE numbers CACHE "+cache), s.openSession(), int64(0)
			for index := range 30 {
				other.requireRows(formatNextval((2*index + 1) % len(s.nodes)))
				session.requireRows("BEGIN")
				value := session.requireInteger(formatNextval(index % len(s.nodes)))
				require.Greater(t, value, previous, cache)
				previous = value
				session.requireRows([]string{"COMMIT", "ROLLBACK"}[index%2])
			}
			require.Less(t, previous, int64(10_000), cache)
		})
	}
}

func TestSequenceIsConsecutiveAcrossNodes(t *testing.T) {
	for options, getExpected := range map[string]func(index int64) int64{
		"":                 func(index int64) int64 { return index + 1 },
		"INCREMENT -2":     func(index int64) int64 { return -2*index - 1 },
		"MAXVALUE 7 CYCLE": func(index int64) int64 { return index%7 + 1 },
	} {
		runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
			s.openSession("CREATE SEQUENCE numbers " + options)
			takenCount := int64(0)
			for step, rowCount := range []int{1, 1, 1, 2, 1, 30, 1, 1, 5, 150, 1, 1} {
				expected := ""
				for range rowCount {
					expected += fmt.Sprintf("[%d]", getExpected(takenCount))
					takenCount++
				}
				session := s.openSession("BEGIN", fmt.Sprint("SELECT total FROM counters WHERE id = ", step%3))
				require.Equal(t, expected, session.requireRows(fmt.Sprintf("SELECT nextval('numbers') FROM generate_series(1, %d)", rowCount)), options)
				require.Equal(t, getExpected(takenCount-1), session.requireInteger("COMMIT; SELECT last_value FROM numbers"), options)
			}
		})
	}
}

func TestSequenceStaysOrderedWhenAllocatorMovesAndReturns(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		session, previous := s.openSession("CREATE SEQUENCE numbers"), int64(0)
		for _, target := range []int{0, 2, 0, 1, 2} {
			for nodeIndex := range s.nodes {
				value := session.requireInteger(formatNextval(nodeIndex))
				require.Greater(t, value, previous)
				previous = value
			}
			s.move(allocatorRoute, s.nodes[target])
		}
	})
}

func TestNextvalWaitsForNoStorageRequestOfAllocator(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		session := s.openSession("CREATE SEQUENCE numbers", formatNextval(0))
		time.Sleep(10 * time.Second)
		s.setIsolated(s.nodes[2].Process, true)
		require.EqualValues(t, 2, session.requireInteger(formatNextval(0)))
		require.False(t, s.getView().IsFenced(s.nodes[2].ID), "the statement must not wait for a successor")
	})
}

// The allocator's snapshots from before that call would ask no verifier.
func TestFirstNextvalOfOtherNodeNeedsLogWriteOfAllocator(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		session := s.openSession("CREATE SEQUENCE numbers", formatNextval(2))
		s.setIsolated(s.nodes[2].Process, true)
		require.Greater(t, session.takeValue(0), int64(128), "a value of the successor")
	})
}

func TestSuccessorOfAllocatorWaitsForViewOfEveryNode(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.openSession("CREATE SEQUENCE numbers", formatNextval(0), formatNextval(1))
		views := s.holdViews(s.nodes[0].Process)
		s.move(allocatorRoute, s.nodes[1])
		s.pauseAllControllers()
		s.openSession("SET statement_timeout = '500ms'").requireSQLState("57014", formatNextval(1))
		views.release()
		require.Greater(t, s.openSession().requireInteger(formatNextval(1)), int64(2))
	})
}

// The coordinator may be a sealed allocator, whose proof precedes the request.
func TestCommitWithoutWritesProvesFreshnessAfterNextval(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.move(allocatorRoute, s.nodes[0])
		stale := s.openSession("CREATE SEQUENCE numbers", formatNextval(0), "BEGIN", "SELECT total FROM counters WHERE id = 0")
		old := s.nodes[0]
		s.setIsolated(old.Process, true)
		commit := stale.startScript("SELECT nextval('numbers'); COMMIT")
		commit.requireBlocked(t)
		s.setIsolated(old.Process, false)
		require.NoError(t, commit.wait(t))
	})
}

func TestCursorUsesNoValueFromEarlierFetch(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		reader := s.openSession("CREATE SEQUENCE numbers", "BEGIN", "SELECT total FROM counters WHERE id = 0",
			"DECLARE numbered CURSOR FOR SELECT nextval('numbers') FROM generate_series(1, 100)", "FETCH 6 FROM numbered")
		committed := s.openSession().requireInteger(formatNextval(1))
		require.Greater(t, reader.requireInteger("FETCH 1 FROM numbered"), committed)
	})
}

func TestChangeOfCacheKeepsSequenceOrdered(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		previous := s.openSession("CREATE SEQUENCE numbers").requireInteger(formatNextval(0))
		for _, cache := range []string{"50", "1", "50", "1"} {
			value := s.openSession("ALTER SEQUENCE numbers CACHE " + cache).requireInteger(formatNextval(0))
			require.Equal(t, previous+1, value, "CACHE %s", cache)
			previous = value
		}
	})
}

func TestConcurrentValuesListsLeaveNoSequenceGap(t *testing.T) {
	for _, item := range []string{"0", "abs(0)"} {
		runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
			s.openSession("CREATE TABLE lines (id bigserial, other_id int GENERATED ALWAYS AS IDENTITY, amount int)")
			insert := "INSERT INTO lines (amount) VALUES (0)" + strings.Repeat(", ("+item+")", 999)
			var calls []pendingCall
			start := make(chan struct{})
			for index := range 6 {
				session := s.openSession("BEGIN", fmt.Sprint("SELECT total FROM counters WHERE id = ", index%2))
				calls = append(calls, startCall(func() error {
					<-start
					_, err := session.fetchRows(insert)
					_, commitErr := session.fetchRows("COMMIT")
					return errors.Join(err, commitErr)
				}))
			}
			close(start)
			for _, call := range calls {
				require.NoError(t, call.wait(t))
			}
			require.Equal(t, "[6000 6000]", s.openSession().requireRows("SELECT max(id), max(other_id) FROM lines"))
		})
	}
}

// runLockHolders lets 64 clients lock row 0 and take a value under that lock, for one second. foreignCount of them have another
// coordinator than the row's owner. It checks that the values are in the order of the lock, and returns their number.
func (s *sqlScenario) runLockHolders(foreignCount int) int {
	s.openSession(`CREATE SEQUENCE numbers;
		CREATE FUNCTION take_under_lock(first_id int, OUT lock_order int, OUT value bigint) LANGUAGE plpgsql AS $$BEGIN
			PERFORM FROM counters WHERE id = first_id FOR UPDATE;
			UPDATE counters SET total = total + 1 WHERE id = 0 RETURNING total INTO lock_order;
			value := nextval('numbers');
		END$$`, "SELECT nextval('numbers') FROM generate_series(1, 5000)")
	var mutex sync.Mutex
	var clients sync.WaitGroup
	values := map[int64]int64{}
	for index := range 64 {
		clients.Go(func() {
			session, firstID := s.openSession(), int64(0)
			if index < foreignCount {
				firstID = 1
			}
			for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); {
				if result, err := session.query("SELECT * FROM take_under_lock($1)", firstID); err == nil {
					mutex.Lock()
					values[parseInteger(result.Rows[0][0])] = parseInteger(result.Rows[0][1])
					mutex.Unlock()
				}
			}
		})
	}
	clients.Wait()
	for lockOrder := range int64(len(values)) {
		require.Greater(s.t, values[lockOrder+1], values[lockOrder], "value of holder %d", lockOrder+1)
	}
	return len(values)
}

func TestValuesFollowLockOrderAcrossCoordinators(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) { require.Greater(t, s.runLockHolders(8), 64) })
}

func TestHoldersOfContendedRowShareCallsToAllocator(t *testing.T) {
	const linkDelay = 10 * time.Millisecond
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.nodes[2].Process.DegradeLink(linkDelay, 0)
		commitCount := s.runLockHolders(0)
		t.Logf("%d commits", commitCount)
		require.Greater(t, commitCount, int(3*time.Second/linkDelay))
	})
}

package sim

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"spate/internal/base/collect"
	"spate/internal/controller"
	"spate/internal/objstore/memstore"
	"spate/internal/sql/notify"
)

// notificationListener is a connection that records the payloads of its notifications.
type notificationListener struct {
	*pgconn.PgConn
	payloads []string
}

func startListener(t *testing.T, c *Cluster, proxy *Proxy, script string) *notificationListener {
	config, err := pgconn.ParseConfig(connectionString)
	require.NoError(t, err)
	l := &notificationListener{}
	config.OnNotification = func(_ *pgconn.PgConn, n *pgconn.Notification) { l.payloads = append(l.payloads, n.Payload) }
	c.NewProcess("listener").configureDialing(config, proxy)
	l.PgConn, err = pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	l.mustRun(t, script)
	return l
}

func (l *notificationListener) mustRun(t *testing.T, script string) {
	_, err := l.Exec(t.Context(), script).ReadAll()
	require.NoError(t, err, script)
}

// takePayloads returns those that arrive until none has for timeout.
func (l *notificationListener) takePayloads(ctx context.Context, timeout time.Duration) (payloads []string, err error) {
	for err == nil {
		waitCtx, cancel := context.WithTimeout(ctx, timeout)
		err = l.WaitForNotification(waitCtx)
		cancel()
	}
	if payloads, l.payloads = l.payloads, nil; pgconn.Timeout(err) {
		return payloads, nil
	}
	return payloads, err
}

func (l *notificationListener) requirePayloads(t *testing.T, expected ...string) {
	t.Helper()
	payloads, err := l.takePayloads(t.Context(), 2*time.Second)
	require.NoError(t, err)
	require.Equal(t, expected, payloads)
}

func TestNotificationsFollowTransactions(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		sender := s.openSession("NOTIFY jobs, 'before LISTEN'")
		l := startListener(t, s.Cluster, s.StartProxy(), "LISTEN jobs; NOTIFY jobs, 'own'; BEGIN; SAVEPOINT s; LISTEN undone; ROLLBACK TO s; COMMIT")
		l.mustRun(t, "BEGIN; LISTEN aborted; UNLISTEN jobs; ROLLBACK")
		l.requirePayloads(t, "own")

		sender.mustRunScript("BEGIN; NOTIFY jobs, 'a'; NOTIFY undone, 'x'; NOTIFY aborted, 'x'; SAVEPOINT s; NOTIFY jobs, 'b'; NOTIFY jobs, 'c'; ROLLBACK TO s")
		sender.mustRunScript("SELECT pg_notify('jobs', payload) FROM unnest('{c, a, NULL}'::text[]) payload")
		sender.mustRunScript("DO $$ BEGIN NOTIFY jobs, 'caught'; RAISE division_by_zero; EXCEPTION WHEN division_by_zero THEN NOTIFY jobs, 'd'; END $$")
		s.client.mustRunScript("NOTIFY jobs, 'committed first'; BEGIN; COMMIT; BEGIN; NOTIFY jobs, 'rolled back'; ROLLBACK")
		l.requirePayloads(t, "committed first")
		sender.mustRunScript("COMMIT")
		l.requirePayloads(t, "a", "c", "", "d")

		l.mustRun(t, "BEGIN")
		sender.mustRunScript("SELECT pg_notify('jobs', 'held')")
		l.requirePayloads(t)
		l.mustRun(t, "COMMIT")
		l.requirePayloads(t, "held")

		sender.mustRunScript("CREATE DATABASE other")
		other := sender.connectToDatabase("other")
		_, err := other.Exec(t.Context(), "NOTIFY jobs, 'other database'").ReadAll()
		require.NoError(t, cmp.Or(err, other.Close(t.Context())))
		l.requirePayloads(t)

		for _, command := range []string{"UNLISTEN jobs", "UNLISTEN *", "DISCARD ALL"} {
			l.mustRun(t, command)
			sender.mustRunScript("NOTIFY jobs, 'unheard'")
			l.mustRun(t, "LISTEN jobs")
			sender.mustRunScript("NOTIFY jobs, 'heard'")
			l.requirePayloads(t, "heard")
		}
		sender.requireSQLState("22023", "SELECT pg_notify('', 'a')")
		sender.requireSQLState("22023", "SELECT pg_notify('jobs', repeat('a', 8000))")
		sender.requireSQLState("54000", "SELECT pg_notify('jobs', n || repeat('a', 7000)) FROM generate_series(1, 3000) n")
		sender.requireSQLState("0A000", "BEGIN READ ONLY; NOTIFY jobs")
	})
}

func TestUnlistenFollowsEarlierNotifications(t *testing.T) {
	for _, command := range []string{"UNLISTEN jobs", "UNLISTEN *", "DISCARD ALL", "NOTIFY jobs, 'later'; UNLISTEN jobs"} {
		t.Run(command, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				l := startListener(t, s.Cluster, s.proxy, "LISTEN jobs; LISTEN other")
				l.mustRun(t, "NOTIFY jobs, 'earlier'")
				l.mustRun(t, command)
				require.Equal(t, []string{"earlier"}, l.payloads)
				s.openSession("NOTIFY jobs, 'last'")
				l.requirePayloads(t, "earlier")
			})
		})
	}
}

func TestListenerReceivesAfterMessagesThatStartNoTransaction(t *testing.T) {
	for _, message := range []pgproto3.FrontendMessage{&pgproto3.CopyDone{}, &pgproto3.Flush{}, &pgproto3.Close{ObjectType: 'S', Name: "absent"}} {
		t.Run(fmt.Sprintf("%T", message), func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				l := startListener(t, s.Cluster, s.proxy, "LISTEN jobs")
				l.Frontend().Send(message)
				require.NoError(t, l.Frontend().Flush())
				s.openSession("NOTIFY jobs, 'a'")
				l.requirePayloads(t, "a")
			})
		})
	}
}

func TestNotificationsAreRefusedOnlyDuringBacklog(t *testing.T) {
	markParallel(t)
	notifyBytes := func(byteCount int) string {
		return fmt.Sprintf("SELECT count(pg_notify('jobs', g || repeat('x', 7000))) FROM generate_series(1, %d) g, counters WHERE id = 1", byteCount/7000)
	}
	t.Run("without listener", func(t *testing.T) {
		runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
			sender := s.openSession()
			for start := time.Now(); time.Since(start) < 13*time.Second; {
				sender.requireRows(notifyBytes(170_000))
			}
		})
	})
	t.Run("overload", func(t *testing.T) {
		runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
			sender, isSlow := s.openSession(notifyBytes(6<<20)), atomic.Bool{}
			isSlow.Store(true)
			s.AddStoreHook(func(_ *Process, request memstore.Request) error {
				if isSlow.Load() && request.Phase == memstore.BeforeEffect && len(request.Data) > 0 {
					time.Sleep(600 * time.Millisecond)
				}
				return nil
			})
			var err error
			start := time.Now()
			for ; err == nil && time.Since(start) < time.Minute; time.Sleep(100 * time.Millisecond) {
				_, err = sender.fetchRows(notifyBytes(7000))
			}
			require.Greater(t, time.Since(start), 9*time.Second)
			require.Equal(t, "54000", getSQLState(err))
			isSlow.Store(false)
			time.Sleep(10 * time.Second)
			for id := range 3 {
				sender.requireRows(fmt.Sprint("SELECT pg_notify('jobs', '') FROM counters WHERE id = ", id))
			}
		})
	})
}

func TestListenerInTransactionLosesItsConnectionWhenTooFarBehind(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		stalled := startListener(t, s.Cluster, s.proxy, "BEGIN; LISTEN jobs; COMMIT; BEGIN")
		for range 5 {
			s.client.mustRunScript("SELECT count(pg_notify('jobs', n || repeat('a', 7000))) FROM generate_series(1, 1000) n")
		}
		_, err := stalled.takePayloads(t.Context(), time.Minute)
		require.Equal(t, "57P01", getSQLState(err))
	})
}

func TestListenerLosesItsConnectionIfItsProxyMissesNotifications(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		sender, connected, isolatedProxy := s.openSession(), startListener(t, s.Cluster, s.proxy, "LISTEN jobs"), s.StartProxy()
		isolated := startListener(t, s.Cluster, isolatedProxy, "LISTEN jobs")
		nodes := collect.Map(s.nodes, func(node *Node) *Process { return node.Process })
		isolatedProxy.SetTwoWayCuts(nodes, true)
		for range 1100 { // more batches than are retained
			sender.mustRunScript("NOTIFY jobs")
			require.NoError(t, connected.WaitForNotification(t.Context()))
		}
		isolatedProxy.SetTwoWayCuts(nodes, false)
		payloads, err := isolated.takePayloads(t.Context(), time.Minute)
		require.Equal(t, "57P01", getSQLState(err))
		require.LessOrEqual(t, len(payloads), 1) // a reply may have been in the network
	})
}

// Each sender increments a counter and sends its value, so the commit order is that of the payloads.
func TestNotificationsArriveOnceAndInCommitOrderUnderFaults(t *testing.T) {
	const seed = 1
	Run(t, Options{Seed: seed, NodeCount: 3, LogRetention: controller.DefaultLogRetention}, func(t *testing.T, c *Cluster) {
		c.StartProxy()
		newClient := func() *sqlClient { return newSQLClient(t, c, rand.New(rand.NewPCG(seed, 0))) }
		newClient().mustRunScript("CREATE TABLE counters (id int PRIMARY KEY, total int); INSERT INTO counters VALUES (0, 0)")
		listeners := map[*Proxy]*notificationListener{}
		for range 3 {
			proxy := c.StartProxy()
			listeners[proxy] = startListener(t, c, proxy, "LISTEN totals")
		}
		var senders sync.WaitGroup
		deadline := time.Now().Add(10 * time.Second)
		for index := range uint64(4) {
			sender := newSQLClient(t, c, rand.New(rand.NewPCG(seed, index)))
			senders.Go(func() {
				for ; time.Now().Before(deadline); time.Sleep(30 * time.Millisecond) {
					_, _ = sender.query("WITH changed AS (UPDATE counters SET total = total + 1 RETURNING total) SELECT pg_notify('totals', total::text) FROM changed")
				}
			})
		}
		c.InjectFaults(seed, time.Until(deadline), func(*rand.Rand) []byte { return notify.GetRoute() })
		senders.Wait()
		var expected []string
		for total := range parseInteger(newClient().mustRunScript("SELECT total FROM counters")[0].Rows[0][0]) {
			expected = append(expected, fmt.Sprint(total+1))
		}
		for proxy, l := range listeners {
			payloads, err := l.takePayloads(t.Context(), 15*time.Second)
			if proxy.IsDead() {
				require.Equal(t, strings.Join(expected[:len(payloads)], " "), strings.Join(payloads, " "))
			} else {
				require.NoError(t, err)
				require.Equal(t, expected, payloads)
			}
		}
	})
}

func TestIdleListenerCausesNoLogWritesAndCanBeEnded(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		terminated := startListener(t, s.Cluster, s.proxy, "LISTEN jobs")
		expiring := startListener(t, s.Cluster, s.proxy, "LISTEN jobs; SET idle_session_timeout = '25s'")
		s.client.mustRunScript("NOTIFY jobs, 'first'")
		terminated.requirePayloads(t, "first")
		time.Sleep(5 * time.Second)
		countSlots := func() (total uint64) {
			for _, node := range s.nodes {
				total += node.GetDurableSlot()
			}
			return total
		}
		slotCount := countSlots()
		time.Sleep(10 * time.Second)
		require.Less(t, countSlots()-slotCount, uint64(10))
		s.client.mustRunScript(fmt.Sprintf("SELECT pg_terminate_backend(%d)", terminated.PID()))
		_, err := terminated.takePayloads(t.Context(), time.Minute)
		require.Equal(t, "57P01", getSQLState(err))
		_, err = expiring.takePayloads(t.Context(), time.Minute)
		require.Equal(t, "57P05", getSQLState(err))
	})
}

func TestNotificationFollowsThatOfHolderOfBufferedLock(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		const update = "UPDATE counters SET total = total + 1 WHERE id = 0; UPDATE counters SET total = total + 1 WHERE id = 1"
		waiter, holder := s.openSession(update, update, update), s.openSession() // A delta is buffered once it has applied.
		listenerProxy := s.StartProxy()
		l := startListener(t, s.Cluster, listenerProxy, "LISTEN jobs")
		time.Sleep(convergenceDelay)
		holder.requireRows("BEGIN; SELECT FROM counters WHERE id = 1 FOR UPDATE")
		listenerProxy.Pause(false) // one batch then takes both notifications
		time.Sleep(1100 * time.Millisecond)
		sender := s.nodes[0].Process
		s.network.update(func() {
			sender.link = degradedLink{delay: 200 * time.Millisecond, receivers: []*Process{s.nodes[1].Process}}
		})
		call := waiter.startScript(update + "; NOTIFY jobs, 'waiter'")
		time.Sleep(50 * time.Millisecond)
		holder.requireRows("NOTIFY jobs, 'holder'; COMMIT")
		require.NoError(t, call.wait(t))
		listenerProxy.Resume()
		l.requirePayloads(t, "holder", "waiter")
	})
}

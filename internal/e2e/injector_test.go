//go:build faults

package e2e

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"

	"spate/internal/base/ctxtime"
	"spate/internal/bench/pgclient"
	"spate/internal/ops/admin"
)

const (
	pauseDuration                = 15 * time.Second
	minFaultNodes, maxFaultNodes = 3, 8
)

var errNoTarget = errors.New("no target is available")

// fault is one disturbance. inject returns once it is over; an error means that it did not take place.
type fault struct {
	name   string
	inject func(ctx context.Context, random *rand.Rand) error
}

// faultGroup is a set of faults that run one at a time. Those of different groups overlap.
type faultGroup struct {
	meanGap time.Duration
	faults  []fault
}

// injector disturbs a cluster at random, and counts what it did.
type injector struct {
	cluster *Cluster
	admin   *admin.Client

	mutex                        sync.Mutex
	injectedCounts, failedCounts map[string]int
}

func newInjector(c *Cluster) *injector {
	return &injector{cluster: c, admin: c.NewAdminClient(), injectedCounts: map[string]int{}, failedCounts: map[string]int{}}
}

func (i *injector) listGroups() []faultGroup {
	signalOne := func(role string, signal syscall.Signal) func(context.Context, *rand.Rand) error {
		return func(ctx context.Context, random *rand.Rand) error {
			process, err := pickElement(random, i.listPIDs(role))
			return errors.Join(err, i.signal(ctx, signal, process))
		}
	}
	signalAll := func(role string, signal syscall.Signal) func(context.Context, *rand.Rand) error {
		return func(ctx context.Context, _ *rand.Rand) error { return i.signal(ctx, signal, i.listPIDs(role)...) }
	}
	signalActive := func(signal syscall.Signal) func(context.Context, *rand.Rand) error {
		return func(ctx context.Context, random *rand.Rand) error {
			node, err := i.pickNode(ctx, random, admin.RoleController, "active")
			return errors.Join(err, i.signal(ctx, signal, node.PID))
		}
	}
	computeFaults := []fault{
		{"kill a compute node", signalOne(admin.RoleCompute, syscall.SIGKILL)},
		{"pause a compute node", signalOne(admin.RoleCompute, syscall.SIGSTOP)},
		{"terminate a compute node", signalOne(admin.RoleCompute, syscall.SIGTERM)},
		{"kill the source or target of a move", i.killDuringMove},
	}
	return []faultGroup{
		{10 * time.Second, computeFaults},
		{10 * time.Second, computeFaults},
		{60 * time.Second, []fault{
			{"kill all compute nodes", signalAll(admin.RoleCompute, syscall.SIGKILL)},
			{"pause all compute nodes", signalAll(admin.RoleCompute, syscall.SIGSTOP)},
		}},
		{20 * time.Second, []fault{
			{"kill the active controller", signalActive(syscall.SIGKILL)},
			{"pause the active controller", signalActive(syscall.SIGSTOP)},
			{"kill both controllers", signalAll(admin.RoleController, syscall.SIGKILL)},
		}},
		{60 * time.Second, []fault{
			{"kill the proxy", signalOne(admin.RoleProxy, syscall.SIGKILL)},
			{"pause the proxy", signalOne(admin.RoleProxy, syscall.SIGSTOP)},
		}},
		{10 * time.Second, i.listStorageFaults()},
		{time.Second, []fault{{"move", i.move}, {"split", i.split}, {"merge", i.merge}}},
		{20 * time.Second, []fault{{"scale", i.scale}}},
		{10 * time.Second, []fault{
			{"add and drop a column", i.newSchemaChange(
				"ALTER TABLE sections ADD COLUMN IF NOT EXISTS note int DEFAULT 7", "ALTER TABLE sections DROP COLUMN IF EXISTS note")},
			{"build and drop an index online", i.newSchemaChange(
				"CREATE INDEX CONCURRENTLY IF NOT EXISTS lists_by_generation ON append_lists (generation)", "DROP INDEX IF EXISTS lists_by_generation")},
			{"build and drop an index in a transaction", i.newSchemaChange(
				"CREATE INDEX IF NOT EXISTS customers_by_email ON customers (email)", "DROP INDEX IF EXISTS customers_by_email")},
		}},
	}
}

// run injects faults until ctx ends, and returns once every process runs again.
func (i *injector) run(ctx context.Context, seed uint64) {
	var goroutines sync.WaitGroup
	for groupIndex, group := range i.listGroups() {
		// A fault draws from its own generator, so that the order and the gaps depend on the seed alone.
		schedule := rand.New(rand.NewPCG(seed, uint64(groupIndex)))
		goroutines.Go(func() {
			for {
				for _, index := range schedule.Perm(len(group.faults)) {
					if !ctxtime.Sleep(ctx, time.Duration(schedule.Int64N(int64(2*group.meanGap)))) {
						return
					}
					i.inject(ctx, group.faults[index], rand.New(rand.NewPCG(schedule.Uint64(), 0)))
				}
			}
		})
	}
	goroutines.Wait()
}

func (i *injector) inject(ctx context.Context, f fault, random *rand.Rand) {
	start := time.Now()
	err := f.inject(ctx, random)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	result := "done"
	if err == nil {
		i.injectedCounts[f.name]++
	} else {
		i.failedCounts[f.name]++
		result = err.Error()
	}
	i.cluster.t.Logf("%s for %v: %s: %s", start.Format("15:04:05.000"), time.Since(start).Round(time.Millisecond), f.name, result)
}

func (i *injector) formatCounts() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(i.injectedCounts)) {
		fmt.Fprintf(&text, "%6d done, %4d not done: %s\n", i.injectedCounts[name], i.failedCounts[name], name)
	}
	return text.String()
}

func pickElement[T any](random *rand.Rand, elements []T) (element T, err error) {
	if len(elements) == 0 {
		return element, errNoTarget
	}
	return elements[random.IntN(len(elements))], nil
}

func (i *injector) listPIDs(role string) (pids []int) {
	processes, err := i.cluster.ListProcesses()
	assert.NoError(i.cluster.t, err)
	for _, process := range processes {
		if process.Role == role {
			pids = append(pids, process.PID)
		}
	}
	return pids
}

// signal follows SIGSTOP by SIGCONT after pauseDuration, or when ctx ends.
func (i *injector) signal(ctx context.Context, signal syscall.Signal, pids ...int) error {
	if len(pids) == 0 || pids[0] == 0 {
		return errNoTarget
	}
	if err := i.cluster.signalPIDs(signal, pids...); err != nil || signal != syscall.SIGSTOP {
		return err
	}
	ctxtime.Sleep(ctx, pauseDuration)
	return i.cluster.signalPIDs(syscall.SIGCONT, pids...)
}

func (i *injector) pickNode(ctx context.Context, random *rand.Rand, role, state string) (admin.Node, error) {
	status, err := i.admin.GetStatus(ctx)
	if err != nil {
		return admin.Node{}, err
	}
	return pickElement(random, status.ListNodes(role, state))
}

// pickPartition prefers the busier of two, because most partitions are almost idle.
func (i *injector) pickPartition(ctx context.Context, random *rand.Rand) (admin.Partition, error) {
	partitions, listErr := i.admin.ListPartitions(ctx)
	first, err := pickElement(random, partitions)
	if second, _ := pickElement(random, partitions); second.Load > first.Load {
		first = second
	}
	return first, errors.Join(listErr, err)
}

func moveToNode(ctx context.Context, client *admin.Client, partition admin.Partition, node admin.Node) error {
	id, err := strconv.ParseUint(node.ID, 10, 64)
	if err != nil {
		return err
	}
	return client.Run(ctx, "move", admin.Command{Partition: partition.ID, Node: id})
}

func (i *injector) move(ctx context.Context, random *rand.Rand) error {
	partition, partitionErr := i.pickPartition(ctx, random)
	node, nodeErr := i.pickNode(ctx, random, admin.RoleCompute, admin.StateServing)
	if err := errors.Join(partitionErr, nodeErr); err != nil {
		return err
	}
	return moveToNode(ctx, i.admin, partition, node)
}

// killDuringMove moves all partitions of one node to another, and kills one of the two meanwhile.
func (i *injector) killDuringMove(ctx context.Context, random *rand.Rand) error {
	const moveDuration = 400 * time.Millisecond
	source, sourceErr := i.pickNode(ctx, random, admin.RoleCompute, admin.StateServing)
	target, targetErr := i.pickNode(ctx, random, admin.RoleCompute, admin.StateServing)
	partitions, listErr := i.admin.ListPartitions(ctx)
	if err := errors.Join(sourceErr, targetErr, listErr); err != nil {
		return err
	}
	var moves sync.WaitGroup
	defer moves.Wait()
	for _, partition := range partitions {
		if partition.Owner == source.ID {
			moves.Go(func() { _ = moveToNode(ctx, i.admin, partition, target) }) // fails if the target dies first
		}
	}
	ctxtime.Sleep(ctx, time.Duration(random.Int64N(int64(moveDuration))))
	return i.signal(ctx, syscall.SIGKILL, []int{source.PID, target.PID}[random.IntN(2)])
}

func (i *injector) split(ctx context.Context, random *rand.Rand) error {
	partition, err := i.pickPartition(ctx, random)
	if err != nil {
		return err
	}
	return i.admin.Run(ctx, "split", admin.Command{Partition: partition.ID, SubrangeCount: 2})
}

func (i *injector) merge(ctx context.Context, random *rand.Rand) error {
	const minPartitionCount = 48
	partitions, err := i.admin.ListPartitions(ctx)
	if len(partitions) <= minPartitionCount {
		return errors.Join(err, errNoTarget)
	}
	return i.admin.Run(ctx, "merge", admin.Command{Partition: partitions[random.IntN(len(partitions))].ID})
}

// scale pins a node count, or returns it to the autoscaler.
func (i *injector) scale(ctx context.Context, random *rand.Rand) error {
	count := uint32(minFaultNodes + random.IntN(maxFaultNodes-minFaultNodes+1))
	if random.IntN(4) == 0 {
		count = 0
	}
	return i.admin.Run(ctx, "scale", admin.Command{NodeCount: count})
}

// newSchemaChange returns a fault that runs idempotent statements a few seconds apart.
func (i *injector) newSchemaChange(statements ...string) func(context.Context, *rand.Rand) error {
	return func(ctx context.Context, _ *rand.Rand) (err error) {
		for _, statement := range statements {
			statementErr := execOnce(ctx, i.cluster.DSN, statement)
			assert.Contains(i.cluster.t, []string{"", pgclient.SerializationFailure, pgclient.CompletionUnknown},
				pgclient.GetSQLState(statementErr), "%s: %v", statement, statementErr)
			err = errors.Join(err, statementErr)
			ctxtime.Sleep(ctx, 3*time.Second)
		}
		return err
	}
}

func execOnce(ctx context.Context, dsn, statement string) error {
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = conn.Exec(ctx, statement)
	return err
}

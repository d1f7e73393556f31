package pgcatalog

import (
	"context"
	"strings"
	"time"

	"spate/internal/base/delay"
	"spate/internal/cluster/activity"
	"spate/internal/kv/keys"
	"spate/internal/sql/advisory"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

const hiddenText = "<insufficient privilege>"

// Activity is the source of pg_stat_activity, spate_slow_statements and spate_lock_waits.
type Activity interface {
	QueryProxies(ctx context.Context, command *activity.SessionCommand) (sessions []*activity.Session, unresponsiveCount int)
	CollectSlowStatements(ctx context.Context) (statements []*activity.SlowStatement, unresponsiveNodes []uint64)
	CollectLockWaits(ctx context.Context) (waits []*activity.LockWait, unresponsiveNodes []uint64)
}

// collectActivity returns no entries if the engine is not part of a cluster.
func collectActivity[T any](b *builder, collect func(Activity, context.Context) ([]T, []uint64)) []T {
	if b.host.GetActivity() == nil {
		return nil
	}
	requireLatestRole(b.host)
	entries, unresponsiveNodes := collect(b.host.GetActivity(), b.host.GetContext())
	if b.err = b.host.GetContext().Err(); b.err == nil && len(unresponsiveNodes) > 0 {
		b.host.SendNotice(sqlerr.NewWarning(sqlerr.Warning, "%s lacks the rows of nodes %v, which did not respond", b.table.Name, unresponsiveNodes))
	}
	return entries
}

// getStatementColumns returns the columns of statement, which may be nil, with prefix before each name.
func (b *builder) getStatementColumns(prefix string, statement *activity.Statement) columns {
	if statement == nil {
		return nil
	} else if statement.StartedAt == 0 {
		return columns{prefix + "pid": statement.ProcessId}
	}
	isVisible := b.Access.IsSuperuser() || statement.RoleId == b.Access.Role.OID
	return columns{
		prefix + "role": statement.RoleName, prefix + "application": statement.Application, prefix + "query": chooseValue(isVisible, statement.Text, hiddenText),
		prefix + "pid":         statement.ProcessId,
		prefix + "query_start": types.NewTimestamp(time.UnixMicro(statement.StartedAt)),
		prefix + "xact_start":  types.NewTimestamp(time.UnixMicro(statement.TransactionStartedAt)),
	}
}

func (b *builder) fillSlowStatements() {
	for _, slow := range collectActivity(b, Activity.CollectSlowStatements) {
		delays := delay.DecodeBreakdown(slow.Delays)
		b.addRow(b.getStatementColumns("", slow.Statement), columns{
			"node": slow.Node, "duration_ms": float64(slow.DurationMicroseconds) / 1000, "sqlstate": getOptional(slow.ErrorCode),
			"node_count": slow.NodeCount, "storage_reads": slow.StorageReadCount,
			"causes": delays.Describe(), "remote_node": chooseValue(delays.RemoteNode != 0, delays.RemoteNode, nil),
		})
	}
}

func (b *builder) fillLockWaits() {
	indexes := map[keys.IndexID]*catalog.Index{}
	for _, owner := range catalog.List[*catalog.Table](b.Catalog) {
		for _, index := range owner.ListIndexes() {
			indexes[index.ID] = index
		}
	}
	for _, wait := range collectActivity(b, Activity.CollectLockWaits) {
		b.addRow(columns{"relation": nil}, b.getStatementColumns("waiter_", wait.Waiter.Statement), b.getStatementColumns("blocker_", wait.Blocker.Statement),
			b.describeLockedKey(wait.Key, indexes), columns{"node": wait.Node, "waiter_id": wait.Waiter.Priority, "blocker_id": wait.Blocker.Priority})
	}
}

func (b *builder) describeLockedKey(key []byte, indexes map[keys.IndexID]*catalog.Index) columns {
	if len(key) < keys.PrefixLength {
		return columns{"lock_type": "transaction"}
	}
	_, tuple, _ := strings.Cut(keys.FormatRoute(keys.GetRoute(key))[1:], "/")
	switch index := indexes[keys.GetIndex(key)]; {
	case advisory.IsLockKey(key):
		return columns{"lock_type": "advisory", "key": tuple}
	case index != nil:
		return columns{
			"lock_type": "row", "relation": index.Table.OID, "index_name": index.Name,
			"key": chooseValue(b.Access.CanReadRows(index.Table), tuple, hiddenText),
		}
	}
	return columns{"lock_type": chooseValue(keys.GetIndex(key) < keys.FirstUserID, "schema", "row")}
}

package pgcatalog

import (
	"time"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/subscription"
	"spate/internal/sql/types"
)

func (b *builder) fillSubscriptions() {
	for _, defined := range catalog.List[*catalog.Subscription](b.Catalog) {
		b.addRow(columns{
			"oid": defined.OID, "subdbid": defined.Database, "subskiplsn": "0/0", "subname": defined.Name, "subowner": catalog.GetOwner(defined),
			"subenabled": defined.IsEnabled, "substream": "f", "subtwophasestate": "d", "subpasswordrequired": true,
			"subconninfo": chooseValue(b.Access.IsSuperuser(), defined.Connection, hiddenText), "subslotname": getOptional(defined.SlotName),
			"subsynccommit": "off", "subpublications": defined.Publications, "suborigin": "any",
		})
	}
}

// visitSubscriptions reads the rows of each subscription, without those of dropped tables.
func (b *builder) visitSubscriptions(visit func(*catalog.Subscription, subscription.Progress, []subscription.TableState)) {
	ctx, txn := b.host.GetContext(), b.host.GetTransaction()
	for _, defined := range catalog.List[*catalog.Subscription](b.Catalog) {
		var progress subscription.Progress
		var tables []subscription.TableState
		if progress, b.err = subscription.ReadProgress(ctx, txn, defined.OID, kv.Snapshot); b.err == nil {
			tables, b.err = subscription.ListTables(ctx, txn, defined.OID)
		}
		if b.err != nil {
			return
		}
		visit(defined, progress, subscription.RemoveDroppedTables(b.Catalog, tables))
	}
}

func formatPosition(position uint64) any {
	return chooseValue(position != 0, LSN(position).String(), nil)
}

func (b *builder) fillSubscriptionTables() {
	b.visitSubscriptions(func(defined *catalog.Subscription, _ subscription.Progress, tables []subscription.TableState) {
		for _, state := range tables {
			b.addRow(columns{"srsubid": defined.OID, "srrelid": state.Table, "srsubstate": state.Phase, "srsublsn": formatPosition(state.Start)})
		}
	})
}

func (b *builder) fillSubscriptionProgress() {
	b.visitSubscriptions(func(defined *catalog.Subscription, progress subscription.Progress, tables []subscription.TableState) {
		uncopiedCount := 0
		for _, state := range tables {
			if state.Phase != subscription.Ready {
				uncopiedCount++
			}
		}
		lag := float64(types.NewTimestamp(time.Now()).Int()-progress.Microseconds) / 1e6
		b.addRow(columns{
			"name": defined.Name, "is_enabled": defined.IsEnabled, "node": chooseValue(progress.Node != 0, progress.Node, nil), "tables_to_copy": uncopiedCount,
			"applied_lsn": formatPosition(progress.Position), "lag_seconds": chooseValue(progress.Microseconds != 0, max(lag, 0), nil),
			// An error can quote a row.
			"last_error": chooseValue(b.Access.IsSuperuser() || progress.LastError == "", getOptional(progress.LastError), hiddenText),
		})
	})
}

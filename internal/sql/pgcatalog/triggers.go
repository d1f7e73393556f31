package pgcatalog

import (
	"fmt"
	"slices"
	"strings"

	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// Bits of pg_trigger.tgtype.
const forEachRow, before = 1, 2

// addReferenceTriggers adds the four internal triggers with which PostgreSQL implements a foreign key.
func (b *builder) addReferenceTriggers(key *catalog.ForeignKey) {
	add := func(kind string, owner, other types.OID, event catalog.TriggerEvents, action catalog.Action) {
		oid := firstDerivedOID + types.OID(len(b.rows))
		b.addRow(columns{
			"oid": oid, "tgrelid": owner, "tgname": fmt.Sprintf("RI_ConstraintTrigger_%s_%d", kind, oid), "tgtype": int(event) | forEachRow,
			"tgenabled":    chooseValue(slices.Contains(b.Catalog.GetTable(owner).DisabledForeignKeys, key.OID), "D", "O"),
			"tgisinternal": true, "tgconstrrelid": other, "tgconstrindid": key.ParentIndex, "tgconstraint": key.OID,
			"tgdeferrable": key.Deferrable && action == catalog.NoAction, "tginitdeferred": key.InitiallyDeferred && action == catalog.NoAction,
		})
	}
	add("a", key.Parent, key.Table.OID, catalog.OnDelete, key.OnDelete)
	add("a", key.Parent, key.Table.OID, catalog.OnUpdate, key.OnUpdate)
	add("c", key.Table.OID, key.Parent, catalog.OnInsert, catalog.NoAction)
	add("c", key.Table.OID, key.Parent, catalog.OnUpdate, catalog.NoAction)
}

func (b *builder) fillTriggers() {
	for _, owner := range catalog.List[*catalog.Table](b.Catalog) {
		for _, key := range owner.ForeignKeys {
			b.addReferenceTriggers(key)
		}
		for _, trigger := range owner.Triggers {
			b.addRow(columns{
				"oid": trigger.OID, "tgrelid": owner.OID, "tgname": trigger.Name, "tgfoid": trigger.Function, "tgnargs": len(trigger.Arguments),
				"tgtype": int(trigger.Events) | chooseValue(trigger.IsPerStatement, 0, forEachRow).(int) | chooseValue(trigger.IsBefore, before, 0).(int), "tgattr": trigger.UpdateColumns,
				"tgenabled": chooseValue(trigger.IsDisabled, "D", "O"),
			})
		}
	}
}

// getTriggerDefinition is pg_get_triggerdef.
func getTriggerDefinition(c call) any {
	for _, owner := range catalog.List[*catalog.Table](c.Catalog) {
		for _, trigger := range owner.Triggers {
			if trigger.OID == c.getOID(0) {
				return c.formatTrigger(owner, trigger, c.getArgument(1).Bool())
			}
		}
	}
	return nil
}

func (r Resolver) formatTrigger(owner *catalog.Table, trigger *catalog.RowTrigger, isPretty bool) string {
	var columnNames, arguments []string
	for _, id := range trigger.UpdateColumns {
		columnNames = append(columnNames, types.QuoteIdentifier(owner.GetColumn(id).Name))
	}
	for _, argument := range trigger.Arguments {
		arguments = append(arguments, "'"+strings.ReplaceAll(argument, "'", "''")+"'")
	}
	text := "CREATE TRIGGER " + types.QuoteIdentifier(trigger.Name) + " " + trigger.GetTiming() + " " +
		strings.Replace(strings.Join(trigger.Events.ListNames(), " OR "), "UPDATE", "UPDATE"+includeIf(columnNames != nil, " OF "+strings.Join(columnNames, ", ")), 1) +
		" ON " + chooseValue(isPretty, r.formatName(owner.OID), r.formatQualifiedName(&owner.Header)).(string) + " FOR EACH " + trigger.GetLevel() + " "
	if trigger.Condition != nil {
		text += "WHEN (" + r.host.QualifyNames(r.Catalog, trigger.GetCondition(owner)) + ") "
	}
	return text + "EXECUTE FUNCTION " + r.formatName(trigger.Function) + "(" + strings.Join(arguments, ", ") + ")"
}

package query

import (
	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/sql/bind"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// A trigger function is compiled for each trigger, as a routine whose arguments are the special variables.

// newTriggerRoutine returns definition for rows of RowType. Privileges were checked when the trigger was created.
func newTriggerRoutine(definition catalog.Function, rowType *types.Type, isPerStatement bool) *routine {
	if definition.Result.Type, definition.Grants, definition.Arguments = rowType, nil, nil; isPerStatement {
		definition.Result.Type = types.AnyRecord // It is ignored.
	}
	for _, variable := range []types.Field{
		{Name: "new", Type: rowType}, {Name: "old", Type: rowType}, {Name: "tg_op", Type: types.Text}, {Name: "tg_name", Type: types.Name},
		{Name: "tg_when", Type: types.Text}, {Name: "tg_level", Type: types.Text}, {Name: "tg_relid", Type: types.ObjectID},
		{Name: "tg_table_name", Type: types.Name}, {Name: "tg_relname", Type: types.Name}, {Name: "tg_table_schema", Type: types.Name},
		{Name: "tg_nargs", Type: types.Int4}, {Name: "tg_argv", Type: types.Text.GetArrayType()},
	} {
		definition.Arguments = append(definition.Arguments, &catalog.Argument{Name: variable.Name, Typed: catalog.Typed{Type: variable.Type}, Mode: catalog.In})
	}
	created := newRoutine(&definition)
	created.isTrigger, created.function = true, &created.unchecked // The writer checks the domains of the row that it stores.
	return created
}

func getTrigger(n *bind.Namespace, owner *catalog.Table, trigger *catalog.RowTrigger) *routine {
	existing, found := n.Routines.Load(trigger)
	if !found {
		existing, _ = n.Routines.LoadOrStore(trigger, newTriggerRoutine(*n.Catalog.GetObject(trigger.Function).(*catalog.Function), owner.RowType, trigger.IsPerStatement))
	}
	return existing.(*routine)
}

type triggerConditionKey types.OID

// getTriggerNamespace returns the current namespace, in which the table of call must be unchanged.
func (r *Runtime) getTriggerNamespace(call table.TriggerCall) (*bind.Namespace, error) {
	names, err := r.getNamespace()
	if err != nil {
		return nil, err
	}
	if current := names.Catalog.GetTable(call.Table.OID); current == nil || current.Revision != call.Table.Revision {
		return nil, sqlerr.New(sqlerr.ObjectInUse, `table "%s" was altered while its triggers were running`, call.Table.Name)
	}
	return names, nil
}

// EvaluateTriggerCondition implements table.Host.
func (r *Runtime) EvaluateTriggerCondition(call table.TriggerCall) (bool, error) {
	rowTypes := []kv.ObjectID{catalog.GetRowTypeObjectID(call.Table.OID)}
	if err := r.Txn.HoldCatalog(r.Context, rowTypes); err != nil {
		return false, err
	}
	r.Txn.UseCatalog(rowTypes)
	if call.Trigger.Condition == nil {
		return true, nil
	}
	names, err := r.getTriggerNamespace(call)
	if err != nil {
		return false, err
	}
	version := names.Catalog
	condition, err := catalog.Memoize(version, triggerConditionKey(call.Trigger.OID), func() (table.Expression, error) {
		return r.compileDefinition(version, call.Trigger.GetCondition(call.Table))
	})
	if err != nil {
		return false, err
	}
	result, err := condition.Evaluate(r, []types.Value{call.New, call.Old})
	return result.Bool(), err
}

// RunTrigger implements table.Host.
func (r *Runtime) RunTrigger(call table.TriggerCall) (types.Value, error) {
	names, err := r.getTriggerNamespace(call)
	if err != nil {
		return types.Null, err
	}
	trigger, owner := call.Trigger, call.Table
	arguments := types.Null
	if len(trigger.Arguments) > 0 {
		arguments = types.NewVector(collect.Map(trigger.Arguments, types.NewText))
	}
	return getTrigger(names, owner, trigger).call(r, []types.Value{
		call.New, call.Old, types.NewText(call.Event.ListNames()[0]), types.NewText(trigger.Name), types.NewText(trigger.GetTiming()), types.NewText(trigger.GetLevel()),
		types.NewInt(int64(owner.OID)), types.NewText(owner.Name), types.NewText(owner.Name), types.NewText(names.Catalog.GetSchemaName(owner.Schema)),
		types.NewInt(int64(len(trigger.Arguments))), arguments,
	})
}

// StartNestedStatement implements table.Host.
func (r *Runtime) StartNestedStatement() (_ kv.Savepoint, end func()) {
	enclosing := r.before
	r.before = r.Txn.CreateSavepoint()
	return r.before, func() { r.before = enclosing }
}

package ddl

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// triggerBefore is the value of CreateTrigStmt.Timing for BEFORE. That for AFTER is 0.
const triggerBefore = 2

func (c *change) createTrigger(statement *ast.CreateTrigStmt) error {
	events := catalog.TriggerEvents(statement.Events)
	if statement.Isconstraint || statement.Timing&^triggerBefore != 0 || len(statement.TransitionRels) > 0 {
		return sqlerr.NewUnsupported("a constraint or INSTEAD OF trigger, or one with transition tables,")
	} else if statement.Row && events&catalog.OnTruncate != 0 {
		return sqlerr.NewUnsupported("a TRUNCATE trigger FOR EACH ROW")
	}
	if relation, err := c.resolveRelation(statement.Relation); err == nil && relation.GetKind() == "view" && !statement.Row && events&catalog.OnTruncate == 0 {
		return sqlerr.NewUnsupported("a trigger on a view")
	}
	owner, err := c.resolveTable(statement.Relation, catalog.Trigger)
	if err != nil {
		return err
	}
	function, err := c.resolveTriggerFunction(statement.Funcname)
	if err != nil {
		return err
	}
	trigger := &catalog.RowTrigger{
		OID: c.allocateOIDs(1), Name: statement.Trigname, Events: events, IsBefore: statement.Timing == triggerBefore,
		IsPerStatement: !statement.Row, Function: function.OID, Arguments: parser.GetNames(statement.Args),
	}
	if owner.FindTrigger(trigger.Name) != nil && !statement.Replace {
		return sqlerr.New(sqlerr.DuplicateObject, `trigger "%s" for relation "%s" already exists`, trigger.Name, owner.Name)
	}
	for _, name := range parser.GetNames(statement.Columns) {
		column := owner.FindColumn(name)
		if column == nil {
			return newUndefinedColumnError(name, owner.Name)
		} else if slices.Contains(trigger.UpdateColumns, column.ID) {
			return sqlerr.New(sqlerr.DuplicateColumn, `column "%s" specified more than once`, name)
		}
		trigger.UpdateColumns = append(trigger.UpdateColumns, column.ID)
	}
	if statement.WhenClause != nil {
		if trigger.Condition, err = c.defineTriggerCondition(owner, trigger, statement.WhenClause); err != nil {
			return err
		}
	}
	return updateObject(c, owner.OID, func(owner *catalog.Table) error {
		removeTrigger(owner, trigger.Name)
		owner.Triggers = append(owner.Triggers, trigger)
		slices.SortFunc(owner.Triggers, func(a, b *catalog.RowTrigger) int { return cmp.Compare(a.Name, b.Name) })
		return nil
	})
}

func (c *change) resolveTriggerFunction(names []*ast.Node) (*catalog.Function, error) {
	if builtin.IsPostgresFunction(getLastName(names)) && len(names) == 1 && len(c.schema.FindFunctions(c.path, "", getLastName(names))) == 0 {
		return nil, sqlerr.NewUnsupported("built-in trigger function %s", getLastName(names))
	}
	function, err := c.resolveFunction("function", &ast.ObjectWithArgs{Objname: names})
	if err != nil {
		return nil, err
	} else if !function.Result.Type.Is(types.Trigger) {
		return nil, sqlerr.New(sqlerr.InvalidObjectDefinition, "function %s must return type trigger", function.Name)
	}
	return function, c.access.Check(function, catalog.Execute)
}

func (c *change) defineTriggerCondition(owner *catalog.Table, trigger *catalog.RowTrigger, condition *ast.Node) (*catalog.Expression, error) {
	events := trigger.Events
	if err := visitTree(condition, func(message proto.Message) error {
		switch message := message.(type) {
		case *ast.SubLink:
			return sqlerr.New(sqlerr.FeatureNotSupported, "cannot use subquery in trigger WHEN condition")
		case *ast.ColumnRef:
			switch version := message.Fields[0].GetString_().GetSval(); {
			case trigger.IsPerStatement:
				return sqlerr.New(sqlerr.InvalidObjectDefinition, "statement trigger's WHEN condition cannot reference column values")
			case version == "old" && events&catalog.OnInsert != 0 || version == "new" && events&catalog.OnDelete != 0:
				return sqlerr.New(sqlerr.InvalidObjectDefinition, "the WHEN condition of this trigger cannot reference %s values", version)
			case version == "new" && trigger.IsBefore && readsGeneratedColumn(owner, message):
				return sqlerr.New(sqlerr.InvalidObjectDefinition, "BEFORE trigger's WHEN condition cannot reference NEW generated columns")
			}
		}
		return nil
	}); err != nil {
		return nil, err
	}
	bindings, err := c.host.BindDefinition(c.schema, trigger.GetCondition(owner), condition)
	if err != nil {
		return nil, err
	}
	expandStars(condition, bindings)
	stored, bindings, err := c.defineText(trigger.GetCondition(owner), condition)
	if err != nil {
		return nil, err
	}
	if len(bindings.Calls) > 0 || slices.ContainsFunc(stored.Dependencies, func(oid types.OID) bool { return c.schema.GetObject(oid).GetKind() == "sequence" }) {
		return nil, sqlerr.NewUnsupported("a user-defined function or a sequence in the WHEN condition of a trigger")
	}
	references := listNodes[*ast.ColumnRef](condition)
	for _, column := range owner.Columns {
		isNamed := slices.ContainsFunc(references, func(reference *ast.ColumnRef) bool { return owner.FindColumn(getLastName(reference.Fields)) == column })
		if isNamed || bindings.Columns[catalog.ColumnUse{Table: owner.OID, Name: column.Name}] {
			stored.Columns = append(stored.Columns, column.ID)
		}
	}
	return stored, nil
}

// readsGeneratedColumn reports whether reference, to a row of owner or to one of its columns, includes a generated column.
func readsGeneratedColumn(owner *catalog.Table, reference *ast.ColumnRef) bool {
	name := getLastName(reference.Fields)
	isWholeRow := len(reference.Fields) == 1 || name == ""
	return slices.ContainsFunc(owner.Columns, func(column *catalog.Column) bool {
		return column.Generated != nil && (isWholeRow || column.Name == name)
	})
}

func removeTrigger(owner *catalog.Table, name string) {
	owner.Triggers = slices.DeleteFunc(owner.Triggers, func(trigger *catalog.RowTrigger) bool { return trigger.Name == name })
}

func newUndefinedTriggerError(owner *catalog.Table, name string) error {
	return sqlerr.New(sqlerr.UndefinedObject, `trigger "%s" for table "%s" does not exist`, name, owner.Name)
}

// dropTrigger takes the name of a table followed by that of its trigger.
func (c *change) dropTrigger(names []string, isOptional bool) error {
	owner, err := c.resolveTable(newRangeVar(names[:len(names)-1]), 0)
	if err != nil {
		return c.skipMissing(isOptional, err)
	} else if owner.FindTrigger(names[len(names)-1]) == nil {
		return c.skipMissing(isOptional, newUndefinedTriggerError(owner, names[len(names)-1]))
	}
	return c.newTriggerDependent(owner, names[len(names)-1]).drop()
}

func (c *change) newTriggerDependent(owner *catalog.Table, name string) dependent {
	return dependent{"trigger " + name + " on " + c.describeObject(owner), owner.OID, func() error {
		return updateObject(c, owner.OID, func(current *catalog.Table) error {
			removeTrigger(current, name)
			return nil
		})
	}}
}

// listTriggerDependents returns the triggers of owner that match.
func (c *change) listTriggerDependents(owner *catalog.Table, matches func(*catalog.RowTrigger) bool) (dependents []dependent) {
	for _, trigger := range owner.Triggers {
		if matches(trigger) {
			dependents = append(dependents, c.newTriggerDependent(owner, trigger.Name))
		}
	}
	return dependents
}

// renameInTriggerConditions follows the rename of the column oldName of owner, which the statement may modify.
func (c *change) renameInTriggerConditions(owner *catalog.Table, oldName, newName string) error {
	owner.Link()
	for _, trigger := range owner.Triggers {
		if trigger.Condition == nil || !slices.Contains(trigger.Condition.Columns, owner.FindColumn(newName).ID) {
			continue
		}
		if err := rewriteExpression(trigger.Condition, func(node *ast.Node) error {
			for _, reference := range listNodes[*ast.ColumnRef](node) {
				if len(reference.Fields) == 2 && getLastName(reference.Fields) == oldName {
					reference.Fields[1] = newNameNodes(newName)[0]
				}
			}
			return nil
		}); err != nil {
			return err
		}
		if _, _, err := bindText(c.host, c.schema, trigger.GetCondition(owner)); err != nil {
			return checkNotInTrigger(c.schema.GetTable(owner.OID), oldName, "renaming") // it names a field, as in (new).price
		}
	}
	return nil
}

// checkNotInTrigger refuses to change a column that the definition of a trigger names.
func checkNotInTrigger(owner *catalog.Table, name, action string) error {
	column := owner.FindColumn(name)
	for _, trigger := range owner.Triggers {
		if column != nil && trigger.UsesColumn(column.ID) {
			return sqlerr.NewUnsupported(`%s column "%s", which trigger "%s" names,`, action, name, trigger.Name).
				WithHint("Drop the trigger first, and create it again afterwards.")
		}
	}
	return nil
}

// setTriggersDisabled changes the trigger called name, or all if that is empty.
func (e *editor) setTriggersDisabled(name string, isDisabled bool) error {
	if name != "" && e.table.FindTrigger(name) == nil {
		return newUndefinedTriggerError(e.table, name)
	}
	for _, trigger := range e.table.Triggers {
		if name == "" || trigger.Name == name {
			trigger.IsDisabled = isDisabled
		}
	}
	return nil
}

package ddl

import (
	"regexp"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
)

// getCommandOrder ranks the commands of one ALTER TABLE as PostgreSQL's passes do.
func getCommandOrder(command *ast.AlterTableCmd) int {
	switch command.Subtype {
	case ast.AlterTableType_AT_DropColumn, ast.AlterTableType_AT_DropConstraint, ast.AlterTableType_AT_DropNotNull,
		ast.AlterTableType_AT_DropIdentity, ast.AlterTableType_AT_DropExpression:
		return 0
	case ast.AlterTableType_AT_ColumnDefault:
		if command.Def == nil {
			return 0
		}
	case ast.AlterTableType_AT_AlterColumnType:
		return 1
	case ast.AlterTableType_AT_AddColumn:
		return 2
	case ast.AlterTableType_AT_SetExpression:
		return 3
	case ast.AlterTableType_AT_SetNotNull:
		return 4
	case ast.AlterTableType_AT_AddConstraint:
		if command.Def.GetConstraint().Contype != ast.ConstrType_CONSTR_FOREIGN {
			return 5
		}
	}
	return 6
}

func (c *change) alterTable(statement *ast.AlterTableStmt) error {
	c.isAdditive = !slices.ContainsFunc(statement.Cmds, func(node *ast.Node) bool { return node.GetAlterTableCmd().Subtype != ast.AlterTableType_AT_AddColumn })
	relation, err := c.resolveAltered(statement.Objtype, statement.Relation, nil)
	if err != nil {
		return c.skipMissing(statement.MissingOk, err)
	}
	slices.SortStableFunc(statement.Cmds, func(a, b *ast.Node) int {
		return getCommandOrder(a.GetAlterTableCmd()) - getCommandOrder(b.GetAlterTableCmd())
	})
	if composite, isComposite := relation.(*catalog.Composite); isComposite && statement.Objtype == ast.ObjectType_OBJECT_TYPE {
		return c.alterComposite(composite, statement.Cmds)
	}
	typeCommands := slices.DeleteFunc(slices.Clone(statement.Cmds), func(node *ast.Node) bool {
		return node.GetAlterTableCmd().Subtype != ast.AlterTableType_AT_AlterColumnType
	})
	if len(typeCommands) > 0 {
		c.retypedTable = c.schema.GetTable(relation.GetHeader().OID)
	}
	for _, node := range statement.Cmds {
		command := node.GetAlterTableCmd()
		target := c.schema.GetTable(relation.GetHeader().OID)
		switch isCascading := command.Behavior == ast.DropBehavior_DROP_CASCADE; {
		case command.Subtype == ast.AlterTableType_AT_ChangeOwner:
			err = c.changeOwner(c.schema.GetObject(relation.GetHeader().OID), command.Newowner)
		case target == nil:
			err = sqlerr.NewUnsupported("%s on a %s", formatCommand(command), relation.GetKind())
		case command.Subtype == ast.AlterTableType_AT_DropColumn:
			if column := target.FindColumn(command.Name); column != nil {
				err = c.newDropper(isCascading).dropColumn(target.OID, column.ID)
			} else {
				err = c.skipMissing(command.MissingOk, newUndefinedColumnError(command.Name, target.Name))
			}
		case command.Subtype == ast.AlterTableType_AT_AlterColumnType:
			if node == typeCommands[0] {
				err = c.editTable(target.OID, func(e *editor) error { return e.setColumnTypes(typeCommands) })
			}
		case command.Subtype == ast.AlterTableType_AT_DropConstraint:
			if _, err = (&editor{change: c, table: target}).resolveConstraint(command.Name); err == nil {
				err = c.newDropper(isCascading).dropConstraint(target.OID, command.Name)
			} else {
				err = c.skipMissing(command.MissingOk, err)
			}
		default:
			if err = c.renameAdoptedIndex(target, command.Def.GetConstraint()); err == nil {
				err = c.editTable(target.OID, func(e *editor) error { return e.runCommand(command) })
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

var wordStart = regexp.MustCompile(`[A-Z]`)

// formatCommand names a command after its node type, as in ENABLE ROW SECURITY.
func formatCommand(command *ast.AlterTableCmd) string {
	name := strings.NewReplacer("AT_", "", "Trig", "Trigger", "RowSecurity", "RowLevelSecurity", "TableSpace", "Tablespace", "RelOptions", "Options",
		"AddInherit", "Inherit", "DropInherit", "NoInherit", "ColumnDefault", "SetDefault").Replace(command.Subtype.String())
	return strings.ToUpper(strings.TrimSpace(wordStart.ReplaceAllString(name, " $0")))
}

func (e *editor) runCommand(command *ast.AlterTableCmd) error {
	switch command.Subtype {
	case ast.AlterTableType_AT_AddColumn:
		return e.addColumn(command.Def.GetColumnDef(), command.MissingOk)
	case ast.AlterTableType_AT_AddConstraint:
		return e.addConstraint(declaredConstraint{Constraint: command.Def.GetConstraint()})
	case ast.AlterTableType_AT_AlterConstraint:
		return e.alterConstraint(command.Def.GetAtalterConstraint())
	case ast.AlterTableType_AT_ValidateConstraint:
		return e.validateConstraint(command.Name)
	case ast.AlterTableType_AT_SetRelOptions:
		return e.setOptions(command.Def.GetList().GetItems())
	case ast.AlterTableType_AT_ResetRelOptions:
		return e.resetOptions(command.Def.GetList().GetItems())
	case ast.AlterTableType_AT_EnableTrig, ast.AlterTableType_AT_EnableTrigAll, ast.AlterTableType_AT_EnableTrigUser:
		if command.Subtype == ast.AlterTableType_AT_EnableTrigAll {
			e.table.DisabledForeignKeys = nil
		}
		return e.setTriggersDisabled(command.Name, false)
	case ast.AlterTableType_AT_DisableTrigAll:
		e.table.DisabledForeignKeys = nil
		for _, foreignKey := range slices.Concat(e.table.ForeignKeys, e.schema.ListReferences(e.table.OID)) {
			e.table.DisabledForeignKeys = append(e.table.DisabledForeignKeys, foreignKey.OID)
		}
		if e.table.DisabledForeignKeys != nil && !e.access.IsSuperuser() {
			return newDenial(`permission denied: only a superuser may disable the foreign keys of table "%s"`, e.table.Name)
		}
		return e.setTriggersDisabled("", true)
	case ast.AlterTableType_AT_DisableTrig, ast.AlterTableType_AT_DisableTrigUser:
		return e.setTriggersDisabled(command.Name, true)
	case ast.AlterTableType_AT_SetLogged, ast.AlterTableType_AT_SetUnLogged:
		return e.setLogged(command.Subtype == ast.AlterTableType_AT_SetLogged)
	case ast.AlterTableType_AT_ReplicaIdentity:
		return e.setReplicaIdentity(command.Def.GetReplicaIdentityStmt())
	case ast.AlterTableType_AT_EnableRowSecurity, ast.AlterTableType_AT_DisableRowSecurity:
		e.table.HasRowSecurity = command.Subtype == ast.AlterTableType_AT_EnableRowSecurity
		return nil
	case ast.AlterTableType_AT_ForceRowSecurity, ast.AlterTableType_AT_NoForceRowSecurity:
		e.table.ForcesRowSecurity = command.Subtype == ast.AlterTableType_AT_ForceRowSecurity
		return nil
	case ast.AlterTableType_AT_DropOids:
		return nil // None affects a result.
	}
	run := columnCommands[command.Subtype]
	if run == nil {
		return sqlerr.NewUnsupported("ALTER TABLE ... %s", formatCommand(command))
	}
	column, err := e.resolveColumn(command.Name)
	if err != nil {
		return err
	}
	return run(e, column, command)
}

type columnCommand func(e *editor, column *catalog.Column, command *ast.AlterTableCmd) error

var columnCommands = map[ast.AlterTableType]columnCommand{
	ast.AlterTableType_AT_ColumnDefault: func(e *editor, column *catalog.Column, command *ast.AlterTableCmd) error {
		return e.setDefault(column, command.Def)
	},
	ast.AlterTableType_AT_SetNotNull: func(e *editor, column *catalog.Column, _ *ast.AlterTableCmd) error {
		return e.setNotNull(column, "")
	},
	ast.AlterTableType_AT_DropNotNull: func(e *editor, column *catalog.Column, _ *ast.AlterTableCmd) error {
		return e.dropNotNull(column)
	},
	ast.AlterTableType_AT_SetExpression:  (*editor).setExpression,
	ast.AlterTableType_AT_DropExpression: (*editor).dropExpression,
	ast.AlterTableType_AT_AddIdentity:    (*editor).addIdentity,
	ast.AlterTableType_AT_SetIdentity:    (*editor).alterIdentity,
	ast.AlterTableType_AT_DropIdentity:   (*editor).dropIdentity,
	ast.AlterTableType_AT_SetStatistics:  ignoreTuning,
	ast.AlterTableType_AT_SetOptions:     ignoreTuning,
	ast.AlterTableType_AT_ResetOptions:   ignoreTuning,
	ast.AlterTableType_AT_SetStorage:     ignoreTuning,
	ast.AlterTableType_AT_SetCompression: ignoreTuning,
}

// ignoreTuning accepts a command that affects only PostgreSQL's speed.
func ignoreTuning(*editor, *catalog.Column, *ast.AlterTableCmd) error { return nil }

func (e *editor) newColumnStateError(column *catalog.Column, state string) error {
	return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `column "%s" of relation "%s" %s`, column.Name, e.table.Name, state)
}

func (e *editor) setExpression(column *catalog.Column, command *ast.AlterTableCmd) error {
	if column.Generated == nil {
		return e.newColumnStateError(column, "is not a generated column")
	}
	if err := e.setGenerated(column, command.Def); err != nil {
		return err
	}
	if err := e.regenerateColumn(column); err != nil {
		return err
	}
	return e.revalidateColumn(column, e.listForeignKeysOn(column))
}

func (e *editor) dropExpression(column *catalog.Column, command *ast.AlterTableCmd) error {
	if column.Generated == nil {
		return e.skipIf(command.MissingOk, e.newColumnStateError(column, "is not a generated column"), sqlerr.ObjectNotInPrerequisiteState)
	}
	column.Generated, column.IsVirtual = nil, false
	return nil
}

func (e *editor) addIdentity(column *catalog.Column, command *ast.AlterTableCmd) error {
	switch {
	case !column.NotNull:
		return e.newColumnStateError(column, "must be declared NOT NULL before identity can be added")
	case column.Identity != catalog.NoIdentity:
		return e.newColumnStateError(column, "is already an identity column")
	case column.Default != nil || column.Sequence != 0 || column.Generated != nil:
		return e.newColumnStateError(column, "already has a default value")
	}
	return e.setIdentity(column, command.Def.GetConstraint())
}

func (e *editor) alterIdentity(column *catalog.Column, command *ast.AlterTableCmd) error {
	if column.Identity == catalog.NoIdentity {
		return e.newColumnStateError(column, "is not an identity column")
	}
	options, err := mapOptions(command.Def.GetList().GetItems())
	if err != nil {
		return err
	}
	if generated := options["generated"]; generated != nil {
		column.Identity = catalog.Identity(generated.Arg.GetInteger().GetIval())
		delete(options, "generated")
	}
	return updateObject(e.change, column.Sequence, func(sequence *catalog.Sequence) error { return e.applySequenceOptions(sequence, options) })
}

func (e *editor) dropIdentity(column *catalog.Column, command *ast.AlterTableCmd) error {
	if column.Identity == catalog.NoIdentity {
		return e.skipIf(command.MissingOk, e.newColumnStateError(column, "is not an identity column"), sqlerr.ObjectNotInPrerequisiteState)
	}
	sequence := e.schema.GetObject(column.Sequence)
	column.Identity, column.Sequence = catalog.NoIdentity, 0
	if err := e.storeObject(e.table); err != nil {
		return err
	}
	return e.dropObjects([]catalog.Object{sequence}, false)
}

package proxy

import (
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/protocol/pgwire"
	"spate/internal/protocol/settings"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// runSet runs SET or RESET.
func (c *client) runSet(statement *ast.VariableSetStmt) (tag string, err error) {
	name := strings.ToLower(statement.Name)
	if t := &c.transaction; !t.isExplicit && !t.isImplicitBlock {
		if statement.IsLocal {
			c.sendWarning(sqlerr.NoActiveSQLTransaction, "SET LOCAL can only be used in transaction blocks")
		} else if name == "transaction" {
			c.sendWarning(sqlerr.NoActiveSQLTransaction, "SET TRANSACTION can only be used in transaction blocks")
		}
	}
	switch statement.Kind {
	case ast.VariableSetKind_VAR_SET_VALUE:
		value, err := parser.FormatSetArguments(name, statement.Args)
		if err != nil {
			return "", err
		}
		return "SET", c.setParameter(name, value, statement.IsLocal)
	case ast.VariableSetKind_VAR_SET_CURRENT:
		value, _ := c.settings.Current.Get(name)
		return "SET", c.setParameter(name, value, statement.IsLocal)
	case ast.VariableSetKind_VAR_SET_DEFAULT, ast.VariableSetKind_VAR_RESET:
		tag = "SET"
		if statement.Kind == ast.VariableSetKind_VAR_RESET {
			tag = "RESET"
		}
		return tag, c.resetParameter(name, statement.IsLocal)
	case ast.VariableSetKind_VAR_RESET_ALL:
		c.settings.ResetAll(c.initialSettings)
		return "RESET", nil
	default:
	}
	switch name {
	case "transaction":
		return "SET", c.setTransactionModes("", statement.Args)
	case "transaction snapshot":
		return "SET", c.importSnapshot(statement.Args[0].GetAConst().GetSval().GetSval())
	case "session characteristics":
		return "SET", c.setTransactionModes("default_", statement.Args)
	}
	return "", sqlerr.NewUnsupported("SET %s", statement.Name)
}

func (c *client) setParameter(name, value string, isLocal bool) error {
	if c.transaction.link != nil || len(c.transaction.savepoints) > 0 {
		return c.settings.SetAfterQuery(name, value, isLocal)
	}
	return c.settings.Set(name, value, isLocal)
}

// resetParameter returns name to its value at login. The role is reset with session_authorization.
func (c *client) resetParameter(name string, isLocal bool) error {
	value, _ := c.initialSettings.Get(name)
	if err := c.setParameter(name, value, isLocal); err != nil || name != "session_authorization" {
		return err
	}
	return c.resetParameter("role", isLocal)
}

// setTransactionModes applies the options of BEGIN or SET TRANSACTION to the parameters with prefix.
func (c *client) setTransactionModes(prefix string, modes []*ast.Node) error {
	for _, mode := range modes {
		name := prefix + mode.GetDefElem().GetDefname()
		value, err := parser.FormatSetArguments(name, []*ast.Node{mode.GetDefElem().GetArg()})
		if err == nil {
			err = c.setParameter(name, value, false)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// resetSettings replaces all settings but the modes of the transaction.
func (c *client) resetSettings(target *settings.Settings) {
	previous := c.settings.Current
	c.settings.Restore(settings.State{Current: target, Session: target})
	c.settings.CopyTransactionModes(previous)
}

func getShowColumns(statement *ast.VariableShowStmt) []types.Field {
	if statement.Name == "all" {
		return []types.Field{{Name: "name", Type: types.Text}, {Name: "setting", Type: types.Text}, {Name: "description", Type: types.Text}}
	}
	return []types.Field{{Name: settings.GetDisplayName(strings.ToLower(statement.Name)), Type: types.Text}}
}

func (c *client) runShow(p *portal, statement *ast.VariableShowStmt) error {
	var rows [][]types.Value
	if statement.Name == "all" {
		for _, name := range settings.ListNames() {
			value, _ := c.settings.Current.GetDisplayValue(name)
			rows = append(rows, []types.Value{types.NewText(settings.GetDisplayName(name)), types.NewText(value), types.NewText("")})
		}
	} else if value, found := c.settings.Current.GetDisplayValue(strings.ToLower(statement.Name)); found {
		rows = append(rows, []types.Value{types.NewText(value)})
	} else {
		return settings.NewUnknownError(statement.Name)
	}
	columns := getShowColumns(statement)
	if p.isSimple {
		c.output = pgwire.AppendRowDescription(c.output, pgwire.EncodeColumns(columns), nil)
	}
	var messages []byte
	for _, row := range rows {
		var err error
		if messages, err = pgwire.AppendDataRow(messages, row, columns, p.resultFormats, nil); err != nil {
			return err
		}
	}
	return c.sendCommandOutput(p, messages)
}

package query

import (
	"cmp"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/exec"
	"spate/internal/sql/notify"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

var notifyFunction = &builtin.Function{
	Name: "pg_notify", Arguments: []*types.Type{types.Text, types.Text}, Result: types.Void, Volatility: builtin.Volatile,
	Call: func(session builtin.Session, arguments []types.Value) (types.Value, error) {
		return voidValue, session.(*Runtime).addNotification(arguments[0].Text(), arguments[1].Text())
	},
}

func (c *compiler) compileNotify(p *Program, statement *ast.NotifyStmt) {
	c.effects = tree.WriteEffects
	p.command, p.run = "NOTIFY", func(f *exec.Frame) error {
		return getRuntime(f).addNotification(statement.Conditionname, statement.Payload)
	}
}

// HasPendingNotifications reports whether the commit of the open transaction would publish a notification.
func (s *Session) HasPendingNotifications() bool {
	return s.transaction != nil && !s.transaction.notifications.IsEmpty()
}

func (r *Runtime) addNotification(channel, payload string) error {
	if r.session.ReadOnly { // Another node can continue such a transaction, and would lack the notification.
		return sqlerr.NewUnsupported("NOTIFY in a read-only transaction")
	}
	database := cmp.Or(r.session.DatabaseOID, catalog.DatabaseOID)
	notification := notify.Notification{Channel: notify.Channel{Database: database, Name: channel}, ProcessID: r.session.ProcessID, Payload: payload}
	return r.getTransactionState().notifications.Add(r.Txn, notification)
}

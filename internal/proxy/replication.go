package proxy

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"spate/internal/protocol/pgwire"
	"spate/internal/replication"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// maxTemporarySlotCount bounds the temporary slots of one session.
const maxTemporarySlotCount = 100

// replicationSession is the further state of a connection with replication=database.
type replicationSession struct {
	// isExporting is set while the session's transaction only keeps the snapshot of a new slot. The next message ends it.
	isExporting bool
	// temporarySlots has the confirmed position of each. They are not stored.
	temporarySlots map[string]replication.LSN
}

// newReplicationSession returns nil for an ordinary connection.
func newReplicationSession(parameter string) (*replicationSession, error) {
	if parameter == "database" {
		return &replicationSession{temporarySlots: map[string]replication.LSN{}}, nil
	} else if isPhysical, err := types.Bool.ParseText(parameter, nil); parameter != "" && (err != nil || isPhysical.Bool()) {
		return nil, sqlerr.NewUnsupported("physical replication").WithHint("Connect with replication=database.")
	}
	return nil, nil
}

func (c *client) isExportingSnapshot() bool { return c.replication != nil && c.replication.isExporting }

func (c *client) endSnapshotExport() {
	if c.isExportingSnapshot() {
		c.replication.isExporting = false
		c.endTransaction()
	}
}

func (c *client) getSlots() replication.Slots { return replication.Slots{Store: c.proxy.reliableStore} }

// handleReplicationQuery is handleQuery that also accepts the commands of the replication protocol.
func (c *client) handleReplicationQuery(body []byte) error {
	text, err := decodeString(body)
	if err != nil {
		return err
	}
	command, err := replication.ParseCommand(text)
	if err != nil {
		return err
	} else if command == nil {
		return c.handleQuery(body)
	}
	defer c.publishStatement(string(text))
	if c.transaction.hasExecuted && !c.transaction.isExplicit {
		// Its queries would continue that transaction, whose snapshot may be old.
		err = sqlerr.New(sqlerr.ActiveSQLTransaction, "%s cannot run inside the implicit transaction of a pipeline", command.Name)
	} else if command.Name == replication.CreateSlot {
		err = c.createSlot(command)
	} else if c.transaction.isExplicit {
		err = sqlerr.New(sqlerr.ActiveSQLTransaction, "%s cannot run inside a transaction block", command.Name)
	} else if err = c.checkReplicationPrivilege(); err == nil {
		switch command.Name {
		case replication.IdentifySystem:
			err = c.identifySystem()
		case replication.DropSlot:
			err = c.dropSlot(command)
		default:
			err = c.startReplication(command, string(text))
		}
	}
	if err == nil {
		c.output = pgwire.AppendCommandComplete(c.output, command.Name)
	}
	return err
}

// queryValue runs a query in the session, and returns the first value of its only row, or "". The client receives nothing of it.
func (c *client) queryValue(text string) (value string, err error) {
	start := len(c.output)
	if err = c.handleQuery([]byte(text + "\x00")); err == nil {
		err = c.completeSeries()
	}
	for messages := c.output[min(start, len(c.output)):]; len(messages) > 0; {
		var message []byte
		var row pgproto3.DataRow
		if message, messages = pgwire.SplitMessage(messages); message[0] == pgwire.DataRow && row.Decode(message[pgwire.HeaderLength:]) == nil {
			value = string(row.Values[0])
		}
	}
	c.output = c.output[:min(start, len(c.output))]
	return value, err
}

func (c *client) checkReplicationPrivilege() error {
	isAllowed, err := c.queryValue("SELECT rolsuper OR rolreplication FROM pg_catalog.pg_roles WHERE oid = " + strconv.Itoa(int(c.settings.Current.UserID)))
	if err == nil && isAllowed != "t" {
		return pgcatalog.NewReplicationDenial()
	}
	return err
}

// sendTextRow sends a result with one row, in which an empty text is NULL.
func (c *client) sendTextRow(columnNames string, values ...string) (err error) {
	columns, row := make([]types.Field, len(values)), make([]types.Value, len(values))
	for index, name := range strings.Fields(columnNames) {
		if columns[index] = (types.Field{Name: name, Type: types.Text}); values[index] != "" {
			row[index] = types.NewText(values[index])
		}
	}
	c.output, err = pgwire.AppendDataRow(pgwire.AppendRowDescription(c.output, pgwire.EncodeColumns(columns), nil), row, columns, nil, nil)
	return err
}

func (c *client) readCurrentLSN() (replication.LSN, error) {
	text, err := c.queryValue("SELECT pg_catalog.pg_current_wal_lsn()")
	if err != nil {
		return 0, err
	}
	return pgcatalog.ParseLSN(text)
}

func (c *client) identifySystem() error {
	position, err := c.readCurrentLSN()
	if err != nil {
		return err
	}
	systemID, err := c.proxy.router.cluster.ReadSystemID(c.proxy.stopping)
	if err != nil {
		return err
	}
	return c.sendTextRow("systemid timeline xlogpos dbname", strconv.FormatInt(systemID, 10), "1", position.String(), c.settings.Current.Database)
}

func (c *client) createSlot(command *replication.Command) error {
	t, temporarySlots := &c.transaction, c.replication.temporarySlots
	switch _, exists := temporarySlots[command.Slot]; {
	case command.Snapshot == replication.UseSnapshot && (!t.isExplicit || !t.isUnstarted() || !c.settings.Current.IsReadOnly):
		return sqlerr.New(sqlerr.InvalidTransactionState, "%s with SNAPSHOT 'use' must be the first command of a READ ONLY transaction", command.Name)
	case command.Snapshot != replication.UseSnapshot && t.isExplicit:
		return sqlerr.New(sqlerr.ActiveSQLTransaction, "%s without SNAPSHOT 'use' cannot run inside a transaction block", command.Name)
	case exists:
		return replication.NewDuplicateSlotError(command.Slot)
	case len(temporarySlots) == maxTemporarySlotCount:
		return sqlerr.New(sqlerr.ConfigurationLimitExceeded, "session exceeds the limit of %d temporary replication slots", maxTemporarySlotCount)
	}
	if err := replication.CheckSlotName(command.Slot); err != nil {
		return err
	}
	if !t.isExplicit {
		c.replication.isExporting = true
		if _, err := c.queryValue("BEGIN READ ONLY"); err != nil {
			return err
		}
	}
	start, snapshotID, err := c.createSlotInTransaction(command)
	if err != nil || command.Snapshot != replication.ExportSnapshot {
		snapshotID = ""
		c.endSnapshotExport()
	}
	if err != nil {
		return err
	}
	return c.sendTextRow("slot_name consistent_point snapshot_name output_plugin", command.Slot, start.String(), snapshotID, pgcatalog.OutputPlugin)
}

// createSlotInTransaction starts the slot at the snapshot that it gives the session's transaction.
func (c *client) createSlotInTransaction(command *replication.Command) (start replication.LSN, snapshotID string, err error) {
	takeSnapshot := func() (_ uint64, err error) {
		// The first query takes the snapshot. A deferrable one has the catalog of its timestamp, even during a schema change.
		if _, err := c.queryValue("SET TRANSACTION DEFERRABLE"); err != nil {
			return 0, err
		} else if err := c.checkReplicationPrivilege(); err != nil {
			return 0, err
		}
		if snapshotID, err = c.queryValue("SELECT pg_catalog.pg_export_snapshot()"); err != nil {
			return 0, err
		}
		snapshot, err := pgcatalog.ParseSnapshotID(snapshotID, c.readSigningKey)
		return snapshot.Timestamp, err
	}
	if !command.IsTemporary {
		start, err = c.getSlots().CreateSlot(c.proxy.stopping, command.Slot, c.settings.Current.DatabaseID, takeSnapshot)
	} else if start, err = c.getSlots().FindStart(c.proxy.stopping, takeSnapshot); err == nil {
		c.replication.temporarySlots[command.Slot] = start
	}
	return start, snapshotID, err
}

func (c *client) dropSlot(command *replication.Command) error {
	if _, isTemporary := c.replication.temporarySlots[command.Slot]; isTemporary {
		delete(c.replication.temporarySlots, command.Slot)
		return nil
	}
	return c.runInterruptibly(func(ctx context.Context) error {
		if command.Waits {
			return c.getSlots().WaitAndDropSlot(ctx, command.Slot)
		}
		return c.getSlots().DropSlot(ctx, command.Slot)
	})
}

// checkStreamArguments refuses what would make a stream silently empty.
func (c *client) checkStreamArguments(command *replication.Command) error {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(command.Publications))) {
		count, err := c.queryValue("SELECT pg_catalog.count(*) FROM pg_catalog.pg_publication WHERE pubname = " + types.QuoteLiteral(name))
		if err != nil {
			return err
		} else if count == "0" {
			return sqlerr.New(sqlerr.UndefinedObject, `publication "%s" does not exist`, name)
		}
	}
	current, err := c.readCurrentLSN()
	if err == nil && command.Start > current {
		return sqlerr.New(sqlerr.InvalidParameterValue, "requested starting point %s is ahead of the cluster's position %s", command.Start, current)
	}
	return err
}

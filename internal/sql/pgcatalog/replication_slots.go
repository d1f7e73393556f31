package pgcatalog

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// OutputPlugin is the only format of a replication stream.
const OutputPlugin = "pgoutput"

// LSN is a position in a replication stream. It follows the transactions with a lower commit timestamp.
type LSN uint64

// String has a fixed length, so that texts compare as positions do.
func (l LSN) String() string { return fmt.Sprintf("%08X/%08X", uint64(l)>>32, uint32(l)) }

// ParseLSN reverses String, and accepts shorter halves.
func ParseLSN(text string) (LSN, error) {
	highText, lowText, _ := strings.Cut(text, "/")
	high, highErr := strconv.ParseUint(highText, 16, 32)
	low, lowErr := strconv.ParseUint(lowText, 16, 32)
	if highErr != nil || lowErr != nil {
		return 0, sqlerr.New(sqlerr.InvalidTextRepresentation, `invalid input syntax for type pg_lsn: "%s"`, text)
	}
	return LSN(high<<32 | low), nil
}

// ReplicationSlot is a row of pg_replication_slots.
type ReplicationSlot struct {
	Name      string
	Database  types.OID
	Confirmed LSN
	// ProcessID is that of the session that streams from the slot, or 0.
	ProcessID uint32
	// IsLost is set if the history no longer covers Confirmed.
	IsLost bool
}

// ReplicationSlots holds the slots of a cluster. Its changes are not transactional.
type ReplicationSlots interface {
	ListSlots(ctx context.Context) ([]ReplicationSlot, error)
	// CreateSlot calls takeSnapshot once the cluster keeps a history. The slot starts after that timestamp.
	CreateSlot(ctx context.Context, name string, database types.OID, takeSnapshot func() (uint64, error)) (LSN, error)
	DropSlot(ctx context.Context, name string) error
	// AdvanceSlot confirms position, which must not be below that of the slot.
	AdvanceSlot(ctx context.Context, name string, position LSN) error
	// ReadSigningKey returns the key of the cluster's snapshot IDs.
	ReadSigningKey(ctx context.Context) ([]byte, error)
}

// CheckOutputPlugin refuses any name but OutputPlugin.
func CheckOutputPlugin(name string) error {
	if name != OutputPlugin {
		return sqlerr.NewUnsupported(`output plugin "%s"`, name).WithHint(`Use "` + OutputPlugin + `".`)
	}
	return nil
}

// NewReplicationDenial returns the error for a role that may not use slots.
func NewReplicationDenial() error {
	return sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied to use replication slots").
		WithDetail("Only superusers and roles with the REPLICATION attribute may use replication slots.")
}

func (b *builder) fillReplicationSlots() {
	if b.host.GetReplicationSlots() == nil {
		return
	}
	var slots []ReplicationSlot
	slots, b.err = b.host.GetReplicationSlots().ListSlots(b.host.GetContext())
	for _, slot := range slots {
		details := columns{"active_pid": chooseValue(slot.ProcessID != 0, slot.ProcessID, nil), "restart_lsn": slot.Confirmed.String(), "wal_status": "reserved"}
		if database := b.Catalog.GetObject(slot.Database); database != nil {
			details["database"] = database.GetHeader().Name
		}
		if slot.IsLost {
			details["restart_lsn"], details["wal_status"], details["invalidation_reason"] = nil, "lost", "wal_removed"
		}
		b.addRow(details, columns{
			"slot_name": slot.Name, "plugin": OutputPlugin, "slot_type": "logical", "datoid": slot.Database, "active": slot.ProcessID != 0,
			"confirmed_flush_lsn": slot.Confirmed.String(), "safe_wal_size": nil,
		})
	}
}

// authorizeSlotChange returns the slots if the current role may change them.
func authorizeSlotChange(host Host) (ReplicationSlots, error) {
	if access := host.GetAccess(); access == catalog.NoAccess || !access.IsSuperuser() && !access.Role.CanReplicate {
		return nil, NewReplicationDenial()
	} else if host.GetReplicationSlots() == nil {
		return nil, sqlerr.NewUnsupported("a replication slot outside a cluster")
	}
	requireLatestRole(host)
	return host.GetReplicationSlots(), host.PrepareIrreversibleEffect()
}

func createReplicationSlot(session builtin.Session, arguments []types.Value, emit func(row []types.Value) error) error {
	host := session.(Host)
	for _, option := range arguments[2:] {
		if option.Bool() {
			return sqlerr.NewUnsupported("a temporary, two-phase or failover slot in pg_create_logical_replication_slot")
		}
	}
	if err := CheckOutputPlugin(arguments[1].Text()); err != nil {
		return err
	}
	schema, err := host.LoadCatalog()
	if err != nil {
		return err
	}
	slots, err := authorizeSlotChange(host)
	if err != nil {
		return err
	}
	position, err := slots.CreateSlot(host.GetContext(), arguments[0].Text(), schema.GetDatabase().OID, host.ReadLatestTimestamp)
	if err != nil {
		return err
	}
	return emit([]types.Value{arguments[0], types.NewText(position.String())})
}

func advanceReplicationSlot(session builtin.Session, arguments []types.Value, emit func(row []types.Value) error) error {
	host := session.(Host)
	position, err := ParseLSN(arguments[1].Text())
	if err != nil {
		return err
	}
	slots, err := authorizeSlotChange(host)
	if err != nil {
		return err
	}
	timestamp, err := host.ReadLatestTimestamp()
	if position = min(position, LSN(timestamp+1)); err == nil {
		err = slots.AdvanceSlot(host.GetContext(), arguments[0].Text(), position)
	}
	if err != nil {
		return err
	}
	return emit([]types.Value{arguments[0], types.NewText(position.String())})
}

func (c call) dropReplicationSlot() any {
	slots, err := authorizeSlotChange(c.host)
	if err == nil {
		err = slots.DropSlot(c.host.GetContext(), c.arguments[0].Text())
	}
	return chooseValue(err != nil, err, types.NewText(""))
}

func (c call) getCurrentLSN() any {
	timestamp, err := c.host.ReadLatestTimestamp()
	return chooseValue(err != nil, err, LSN(timestamp+1).String())
}

func (c call) subtractLSNs() any {
	var positions [2]LSN
	for index := range positions {
		var err error
		if positions[index], err = ParseLSN(c.arguments[index].Text()); err != nil {
			return err
		}
	}
	return int64(positions[0] - positions[1])
}

func (r registry) defineReplicationFunctions() {
	defineSlotFunction := func(name, positionName string, implement builtin.SetFunction, arguments ...*types.Type) {
		fields := []types.Field{{Name: "slot_name", Type: types.Name}, {Name: positionName, Type: types.Text}}
		r[name] = append(r[name], &builtin.Function{
			Name: name, Arguments: arguments, Result: types.NewRecordType(fields), Columns: fields, Strict: true, Volatility: builtin.Volatile, CallSet: implement,
		})
	}
	arguments := []*types.Type{types.Name, types.Name, types.Bool, types.Bool, types.Bool}
	for count := 2; count <= len(arguments); count++ {
		defineSlotFunction("pg_create_logical_replication_slot", "lsn", createReplicationSlot, arguments[:count]...)
	}
	defineSlotFunction("pg_replication_slot_advance", "end_lsn", advanceReplicationSlot, types.Name, types.Text)
	r.defineUnrepeatable("pg_drop_replication_slot", types.Void, call.dropReplicationSlot, "name")
	r.defineUnrepeatable("pg_export_snapshot", types.Text, call.exportSnapshot, "")
	r.defineUnrepeatable("pg_current_wal_lsn", types.Text, call.getCurrentLSN, "")
	r.defineUnrepeatable("pg_current_xact_id", types.XID8, func(c call) any { return c.host.GetTransaction().GetPriority() }, "")
	r.define("pg_last_wal_receive_lsn", types.Text, returnConstant(nil), "")
	r.define("pg_wal_lsn_diff", types.Int8, call.subtractLSNs, "text text")
	for _, name := range []string{"pg_drop_replication_slot", "pg_export_snapshot", "pg_current_wal_lsn"} {
		r[name][0].Volatility = builtin.Volatile
	}
}

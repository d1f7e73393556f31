package pgcatalog

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"

	"spate/internal/kv"
	"spate/internal/sql/sqlerr"
)

// ExportedSnapshot is the contents of a snapshot's ID.
type ExportedSnapshot struct {
	// PermanentHash and FullHash are the results of catalog.Catalog.HashObjects without and with the temporary objects.
	Timestamp, PermanentHash, FullHash uint64
}

// formatSnapshotID returns the argument of SET TRANSACTION SNAPSHOT for a global snapshot. Its signature keeps a role from
// combining the current catalog, and so its current privileges, with an earlier timestamp.
func formatSnapshotID(snapshot ExportedSnapshot, key []byte) string {
	const signatureBytes = 12
	contents, signer := fmt.Sprintf("%016X-%016X-%016X", snapshot.Timestamp, snapshot.PermanentHash, snapshot.FullHash), hmac.New(sha256.New, key)
	signer.Write([]byte(contents))
	return fmt.Sprintf("%s-%X", contents, signer.Sum(nil)[:signatureBytes])
}

// ParseSnapshotID refuses an ID that the cluster whose signing key readKey returns has not exported.
func ParseSnapshotID(id string, readKey func() ([]byte, error)) (snapshot ExportedSnapshot, err error) {
	if fieldCount, _ := fmt.Sscanf(id, "%X-%X-%X", &snapshot.Timestamp, &snapshot.PermanentHash, &snapshot.FullHash); fieldCount < 2 {
		return snapshot, sqlerr.New(sqlerr.InvalidParameterValue, `invalid snapshot identifier: "%s"`, id)
	}
	key, err := readKey()
	if err == nil && !hmac.Equal([]byte(formatSnapshotID(snapshot, key)), []byte(id)) {
		err = kv.ErrUnknownSnapshot
	}
	return snapshot, err
}

func (c call) exportSnapshot() any {
	ctx, txn := c.host.GetContext(), c.host.GetTransaction()
	if txn.GetStatistics().HoldsLocks() {
		return sqlerr.NewUnsupported("pg_export_snapshot in a transaction that has written or locked rows")
	} else if c.host.GetReplicationSlots() == nil {
		return kv.ErrUnknownSnapshot
	}
	// Only a fixed snapshot stays as it is, and a cursor must keep that of its DECLARE.
	if _, isFixed := txn.GetFixedSnapshot(); !isFixed && c.host.HasSuspendedCursor() {
		return sqlerr.NewUnsupported("pg_export_snapshot while a cursor with volatile functions is open, outside a READ ONLY transaction,")
	}
	key, err := c.host.GetReplicationSlots().ReadSigningKey(ctx)
	if err != nil {
		return err
	}
	snapshot, err := txn.ExportSnapshot(ctx)
	if err != nil {
		return err
	}
	schema, err := c.host.LoadCatalog()
	if err != nil {
		return err
	}
	return formatSnapshotID(ExportedSnapshot{snapshot.Timestamp, schema.HashObjects(false), schema.HashObjects(true)}, key)
}

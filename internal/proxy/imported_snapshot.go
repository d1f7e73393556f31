package proxy

import (
	"context"

	"spate/internal/protocol"
	"spate/internal/protocol/settings"
	"spate/internal/sql/catalog"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/sqlerr"
)

// isUnstarted reports whether the transaction can still get another snapshot.
func (t *transaction) isUnstarted() bool {
	return t.link == nil && len(t.savepoints) == 0 && t.importedSnapshot == nil && !t.isLost
}

func (c *client) readSigningKey() (key []byte, err error) {
	err = c.runInterruptibly(func(ctx context.Context) (err error) {
		key, err = c.getSlots().ReadSigningKey(ctx)
		return err
	})
	return key, err
}

// importSnapshot runs SET TRANSACTION SNAPSHOT, which also makes the transaction READ ONLY.
func (c *client) importSnapshot(id string) error {
	if t := &c.transaction; !t.isExplicit && !t.isImplicitBlock {
		return newBlockRequiredError("SET TRANSACTION SNAPSHOT")
	} else if !t.isUnstarted() {
		return sqlerr.New(sqlerr.ActiveSQLTransaction, "SET TRANSACTION SNAPSHOT must be called before any query")
	}
	snapshot, err := pgcatalog.ParseSnapshotID(id, c.readSigningKey)
	if err != nil {
		return err
	}
	c.transaction.importedSnapshot = &protocol.Snapshot{Timestamp: snapshot.Timestamp, CatalogHash: snapshot.PermanentHash, IsGlobal: true, IsImported: true}
	if name, _ := c.settings.Current.Get(catalog.TemporarySchemaSetting); name != "" {
		c.transaction.importedSnapshot.CatalogHash = snapshot.FullHash
	}
	return c.settings.Set(settings.TransactionReadOnly, "on", true)
}

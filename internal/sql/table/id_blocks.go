package table

import (
	"context"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// A database takes its OIDs and index IDs from blocks. A separate transaction reserves each, so that open schema changes of
// different databases share no lock. The latest block of each database is stored too, so that a rollback does not waste it.

// IDKind describes OIDs or index IDs.
type IDKind struct {
	name             string
	keyElement       int64
	blockSize, limit uint32
}

// The kinds.
var (
	OIDKind     = IDKind{name: "OIDs", keyElement: 1, blockSize: 256, limit: catalog.OIDLimit}
	IndexIDKind = IDKind{name: "index IDs", keyElement: 2, blockSize: 64, limit: uint32(keys.FirstLivenessIndex)}
)

// IDBlock holds the IDs from Start to before End.
type IDBlock struct{ Start, End uint32 }

const (
	blockStartColumn row.ColumnID = 1
	blockEndColumn   row.ColumnID = 2
)

// getBlockKey returns the key of the latest block of database, or of the cluster if database is 0.
func (kind IDKind) getBlockKey(database types.OID) []byte {
	return keys.AppendInteger(keys.AppendInteger(keys.AppendPrefix(nil, keys.IDBlockIndex, keys.SystemGroup), int64(database)), kind.keyElement)
}

func readIDBlock(ctx context.Context, transaction kv.Txn, key []byte) (IDBlock, error) {
	stored, err := transaction.Get(ctx, key, kv.ReadOptions{Mode: kv.Exclusive})
	if stored == nil {
		return IDBlock{}, err
	}
	return IDBlock{uint32(row.FindField(stored, blockStartColumn).Integer), uint32(row.FindField(stored, blockEndColumn).Integer)}, err
}

// ReserveIDs returns at least count IDs, from next on, that no other database gets. next and bound come from the catalog.Allocations
// of database, whose catalog the caller has locked.
func (s *Sequences) ReserveIDs(ctx context.Context, kind IDKind, database types.OID, next, bound, count uint32) (block IDBlock, err error) {
	clusterKey, databaseKey := kind.getBlockKey(0), kind.getBlockKey(database)
	err = s.runTransaction(ctx, func(ctx context.Context, transaction kv.Txn) error {
		latest, err := readIDBlock(ctx, transaction, clusterKey)
		if err == nil {
			block, err = readIDBlock(ctx, transaction, databaseKey)
		}
		if err != nil || max(block.Start, next)+count <= block.End {
			return err
		}
		start := max(latest.End, bound)
		if start != block.End {
			block.Start = start
		}
		if block.End = start + max(kind.blockSize, count); block.End > kind.limit {
			return sqlerr.New(sqlerr.ProgramLimitExceeded, "the cluster has used all %d %s", kind.limit, kind.name)
		}
		value := row.AppendInteger(row.AppendInteger(nil, blockStartColumn, int64(block.Start)), blockEndColumn, int64(block.End))
		return transaction.Write(ctx, []kv.Mutation{{Key: clusterKey, Value: value}, {Key: databaseKey, Value: value}})
	})
	return IDBlock{max(block.Start, next), block.End}, err
}

// DeleteIDBlocks removes what ReserveIDs has stored for database, which the transaction of host drops.
func DeleteIDBlocks(host Host, database types.OID) error {
	return host.GetTransaction().Write(host.GetContext(), []kv.Mutation{{Key: OIDKind.getBlockKey(database)}, {Key: IndexIDKind.getBlockKey(database)}})
}

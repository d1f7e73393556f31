package sql

import (
	"strings"
	"sync/atomic"
	"unsafe"

	"github.com/maypok86/otter/v2"

	"spate/internal/kv"
	"spate/internal/sql/types"
)

// cacheKey holds everything besides the catalog that a compiled statement depends on.
type cacheKey struct {
	text, parameterOIDs, searchPath, role string
	user                                  types.OID
	database                              types.OID
	// processID is set only with temporarySchema.
	processID       uint32
	temporarySchema string
	// abbreviationConflict decides which indexes a plan may read.
	abbreviationConflict types.AbbreviationConflict
	// isTemplate is set if text has placeholders for literals.
	isTemplate bool
}

// newCacheKey returns a key that aliases its arguments.
func newCacheKey(session *Session, text string, parameterOIDs []types.OID) cacheKey {
	oidBytes := unsafe.String((*byte)(unsafe.Pointer(unsafe.SliceData(parameterOIDs))), len(parameterOIDs)*int(unsafe.Sizeof(types.OID(0))))
	temporarySchema, processID := session.GetTemporarySchema(), uint32(0)
	if temporarySchema != "" {
		processID = session.ProcessID
	}
	return cacheKey{
		text, oidBytes, session.GetSearchPath(), session.GetRoleSetting(), session.UserOID, session.DatabaseOID, processID, temporarySchema,
		session.GetAbbreviationConflict(), false,
	}
}

func (k cacheKey) clone() cacheKey {
	k.text, k.parameterOIDs, k.searchPath = strings.Clone(k.text), strings.Clone(k.parameterOIDs), strings.Clone(k.searchPath)
	k.role, k.temporarySchema = strings.Clone(k.role), strings.Clone(k.temporarySchema)
	return k
}

// statementCache holds prepared statements within a size limit. Its admission policy keeps frequent
// statements when many others are used once.
type statementCache struct {
	entries *otter.Cache[cacheKey, *Statement]
	// catalog is the version of the last statement added.
	catalog atomic.Pointer[kv.Catalog]
}

func newStatementCache(maxBytes int64) *statementCache {
	return &statementCache{entries: otter.Must(&otter.Options[cacheKey, *Statement]{
		MaximumWeight: uint64(maxBytes),
		Weigher: func(key cacheKey, statement *Statement) uint32 {
			return uint32(256 + 2*len(key.text) + len(key.searchPath) + statement.EstimateSize())
		},
		// Eviction runs in the calling goroutine, so that an engine needs no Close.
		Executor: func(task func()) { task() },
	})}
}

func (c *statementCache) find(key cacheKey, catalog *kv.Catalog) *Statement {
	if statement, found := c.entries.GetIfPresent(key); found && statement.catalog == catalog {
		return statement
	}
	return nil
}

// add drops the statements of other catalog versions, because each keeps its whole version in memory.
func (c *statementCache) add(key cacheKey, statement *Statement) {
	if c.catalog.Swap(statement.catalog) != statement.catalog {
		c.entries.InvalidateAll()
	}
	c.entries.Set(key, statement)
}

package query

import (
	"maps"
	"time"

	"spate/internal/kv"
	"spate/internal/sql/advisory"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/notify"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// Settings holds a session's run-time parameters. Names are in lower case.
type Settings interface {
	// GetSetting returns the value that SHOW prints. The engine reads search_path for every statement,
	// and timezone, server_version and others on demand.
	GetSetting(name string) (value string, found bool)
	// SetSetting validates and applies set_config. The caller undoes the change on rollback.
	SetSetting(name, value string, isLocal bool) error
	// SetTemporarySchema changes catalog.TemporarySchemaSetting, which SetSetting must refuse.
	SetTemporarySchema(name string) error
	// SaveSettings returns a function that undoes the later calls of SetSetting in the running statement.
	SaveSettings() (restore func())
}

// Portals describes the cursors and other named portals of a session.
type Portals interface {
	ListCursors() ([]pgcatalog.Cursor, error)
	// ReadsRelation reports whether the query of one, whose rows may all be buffered, uses the relation with oid.
	ReadsRelation(oid types.OID) bool
}

// SequenceValue is a value of the sequence that has CreationID.
type SequenceValue struct{ Value, CreationID int64 }

// SequenceState holds the results of currval and lastval. The zero value is ready.
type SequenceState struct {
	// Values maps each sequence that the session has used to its currval.
	Values map[types.OID]SequenceValue
	// Last is the sequence of lastval, or 0.
	Last types.OID
	// IsChanged is set by the engine whenever it modifies the state.
	IsChanged bool
	// RequestNumber must rise with each request of a transaction, so that a cursor uses no value that it took earlier.
	RequestNumber uint64
}

// Session is the client state that a statement can reach. One statement uses it at a time.
// It implements types.Environment.
type Session struct {
	// User is the name under which the role with UserOID has logged in. A session whose UserOID is 0 has no role:
	// it runs no statement, and stored code only through RunAsOwner.
	User     string
	UserOID  types.OID
	Database string
	// DatabaseOID is that of Database. 0 stands for the default database.
	DatabaseOID types.OID
	ProcessID   uint32
	// Portals may be nil.
	Portals Portals
	// Settings may be nil, which gives the search path "public" and the time zone UTC.
	Settings Settings
	// LiteralTimeZone, if not empty, is the TimeZone setting under which the client prepared the running statement.
	LiteralTimeZone string
	// TransactionTime is now(), and StatementTime is statement_timestamp().
	TransactionTime time.Time
	StatementTime   time.Time
	// ReadOnly makes every write and row lock fail with 25006.
	ReadOnly bool
	// SendNotice receives notices and warnings. It may be nil.
	SendNotice func(notice *sqlerr.Error)
	// ForbidRerun, which may be nil, makes a later conflict or failure reach the client instead of repeating the running statement.
	ForbidRerun func() error
	Sequences   SequenceState
	// Locks holds the session-level advisory locks. The caller loads and settles it.
	Locks advisory.Set

	transaction *transactionState
	// fixedIntervalStyle, if not empty, is the IntervalStyle of a session without Settings.
	fixedIntervalStyle string
}

// transactionState holds what the statements of one transaction share.
type transactionState struct {
	deferred table.DeferredChecks
	// committedCatalog is the version before the first schema change, and addedLabels lists the enum labels added since.
	committedCatalog *catalog.Catalog
	addedLabels      []string
	// advisoryTuples holds the transaction-level advisory locks, each with the latest savepoint before it.
	advisoryTuples map[string]kv.Savepoint
	cursors        openCursors
	notifications  notify.Pending
	txn            kv.Txn
	startTime      time.Time
}

// RollBackTo undoes the SET CONSTRAINTS statements, the advisory locks, the notifications and the updates without effect since savepoint.
// Call it with kv.Txn.RollbackTo and RestartFrom.
func (s *Session) RollBackTo(savepoint kv.Savepoint) {
	if s.transaction != nil {
		s.transaction.deferred.RollBackTo(savepoint)
		s.transaction.cursors.rollBackTo(savepoint)
		s.transaction.notifications.RollBackTo(s.transaction.txn, savepoint)
		maps.DeleteFunc(s.transaction.advisoryTuples, func(_ string, position kv.Savepoint) bool { return position >= savepoint })
	}
}

// PrepareIrreversibleEffect implements pgcatalog.Host. The operations that the transaction has speculated must succeed first.
func (r *Runtime) PrepareIrreversibleEffect() error {
	if err := r.Txn.Confirm(r.Context); err != nil || r.session.ForbidRerun == nil {
		return err
	}
	return r.session.ForbidRerun()
}

// DiscardDeferredChecks releases the checks, and their temporary file, of a transaction that has ended.
func (s *Session) DiscardDeferredChecks() {
	if s.transaction != nil {
		s.transaction.deferred.Reset()
		s.transaction = nil
	}
}

// GetSetting returns a run-time parameter. name must be in lower case.
func (s *Session) GetSetting(name string) (value string, found bool) {
	if name == "session_authorization" {
		return s.User, true
	}
	if s.Settings == nil {
		if name == builtin.IntervalStyleSetting {
			return s.fixedIntervalStyle, s.fixedIntervalStyle != ""
		}
		return "", false
	}
	if value, found = s.Settings.GetSetting(name); name == roleSetting {
		value, _ = catalog.ParseRoleSetting(value)
	}
	return value, found
}

// GetSearchPath returns the text of the search_path setting.
func (s *Session) GetSearchPath() string {
	if path, found := s.GetSetting("search_path"); found {
		return path
	}
	return "public"
}

// GetTemporarySchema returns the name of the schema of the session's temporary objects, or "".
func (s *Session) GetTemporarySchema() string {
	name, _ := s.GetSetting(catalog.TemporarySchemaSetting)
	return name
}

// GetRoleSetting returns the argument of catalog.ParseRoleSetting, which is "none" or "" without SET ROLE.
func (s *Session) GetRoleSetting() (value string) {
	if s.Settings != nil {
		value, _ = s.Settings.GetSetting(roleSetting)
	}
	return value
}

// GetTimeZone returns the TimeZone setting.
func (s *Session) GetTimeZone() *time.Location {
	if name, found := s.GetSetting("timezone"); found && name != "UTC" {
		if location, err := types.LoadTimeZone(name); err == nil {
			return location
		}
	}
	return time.UTC
}

// GetAbbreviationConflict is types.GetAbbreviationConflict for the TimeZone setting.
func (s *Session) GetAbbreviationConflict() types.AbbreviationConflict {
	name, _ := s.GetSetting("timezone")
	return types.GetAbbreviationConflict(name)
}

// GetTransactionTime returns the start of the transaction.
func (s *Session) GetTransactionTime() time.Time { return s.TransactionTime }

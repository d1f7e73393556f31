// Package settings defines a session's run-time parameters: their defaults, validation and encoding.
package settings

import (
	"cmp"
	"hash/maphash"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
	"unique"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// MaxEncodedBytes bounds the names and values that one session has set.
const MaxEncodedBytes = 64 << 10

// Names of the parameters that hold the modes of the current transaction.
const (
	TransactionIsolation  = "transaction_isolation"
	TransactionReadOnly   = "transaction_read_only"
	TransactionDeferrable = "transaction_deferrable"
)

const (
	roleName       = "role"
	userName       = "session_authorization"
	databaseName   = "spate.database"
	databaseIDName = "spate.database_id"
	userIDName     = "spate.user_id"
	// requestedPrefix, before the name of an isolation parameter, names the level that the client has given.
	requestedPrefix = "spate.requested."
)

// Settings is an immutable set of parameter values. Names are in lower case.
type Settings struct {
	User, Database string
	// UserID is the OID of the role that has logged in.
	UserID     types.OID
	DatabaseID types.OID
	// A timeout of 0 is disabled.
	StatementTimeout, LockTimeout, IdleInTransactionTimeout, IdleSessionTimeout time.Duration
	// SlowThreshold is negative if no statement counts as slow.
	SlowThreshold                  time.Duration
	IsReadOnly, IsDeferrable       bool
	ReadsProvisionally, LocksReads bool
	// RequestsSnapshot says that the client has explicitly chosen REPEATABLE READ or SERIALIZABLE.
	RequestsSnapshot bool
	// Encoded holds the input of Decode, and Hash is its hash within this process.
	Encoded unique.Handle[string]
	Hash    uint64

	values map[string]string
	// The engine reads these for every statement.
	searchPath, timeZone, role, temporarySchema string
	minNoticeLevel                              int
}

var hashSeed = maphash.MakeSeed()

// New returns the default settings of a session.
func New(user, database string) *Settings {
	return newSettings(map[string]string{userName: user, databaseName: database})
}

// WithLogin returns s for the role with id, which is called s.User.
func (s *Settings) WithLogin(id types.OID, isSuperuser bool) *Settings {
	values := maps.Clone(s.values)
	values[userIDName] = strconv.FormatUint(uint64(id), 10)
	if !isSuperuser {
		values["is_superuser"] = "off"
	}
	return newSettings(values)
}

// WithDatabaseID returns s for the database with id, which is called s.Database.
func (s *Settings) WithDatabaseID(id types.OID) *Settings {
	return s.withValue(databaseIDName, strconv.FormatUint(uint64(id), 10))
}

// WithResetValues returns s with its values as those that RESET restores.
func (s *Settings) WithResetValues() *Settings {
	values := maps.Clone(s.values)
	for name, value := range s.values {
		if definition, isPredefined := definitions[name]; !isPredefined || definition.normalize != nil || name == userName {
			values[builtin.ResetValuePrefix+name] = value
		}
	}
	return newSettings(values)
}

// Decode is the inverse of Settings.Encoded.
func Decode(encoded string) *Settings {
	values := map[string]string{}
	for fields := strings.Split(encoded, "\x00"); len(fields) >= 2; fields = fields[2:] {
		values[fields[0]] = fields[1]
	}
	return newSettings(values)
}

func newSettings(values map[string]string) *Settings {
	var encoded strings.Builder
	for _, name := range slices.Sorted(maps.Keys(values)) {
		encoded.WriteString(name + "\x00" + values[name] + "\x00")
	}
	s := &Settings{values: values, Encoded: unique.Make(encoded.String()), User: values[userName], Database: values[databaseName]}
	s.Hash = maphash.String(hashSeed, encoded.String())
	getValue := func(name string) string { value, _ := s.lookUp(name); return value }
	getTimeout := func(name string) time.Duration { timeout, _ := parseDuration(getValue(name)); return timeout }
	s.StatementTimeout = getTimeout("statement_timeout")
	s.LockTimeout = getTimeout("lock_timeout")
	s.IdleInTransactionTimeout = getTimeout("idle_in_transaction_session_timeout")
	s.SlowThreshold = getTimeout("log_min_duration_statement")
	s.IdleSessionTimeout = getTimeout("idle_session_timeout")
	s.IsReadOnly = getValue(TransactionReadOnly) == "on"
	s.IsDeferrable = getValue(TransactionDeferrable) == "on"
	s.LocksReads = getValue(lockingReads) == "on"
	s.ReadsProvisionally = getValue(provisionalReads) == "on"
	s.RequestsSnapshot = isSnapshotLevel(cmp.Or(values[requestedPrefix+TransactionIsolation], values[requestedPrefix+"default_"+TransactionIsolation]))
	s.searchPath = getValue("search_path")
	s.timeZone = getValue("timezone")
	s.role = getValue("role")
	userID, _ := strconv.ParseUint(values[userIDName], 10, 32)
	databaseID, _ := strconv.ParseUint(values[databaseIDName], 10, 32)
	s.UserID = types.OID(userID)
	s.DatabaseID = types.OID(databaseID)
	s.temporarySchema = values[catalog.TemporarySchemaSetting]
	s.minNoticeLevel = slices.Index(messageLevels, getValue("client_min_messages"))
	return s
}

// GetDisplayValue returns the value that SHOW prints.
func (s *Settings) GetDisplayValue(name string) (value string, found bool) {
	if value, found = s.Get(name); name == roleName {
		value, _ = catalog.ParseRoleSetting(value)
	}
	return value, found
}

// Get returns the stored value of a parameter.
func (s *Settings) Get(name string) (value string, found bool) {
	switch name {
	case "search_path":
		return s.searchPath, true
	case catalog.TemporarySchemaSetting:
		return s.temporarySchema, true
	case "role":
		return s.role, true
	case "timezone":
		return s.timeZone, true
	}
	return s.lookUp(name)
}

func (s *Settings) lookUp(name string) (value string, found bool) {
	value, found = s.values[name]
	if found {
		return value, true
	}
	if IsTransactionMode(name) {
		return s.lookUp("default_" + name)
	}
	name = strings.TrimPrefix(name, builtin.ResetValuePrefix)
	definition, found := definitions[name]
	return definition.defaultValue, found
}

// IsTransactionMode reports whether name is a mode of the current transaction, which SET changes locally.
func IsTransactionMode(name string) bool {
	return name == TransactionIsolation || name == TransactionReadOnly || name == TransactionDeferrable
}

func isSnapshotLevel(level string) bool { return level == "serializable" || level == "repeatable read" }

// With returns s with a validated value for name.
func (s *Settings) With(name, value string) (*Settings, error) {
	return s.withBounded(name, value, MaxEncodedBytes)
}

func (s *Settings) withBounded(name, value string, maxBytes int) (*Settings, error) {
	if strings.TrimPrefix(name, "default_") == TransactionIsolation {
		if level := strings.ToLower(value); name != TransactionIsolation || isSnapshotLevel(level) != s.RequestsSnapshot {
			s = s.withValue(requestedPrefix+name, level)
		}
	}
	value, err := s.normalize(name, value)
	if err != nil {
		return nil, err
	}
	if current, found := s.lookUp(name); found && current == value {
		return s, nil
	}
	if len(s.Encoded.Value())+len(name)+len(value)-len(s.values[name]) > maxBytes {
		return nil, newSizeError()
	}
	return s.withValue(name, value), nil
}

func (s *Settings) withValue(name, value string) *Settings {
	values := maps.Clone(s.values)
	values[name] = value
	return newSettings(values)
}

func (s *Settings) normalize(name, value string) (string, error) {
	if err := types.ValidateEncoding(name + value); err != nil {
		return "", err
	}
	definition, found := definitions[name]
	switch {
	case name == userName && value == s.User:
		return value, nil
	case name == userName:
		return "", sqlerr.NewUnsupported("SET SESSION AUTHORIZATION to another role").WithHint("Use SET ROLE.")
	case !found && strings.Contains(name, ".") && !strings.HasPrefix(name, builtin.ResetValuePrefix):
		return value, nil
	case !found:
		return "", NewUnknownError(name)
	case definition.normalize == nil:
		return "", sqlerr.New(sqlerr.CantChangeRuntimeParam, `parameter "%s" cannot be changed`, name)
	}
	return definition.normalize(GetDisplayName(name), value)
}

// IsNoticeSent reports whether client_min_messages admits a notice of severity.
func (s *Settings) IsNoticeSent(severity string) bool {
	if severity == "DEBUG" {
		severity = "debug1"
	}
	return severity == "INFO" || slices.Index(messageLevels, strings.ToLower(severity)) >= s.minNoticeLevel
}

// NewUnknownError returns the error for a parameter that does not exist.
func NewUnknownError(name string) error {
	if slices.Contains(strings.Fields(postgreSQLNames), name) {
		return sqlerr.NewUnsupported(`parameter "%s"`, name)
	}
	return sqlerr.New(sqlerr.UndefinedObject, `unrecognized configuration parameter "%s"`, name)
}

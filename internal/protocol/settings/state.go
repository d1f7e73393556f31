package settings

import (
	"maps"
	"math"
	"slices"
	"strings"

	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
)

// maxPlaceholderBytes is the size of settings from which they get no further placeholders, so that those cannot use up
// MaxEncodedBytes.
const maxPlaceholderBytes = MaxEncodedBytes / 4

// State holds the settings of a session within a transaction.
type State struct {
	// Current applies now. Session applies after a commit: it lacks the changes of SET LOCAL.
	Current, Session *Settings
}

// Set applies SET, SET LOCAL or set_config.
func (s *State) Set(name, value string, isLocal bool) error {
	return s.setBounded(name, value, isLocal, MaxEncodedBytes)
}

// Repeat is Set for a change of which a node has checked the size. The node omits superseded changes, so the settings can exceed
// the limit between two of the others.
func (s *State) Repeat(name, value string, isLocal bool) error {
	return s.setBounded(name, value, isLocal, math.MaxInt)
}

func (s *State) setBounded(name, value string, isLocal bool, maxBytes int) error {
	current, err := s.Current.withBounded(name, value, maxBytes)
	if err != nil {
		return err
	}
	session := s.Session
	switch {
	case isLocal || IsTransactionMode(name):
	case session == s.Current:
		session = current
	default:
		session, err = session.withBounded(name, value, maxBytes)
		if err != nil {
			return err
		}
	}
	// The modes of the transaction in progress do not follow a change of their defaults.
	if mode, found := strings.CutPrefix(name, "default_"); found && IsTransactionMode(mode) {
		current = current.withValuesOf(s.Current, mode)
	}
	s.Current, s.Session = current, session
	if name == userName {
		return s.setBounded(roleName, "none", isLocal, maxBytes)
	}
	return nil
}

// SetAfterQuery is Set in a transaction that has run a statement, and so can only become more restricted.
func (s *State) SetAfterQuery(name, value string, isLocal bool) error {
	next := *s
	if err := next.Set(name, value, isLocal); err != nil {
		return err
	}
	if s.Current.IsReadOnly && !next.Current.IsReadOnly || s.Current.IsDeferrable != next.Current.IsDeferrable {
		return sqlerr.New(sqlerr.ActiveSQLTransaction, `parameter "%s" must be set before any query`, name)
	}
	*s = next
	return nil
}

// CountHiddenBytes returns the size by which values of s.Session exceed those of s.Current.
func (s *State) CountHiddenBytes() (byteCount int) {
	if s.Session != s.Current {
		for name, value := range s.Session.values {
			byteCount += max(0, len(value)-len(s.Current.values[name]))
		}
	}
	return byteCount
}

// CheckSize fails if s.Session, with further hiddenBytes, exceeds MaxEncodedBytes.
func (s *State) CheckSize(hiddenBytes int) error {
	if hiddenBytes > 0 && len(s.Session.Encoded.Value())+hiddenBytes > MaxEncodedBytes {
		return newSizeError()
	}
	return nil
}

func newSizeError() error {
	return sqlerr.New(sqlerr.ProgramLimitExceeded, "session parameters exceed the limit of %d bytes", MaxEncodedBytes)
}

// SetTemporarySchema records the schema that the engine has created or dropped for the session. The name proves
// ownership, so Set refuses the parameter.
func (s *State) SetTemporarySchema(name string) {
	s.Current = s.Current.withValue(catalog.TemporarySchemaSetting, name)
	s.Session = s.Session.withValue(catalog.TemporarySchemaSetting, name)
}

// Restore replaces s by earlier. As in PostgreSQL, an application's parameter that earlier lacks stays defined, and is empty.
func (s *State) Restore(earlier State) {
	previous := s.Current
	s.Current = earlier.Current.withPlaceholders(previous)
	s.Session = s.Current
	if earlier.Session != earlier.Current {
		s.Session = earlier.Session.withPlaceholders(previous)
	}
}

// withPlaceholders returns s with an empty value for each parameter of source that it does not define.
func (s *Settings) withPlaceholders(source *Settings) *Settings {
	size := len(s.Encoded.Value())
	if s == source || size >= maxPlaceholderBytes {
		return s
	}
	var missing []string
	for name := range source.values {
		if _, found := s.lookUp(name); !found {
			missing = append(missing, name)
		}
	}
	if missing == nil {
		return s
	}
	slices.Sort(missing)
	values := maps.Clone(s.values)
	for _, name := range missing {
		size += len(name) + len("\x00\x00")
		if size <= maxPlaceholderBytes {
			values[name] = ""
		}
	}
	return newSettings(values)
}

// ResetAll applies RESET ALL, which returns to initial but keeps the role, the temporary schema and the modes of the transaction.
func (s *State) ResetAll(initial *Settings) {
	s.Restore(State{
		Current: initial.withValuesOf(s.Current, roleName, catalog.TemporarySchemaSetting, TransactionReadOnly, TransactionDeferrable).withLevelOf(s.Current),
		Session: initial.withValuesOf(s.Session, roleName, catalog.TemporarySchemaSetting),
	})
}

// CopyTransactionModes gives the current transaction the modes and the requested isolation level of source.
func (s *State) CopyTransactionModes(source *Settings) {
	s.Current = s.Current.withValuesOf(source, TransactionReadOnly, TransactionDeferrable).withLevelOf(source)
}

// withLevelOf returns s with the RequestsSnapshot of source.
func (s *Settings) withLevelOf(source *Settings) *Settings {
	switch {
	case s.RequestsSnapshot == source.RequestsSnapshot:
		return s
	case source.RequestsSnapshot:
		return s.withValue(requestedPrefix+TransactionIsolation, "repeatable read")
	}
	return s.withValue(requestedPrefix+TransactionIsolation, "read committed")
}

func (s *Settings) withValuesOf(source *Settings, names ...string) *Settings {
	for _, name := range names {
		value, _ := source.lookUp(name)
		if current, _ := s.lookUp(name); current != value {
			s = s.withValue(name, value)
		}
	}
	return s
}

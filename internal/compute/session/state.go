package session

import (
	"slices"

	"spate/internal/protocol"
	"spate/internal/protocol/settings"
	"spate/internal/sql"
	"spate/internal/sql/catalog"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// GetSetting implements sql.Settings.
func (w *worker) GetSetting(name string) (string, bool) { return w.state.Current.Get(name) }

// SetSetting implements sql.Settings.
func (w *worker) SetSetting(name, value string, isLocal bool) error {
	next := w.state
	err := next.SetAfterQuery(name, value, isLocal)
	if err == nil && !isLocal { // the proxy could refuse it only after the commit
		err = next.CheckSize(int(w.request.HiddenSettingsBytes))
	}
	if err != nil {
		return err
	}
	w.state = next
	w.applySettings()
	w.output.addSettingChange(&protocol.SettingChange{Name: name, Value: value, IsLocal: isLocal})
	return nil
}

// keepsSnapshot returns kv.Options.KeepsSnapshot for a transaction with current.
func keepsSnapshot(current *settings.Settings) bool {
	return current.IsReadOnly && (current.IsDeferrable || current.RequestsSnapshot)
}

// applySettings updates the state that is derived from w.state. It must follow each change of that.
func (w *worker) applySettings() {
	current, session := w.state.Current, &w.session
	if w.runningCursor != nil {
		session = &w.runningCursor.session
	}
	session.ReadOnly, session.Locks.Timeout = current.IsReadOnly, current.LockTimeout
	w.txn.SetLockTimeout(current.LockTimeout)
	w.txn.SetKeepsSnapshot(keepsSnapshot(current))
	if current.LockTimeout > 0 {
		w.txn.Speculate(false) // see configureTransaction
	}
}

// SetTemporarySchema implements sql.Settings.
func (w *worker) SetTemporarySchema(name string) error {
	w.state.SetTemporarySchema(name)
	w.output.addSettingChange(&protocol.SettingChange{Name: catalog.TemporarySchemaSetting, Value: name})
	return nil
}

// SaveSettings implements sql.Settings.
func (w *worker) SaveSettings() (restore func()) {
	state, changes := w.state, w.output.getSettingChanges()
	return func() {
		w.state = state
		w.applySettings()
		w.output.setSettingChanges(changes)
	}
}

// findOpenPortals returns those of the running step. The commit has none.
func (w *worker) findOpenPortals() *protocol.OpenPortals {
	for index := w.nextStep; index >= 0 && index < len(w.request.Steps); index-- {
		if open := w.request.Steps[index].OpenPortals; open != nil {
			return open
		}
	}
	return nil
}

// ListCursors implements query.Portals.
func (w *worker) ListCursors() (cursors []pgcatalog.Cursor, _ error) {
	open := w.findOpenPortals()
	if open.GetIsTooLarge() {
		return nil, sqlerr.New(sqlerr.ProgramLimitExceeded, "pg_cursors exceeds the limit of %d bytes", protocol.MaxOpenPortalsBytes)
	}
	for _, portal := range open.GetPortals() {
		cursors = append(cursors, pgcatalog.Cursor{Name: portal.Name, Statement: portal.Statement, IsHoldable: portal.IsHoldable, CreatedAt: portal.CreatedAt})
	}
	return cursors, nil
}

// ReadsRelation implements query.Portals.
func (w *worker) ReadsRelation(oid types.OID) bool {
	return slices.Contains(w.findOpenPortals().GetRelationIds(), oid)
}

func loadSequences(state *sql.SequenceState, saved *protocol.Sequences) {
	clear(state.Values)
	state.Last = saved.GetLastId()
	state.IsChanged = false
	state.RequestNumber++
	for index := range min(len(saved.GetIds()), len(saved.GetValues()), len(saved.GetCreationIds())) {
		if state.Values == nil {
			state.Values = map[types.OID]sql.SequenceValue{}
		}
		state.Values[saved.Ids[index]] = sql.SequenceValue{Value: saved.Values[index], CreationID: saved.CreationIds[index]}
	}
}

func saveSequences(state *sql.SequenceState) *protocol.Sequences {
	if !state.IsChanged {
		return nil
	}
	saved := &protocol.Sequences{LastId: state.Last}
	for id, value := range state.Values {
		saved.Ids = append(saved.Ids, id)
		saved.Values = append(saved.Values, value.Value)
		saved.CreationIds = append(saved.CreationIds, value.CreationID)
	}
	return saved
}

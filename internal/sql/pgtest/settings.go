package pgtest

import "maps"

// Settings holds the parameters of a test's session, and accepts any value.
type Settings map[string]string

// GetSetting returns the parameter called name.
func (s Settings) GetSetting(name string) (string, bool) {
	value, found := s[name]
	return value, found
}

// SetSetting treats SET LOCAL like SET.
func (s Settings) SetSetting(name, value string, _ bool) error {
	s[name] = value
	return nil
}

// SetTemporarySchema sets catalog.TemporarySchemaSetting.
func (s Settings) SetTemporarySchema(name string) error {
	return s.SetSetting("spate.temporary_schema", name, false)
}

// SaveSettings returns a function that undoes the later calls of SetSetting.
func (s Settings) SaveSettings() (restore func()) {
	saved := maps.Clone(s)
	return func() {
		clear(s)
		maps.Copy(s, saved)
	}
}

package pgclient

// WithIsolation returns endpoints whose transactions run at level.
func (e *Endpoints) WithIsolation(level string) *Endpoints {
	changed := &Endpoints{}
	for _, config := range e.configs {
		config = config.Copy()
		config.RuntimeParams[isolationParameter] = level
		changed.configs = append(changed.configs, config)
	}
	return changed
}

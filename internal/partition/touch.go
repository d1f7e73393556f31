package partition

// PublishViews does nothing.
func (s *Store) PublishViews([]*View) {}

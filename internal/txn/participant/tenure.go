package participant

// GetContentionHorizon is the timestamp of kv.TenureUser.GetContentionHorizon.
func (l *Local) GetContentionHorizon() (horizon uint64) {
	l.engine.mu.LockCentral()
	defer l.engine.mu.Unlock()
	horizon = l.id.Start
	for locked := range l.engine.listShards(l.owner.ListShards()) {
		horizon = max(horizon, locked.lastForeignHolder.Load())
	}
	return horizon
}

// recordForeignHolder must precede the prepare and the end of p.
func (p *participant) recordForeignHolder() {
	if p.local != nil || !p.isOpen() || !p.hasLocks() {
		return
	}
	now := p.engine.Clock.Now()
	for locked := range p.engine.listShards(p.owner.ListShards()) {
		locked.raiseLastForeignHolder(now)
	}
}

func (s *shard) raiseLastForeignHolder(now uint64) {
	for last := s.lastForeignHolder.Load(); last < now && !s.lastForeignHolder.CompareAndSwap(last, now); {
		last = s.lastForeignHolder.Load()
	}
}

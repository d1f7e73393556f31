package participant

import "slices"

// activeList is an unordered list of participants that have not ended. A participant that began latch-only is in that of a
// shard, and any other in that of the engine.
type activeList []*participant

func (l *activeList) add(p *participant) {
	p.activeIndex = len(*l)
	*l = append(*l, p)
}

func (l *activeList) remove(p *participant) {
	elements := *l
	last := len(elements) - 1
	elements[last].activeIndex = p.activeIndex
	elements[p.activeIndex] = elements[last]
	elements[last] = nil
	*l = elements[:last]
}

// listActive returns every participant, in a new slice. It requires the central mutex, and goes to the exclusive level.
func (e *Engine) listActive() []*participant {
	active := append(make([]*participant, 0, e.countActive()), e.centralActive...)
	for index := range e.shards {
		active = append(active, e.shards[index].active...)
	}
	for _, p := range active {
		p.mayBeReferenced = true
	}
	return active
}

// countActive is len(e.listActive()).
func (e *Engine) countActive() int {
	e.mu.latchAllShards()
	count := len(e.centralActive)
	for index := range e.shards {
		count += len(e.shards[index].active)
	}
	return count
}

// findActive returns an element of listActive that matches, or nil.
func (e *Engine) findActive(matches func(*participant) bool) *participant {
	active := e.listActive()
	if index := slices.IndexFunc(active, matches); index >= 0 {
		return active[index]
	}
	return nil
}

// filterActive returns the elements of listActive that match.
func (e *Engine) filterActive(matches func(*participant) bool) []*participant {
	return slices.DeleteFunc(e.listActive(), func(p *participant) bool { return !matches(p) })
}

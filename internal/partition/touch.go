package partition

import (
	"encoding/binary"
	"sort"

	"spate/internal/keys"
)

// A read spends most of its time on misses of the processor's cache and on unpacking, and holds the caller's mutex
// meanwhile. TouchKey and TouchSpan do that work first, without the mutex. They perform no I/O, and no result depends on
// them, so their views may be out of date. See journal/compressed-pages.md.

// viewIndex holds the views of a node, ascending, with the first 16 bytes of the lowest route of each.
type viewIndex struct {
	starts [][2]uint64
	views  []*View
}

func abbreviateRoute(route []byte) [2]uint64 {
	var padded [16]byte
	copy(padded[:], route)
	return [2]uint64{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:])}
}

// PublishViews sets the views, which must ascend, that TouchKey and TouchSpan use. It retains them until the next call.
func (s *Store) PublishViews(views []*View) {
	index := &viewIndex{starts: make([][2]uint64, len(views)), views: views}
	for position, view := range views {
		index.starts[position] = abbreviateRoute(view.segments[0].routes.Start)
	}
	s.published.Store(index)
}

// findPublishedLayers returns the layers that probably hold key.
func (s *Store) findPublishedLayers(key []byte) []layer {
	index := s.published.Load()
	if index == nil || len(key) < keys.IndexLength {
		return nil
	}
	route := keys.GetRoute(key)
	target := abbreviateRoute(route)
	next := sort.Search(len(index.starts), func(position int) bool {
		start := &index.starts[position]
		return start[0] > target[0] || start[0] == target[0] && start[1] > target[1]
	})
	if next == 0 {
		return nil
	}
	view := index.views[next-1]
	if current := &view.segments[findSegment(view.segments, route)]; current.routes.Contains(route) {
		return current.layers
	}
	return nil
}

// TouchKey makes a following Partition.Get of key on this processor fast.
func (s *Store) TouchKey(key []byte) {
	layers, read, hash := s.findPublishedLayers(key), Read{cache: s.cache, ignoresMisses: true}, hashKey(key)
	w := acquireWorkspace()
	defer w.release()
	var probe filterProbe
	probe.setHash(hash)
	for index := range layers {
		if w.openKey(&read, &layers[index], key, &probe, 0) == keyFound && w.history.next(&read) && w.history.Kind != Delta {
			return
		}
	}
}

// TouchSpan is TouchKey for the first rows of a Partition.Scan.
func (s *Store) TouchSpan(span keys.Span, reverse bool) {
	layers := s.findPublishedLayers(span.Start)
	if len(layers) == 0 {
		return
	}
	w := acquireWorkspace()
	defer w.release()
	m := merger{workspace: w, cursors: w.cursors, read: &Read{cache: s.cache, ignoresMisses: true}, span: span, reverse: reverse, prefix: findSpanPrefix(span)}
	m.addLayers(layers)
	m.seek()
	m.closeCursors()
	w.cursors = m.cursors
}

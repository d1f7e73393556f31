package proxy

import (
	"maps"
	"slices"
	"strings"
	"time"

	"spate/internal/protocol"
)

// openPortals is what a node needs to know of a connection's named portals.
type openPortals struct {
	// listedBytes is the size of their portal.listing.
	listedBytes int
	// relationCounts counts the entries of their portal.relationIDs.
	relationCounts map[uint32]int
	// description is nil after a change.
	description *protocol.OpenPortals
}

// addListing makes the new portal p a row of pg_cursors.
func (s *portalSet) addListing(p *portal, name, text string) {
	text = strings.Clone(text[:min(len(text), protocol.MaxOpenPortalsBytes)]) // a longer one is never sent
	p.listing = &protocol.Portal{Name: strings.ToValidUTF8(name, "?"), Statement: text, IsHoldable: p.isHeld, CreatedAt: time.Now().UnixMicro()}
	s.open.listedBytes += p.listing.SizeVT()
	s.open.description = nil
}

func (s *portalSet) removeListing(p *portal) {
	if p.listing != nil {
		s.setRelations(p, nil)
		s.open.listedBytes -= p.listing.SizeVT()
		p.listing = nil
	}
}

// setRelations replaces the relations that p, if it is named, protects from the schema changes of its transaction.
func (s *portalSet) setRelations(p *portal, relationIDs []uint32) {
	if p.listing == nil {
		return
	}
	if s.open.relationCounts == nil {
		s.open.relationCounts = map[uint32]int{}
	}
	counts := s.open.relationCounts
	for _, id := range relationIDs {
		counts[id]++
	}
	for _, id := range p.relationIDs {
		if counts[id]--; counts[id] == 0 {
			delete(counts, id)
		}
	}
	p.relationIDs, s.open.description = relationIDs, nil
}

// describeOpenPortals returns the same pointer until the portals change.
func (s *portalSet) describeOpenPortals() *protocol.OpenPortals {
	open := &s.open
	if open.description != nil {
		return open.description
	}
	open.description = &protocol.OpenPortals{
		RelationIds: slices.Sorted(maps.Keys(open.relationCounts)), IsTooLarge: open.listedBytes > protocol.MaxOpenPortalsBytes,
	}
	if !open.description.IsTooLarge {
		for _, p := range s.list() {
			if p.listing != nil {
				open.description.Portals = append(open.description.Portals, p.listing)
			}
		}
	}
	return open.description
}

// addPortalChanges records in message what has happened to the portals since the previous execution of the batch.
func (c *client) addPortalChanges(message *protocol.Step) {
	b, s := &c.batch, &c.portals
	if b.firstExecute > 0 {
		message.ClosedCursors = s.closedCursors[b.closedCursorCount:]
	}
	b.closedCursorCount = len(s.closedCursors)
	if len(s.named) == 0 && b.openPortals == nil {
		return
	}
	if open := s.describeOpenPortals(); open != b.openPortals {
		message.OpenPortals, b.openPortals = open, open
		b.size += open.SizeVT()
	}
}

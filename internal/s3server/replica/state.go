package replica

import (
	"strings"
	"time"

	"github.com/tidwall/btree"

	"spate/internal/s3server/disk"
)

// logPosition identifies a Raft entry.
type logPosition struct {
	term, index uint64
}

// isBefore orders logs by their last entry, as a Raft election does.
func (p logPosition) isBefore(other logPosition) bool {
	return p.term < other.term || (p.term == other.term && p.index < other.index)
}

// state is a shard's replicated state machine.
type state struct {
	applied logPosition
	// epoch advances about once a minute. A large body uploaded under epoch e can commit only until
	// epoch e+1 ends, so a replica can delete it afterwards without trusting any clock.
	epoch   uint64
	objects *btree.BTreeG[Object]
}

// initialPosition is that of an empty log. Raft cannot send a snapshot at index 0.
var initialPosition = logPosition{1, 1}

func newState() state {
	less := func(a, b Object) bool { return a.Name < b.Name }
	return state{applied: initialPosition, objects: btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})}
}

// clone takes constant time. The copy can be read without the node's lock.
func (s state) clone() state {
	s.objects = s.objects.Copy()
	return s
}

func appendState(buffer []byte, s state, withLocations bool) []byte {
	buffer = appendBool(appendUvarints(buffer, s.applied.term, s.applied.index, s.epoch, uint64(s.objects.Len())), withLocations)
	s.objects.Scan(func(object Object) bool {
		buffer = appendObject(buffer, object)
		if withLocations {
			buffer = appendUvarints(buffer, uint64(object.location.Segment), uint64(object.location.Offset))
		}
		return true
	})
	return buffer
}

func (d *decoder) readState() state {
	s := newState()
	s.applied, s.epoch = logPosition{d.readUvarint(), d.readUvarint()}, d.readUvarint()
	count, withLocations := d.readCount(), d.readBool()
	for i := 0; i < count && d.err == nil; i++ {
		object := d.readObject()
		if withLocations {
			object.location = d.readLocation()
		}
		s.objects.Load(object)
	}
	return s
}

// missingBody is a live object whose body this node lacks.
type missingBody struct {
	name string
	// fetchAfter delays repair, for an upload still in progress or after a failed fetch.
	fetchAfter time.Time
}

// applyOperation executes a committed write. end is the location just past its journal record.
func (s *shard) applyOperation(op *operation, end disk.Location) error {
	switch op.kind {
	case opPut:
		err := s.applyPut(op, end)
		if err != nil {
			s.removeFile(op.object.id) // At most one committed entry refers to a body.
		}
		return err
	case opDelete:
		for _, name := range op.names {
			if previous, existed := s.objects.Delete(Object{Name: name}); existed {
				s.releaseBody(previous)
			}
		}
	case opAdvanceEpoch:
		s.epoch++
		s.removeExpiredUploads()
	}
	return nil
}

func (s *shard) applyPut(op *operation, end disk.Location) error {
	previous, exists := s.objects.Get(op.object)
	switch condition := op.condition; {
	case condition.IfPresent && !exists:
		return ErrNotFound
	case condition.IfAbsent && exists, condition.IfPresent && condition.IfETag != ETag{} && condition.IfETag != previous.ETag:
		return ErrPreconditionFailed
	case !op.object.isInline() && isUploadExpired(op.uploadEpoch, s.epoch):
		return errUploadExpired
	}
	object := op.object
	if len(op.body) > 0 {
		object.location = end.Advance(-len(op.body))
	}
	s.objects.Set(object)
	if exists {
		s.releaseBody(previous)
	}
	s.retainBody(object)
	return nil
}

func (s *shard) executeRead(op *operation) result {
	if op.kind == opLookup {
		if object, exists := s.objects.Get(Object{Name: op.names[0]}); exists {
			return result{objects: []Object{object}}
		}
		return result{err: ErrNotFound}
	}
	var objects []Object
	prefix, firstName := op.names[0], op.names[1]
	s.objects.Ascend(Object{Name: max(prefix, firstName)}, func(object Object) bool {
		if !strings.HasPrefix(object.Name, prefix) {
			return false
		}
		objects = append(objects, object)
		return len(objects) < MaxListSize
	})
	return result{objects: objects}
}

// retainBody accounts for the body of an object that has entered the state.
func (s *shard) retainBody(object Object) {
	s.objectBytes += object.Size
	switch {
	case object.Size == 0:
	case object.location.Segment != 0:
		s.node.liveBytes[object.location.Segment] += getJournalFootprint(object)
	case object.isInline():
		s.missing[object.id] = missingBody{name: object.Name}
	case s.files[object.id] != "":
		delete(s.uploads, object.id)
	default:
		s.missing[object.id] = missingBody{name: object.Name, fetchAfter: time.Now().Add(uploadGracePeriod)}
	}
}

// releaseBody reverses retainBody and discards the body.
func (s *shard) releaseBody(object Object) {
	s.objectBytes -= object.Size
	delete(s.missing, object.id)
	if segment := object.location.Segment; segment != 0 {
		if s.node.liveBytes[segment] -= getJournalFootprint(object); s.node.liveBytes[segment] == 0 {
			delete(s.node.liveBytes, segment)
		}
	} else if !object.isInline() {
		s.removeFile(object.id)
	}
}

// getJournalFootprint estimates the size of the record that holds an inline body. Counting the body
// alone would make a segment of tiny live objects look like garbage, and compact it forever.
func getJournalFootprint(object Object) int64 {
	const recordOverhead = 64
	return object.getEncodedSize() + int64(len(object.Name)) + recordOverhead
}

// getLiveObject returns this replica's entry for object, if the name still refers to the same body.
func (s *shard) getLiveObject(object Object) (Object, bool) {
	current, exists := s.objects.Get(object)
	return current, exists && current.id == object.id
}

// setLocation records where a live inline body is now, or with the zero location that it is lost.
func (s *shard) setLocation(object Object, location disk.Location) {
	if current, isLive := s.getLiveObject(object); isLive {
		s.releaseBody(current)
		current.location = location
		s.objects.Set(current)
		s.retainBody(current)
	}
}

// installState replaces the state and the log. It keeps every local body that the new state refers to,
// including those in unapplied entries, which may be the last copies of an acknowledged PUT.
func (s *shard) installState(next state) {
	keepBody := func(local Object) (isKept bool) {
		object, exists := next.objects.Get(local)
		if isKept = exists && object.id == local.id; isKept && local.location.Segment != 0 {
			next.objects.Set(local)
		}
		return isKept
	}
	s.objects.Scan(func(local Object) bool {
		if keepBody(local) && !local.isInline() {
			s.objectBytes -= local.Size
			delete(s.missing, local.id)
		} else {
			s.releaseBody(local)
		}
		return true
	})
	for _, entry := range s.log.getEntriesAfter(s.applied.index) {
		if _, op, err := decodeEntry(entry.GetData()); err == nil && len(op.body) > 0 {
			op.object.location = entry.end.Advance(-len(op.body))
			keepBody(op.object)
		}
	}
	s.state = next
	s.objects.Scan(func(object Object) bool {
		s.retainBody(object)
		return true
	})
	s.log = raftLog{base: next.applied}
	s.hardState.commit = next.applied.index
	s.removeExpiredUploads()
}

package replica

import (
	"errors"
	"math"

	"spate/internal/s3server/disk"
)

const (
	// MaxObjectSize bounds a PUT, which its receiver holds in memory.
	MaxObjectSize = 256 << 20
	// MaxInlineSize is the largest body that travels in a Raft entry and stays in the journal. A larger
	// one is a file, uploaded to the replicas before its entry is proposed.
	MaxInlineSize = 256 << 10
	// MaxListSize is the most objects that one List returns.
	MaxListSize = 1001
)

var (
	// ErrNotFound reports an absent object.
	ErrNotFound = errors.New("the object does not exist")
	// ErrPreconditionFailed reports that a PUT's condition did not hold.
	ErrPreconditionFailed = errors.New("the precondition did not hold")
	// ErrDiskFull reports a PUT that was refused without effect.
	ErrDiskFull = errors.New("a replica's disk is full; delete objects or add space")
	// ErrRateExceeded reports a request that was refused without effect.
	ErrRateExceeded = errors.New("the request rate exceeds the configured limit")
	// ErrUnavailable reports a request whose outcome is unknown.
	ErrUnavailable = errors.New("a majority of the shard's replicas did not respond")
	// ErrBodyUnavailable reports that no replica returned a body. The object may have been replaced.
	ErrBodyUnavailable = errors.New("no reachable replica holds the object's body")

	// errNotLeader reports that an operation did not and will not take effect, so it can be sent again.
	errNotLeader = errors.New("this replica is not the shard's leader")
	// errUploadExpired reports that the replicas may have discarded a large body before its entry committed.
	errUploadExpired = errors.New("the upload expired before it committed")
)

// resultErrors numbers the errors that a leader returns to a forwarding node.
var resultErrors = []error{nil, ErrUnavailable, ErrNotFound, ErrPreconditionFailed, ErrDiskFull, errNotLeader, errUploadExpired, ErrRateExceeded}

// ETag is the first half of the SHA-256 digest of a body.
type ETag [16]byte

// Object is the replicated metadata of an object.
type Object struct {
	Name         string
	Size         int64
	ETag         ETag
	ModifiedUnix int64

	id disk.BodyID
	// location is where this node's journal holds an inline body. It is not replicated.
	location disk.Location
}

func (o Object) isInline() bool { return o.Size <= MaxInlineSize }

func (o Object) getEncodedSize() int64 { return disk.GetEncodedSize(o.Size) }

func appendObject(buffer []byte, o Object) []byte {
	buffer = appendUvarints(appendString(buffer, o.Name), uint64(o.Size), uint64(o.ModifiedUnix))
	return append(append(buffer, o.ETag[:]...), o.id[:]...)
}

func (d *decoder) readObject() Object {
	o := Object{Name: d.readString(), Size: int64(d.readInt(MaxObjectSize)), ModifiedUnix: int64(d.readUvarint())}
	copy(o.ETag[:], d.readBytes(len(o.ETag)))
	copy(o.id[:], d.readBytes(len(o.id)))
	return o
}

// Condition guards a PUT.
type Condition struct {
	IfAbsent bool
	// IfPresent requires the object to exist, and to have IfETag unless that is zero.
	IfPresent bool
	IfETag    ETag
}

type operationKind int

// The first three kinds are Raft entries, so their numbers are part of the on-disk format.
const (
	opPut operationKind = iota
	opDelete
	opAdvanceEpoch
	opLookup
	opList
)

// operation is a request to a shard's leader.
type operation struct {
	kind operationKind

	object      Object // opPut.
	condition   Condition
	uploadEpoch uint64 // The lowest epoch under which a replica accepted a large body.
	body        []byte // An encoded inline body.

	// names holds the objects of opDelete, the object of opLookup, or the prefix and first name of opList.
	names []string
}

func (op *operation) isRead() bool { return op.kind >= opLookup }

// appendOperation puts an inline body last, so that its location follows from the record's end.
func appendOperation(buffer []byte, op *operation) []byte {
	buffer = appendUvarints(buffer, uint64(op.kind))
	if op.kind == opPut {
		buffer = appendBool(appendBool(appendObject(buffer, op.object), op.condition.IfAbsent), op.condition.IfPresent)
		if op.condition.IfPresent {
			buffer = append(buffer, op.condition.IfETag[:]...)
		}
		return append(appendUvarints(buffer, op.uploadEpoch), op.body...)
	}
	buffer = appendUvarints(buffer, uint64(len(op.names)))
	for _, name := range op.names {
		buffer = appendString(buffer, name)
	}
	return buffer
}

func (d *decoder) readOperation() operation {
	op := operation{kind: operationKind(d.readInt(int(opList)))}
	if op.kind == opPut {
		op.object = d.readObject()
		op.condition = Condition{IfAbsent: d.readBool(), IfPresent: d.readBool()}
		if op.condition.IfPresent {
			copy(op.condition.IfETag[:], d.readBytes(len(ETag{})))
		}
		op.uploadEpoch = d.readUvarint()
		if op.object.isInline() {
			op.body = d.readBytes(int(op.object.getEncodedSize()))
		}
	} else {
		op.names = make([]string, d.readCount())
		for i := range op.names {
			op.names[i] = d.readString()
		}
	}
	if len(d.rest) > 0 || (op.kind == opLookup && len(op.names) != 1) || (op.kind == opList && len(op.names) != 2) {
		d.fail()
	}
	return op
}

// result is a leader's response to an operation.
type result struct {
	objects []Object
	err     error
}

func appendResult(buffer []byte, r result) []byte {
	code := 1
	for i, err := range resultErrors {
		if errors.Is(r.err, err) {
			code = i
		}
	}
	buffer = appendUvarints(buffer, uint64(code), uint64(len(r.objects)))
	for _, object := range r.objects {
		buffer = appendObject(buffer, object)
	}
	return buffer
}

func (d *decoder) readResult() result {
	r := result{err: resultErrors[d.readInt(len(resultErrors)-1)], objects: make([]Object, d.readCount())}
	for i := range r.objects {
		r.objects[i] = d.readObject()
	}
	return r
}

func (d *decoder) readLocation() disk.Location {
	return disk.Location{Segment: uint32(d.readInt(math.MaxUint32)), Offset: uint32(d.readInt(math.MaxUint32))}
}

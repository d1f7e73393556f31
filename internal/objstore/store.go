// Package objstore is the interface to object storage, and its S3 client.
package objstore

import (
	"context"
	"errors"
)

var (
	// ErrNotFound reports that the object did not exist at some instant during the call.
	ErrNotFound = errors.New("object not found")
	// ErrPreconditionFailed reports that a conditional PUT met another object. That object may be an
	// earlier attempt of the same PUT, so the caller must read it back before concluding that it lost.
	ErrPreconditionFailed = errors.New("precondition failed")
	// ErrRejected reports that the store refused the request for a reason that a retry does not
	// remove: wrong credentials, an absent bucket, a range outside the object, an oversized body.
	ErrRejected = errors.New("request rejected")
)

// Condition guards a PUT. The zero value is unconditional.
type Condition struct {
	// IfAbsent sends If-None-Match: *.
	IfAbsent bool
	// IfMatch sends If-Match with this ETag. An absent object fails the precondition. Equal contents
	// may have equal ETags, so an object updated this way must contain a version number.
	IfMatch string
	// DiscardsReplaced makes the client delete the noncurrent versions of the object periodically, if the bucket has versioning.
	DiscardsReplaced bool
}

// Object describes a stored object.
type Object struct {
	Name string
	Size int64
	ETag string
}

// Store is linearizable object storage. Each call makes one attempt. After any error other than
// ErrNotFound and ErrPreconditionFailed, a write may have taken effect or may do so later.
type Store interface {
	// Put stores data, which the caller must not modify afterwards, and returns the new ETag.
	Put(ctx context.Context, name string, data []byte, condition Condition) (etag string, err error)
	Get(ctx context.Context, name string) (data []byte, etag string, err error)
	// GetRange returns exactly length bytes from offset.
	GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error)
	Head(ctx context.Context, name string) (Object, error)
	// List returns every object whose name starts with prefix, in no particular order. It is
	// linearizable for each name, and not a snapshot: of two objects created during the call, it may
	// return only the later one.
	List(ctx context.Context, prefix string) ([]Object, error)
	// Delete removes the named objects. An absent object is not an error.
	Delete(ctx context.Context, names []string) error
}

// Operation identifies a method of Store.
type Operation int

// The methods of Store.
const (
	OpPut Operation = iota
	OpGet
	OpGetRange
	OpHead
	OpList
	OpDelete
	// OperationCount is the number of operations.
	OperationCount
)

func (o Operation) String() string {
	return [OperationCount]string{"put", "get", "get_range", "head", "list", "delete"}[o]
}

// IsTransient reports whether repeating the request that returned err can give another result.
func IsTransient(err error) bool {
	return err != nil && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrPreconditionFailed) &&
		!errors.Is(err, ErrRejected)
}

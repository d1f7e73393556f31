package kv

import "errors"

// ErrDeferred reports that Commit or Confirm has succeeded except for a wait, whose result NotifyDeferred delivers.
var ErrDeferred = errors.New("the wait for storage is deferred")

// Deferrer is a Txn that can leave the wait for storage to its caller, which then needs no goroutine for it.
type Deferrer interface {
	// AllowDeferral lets the next Commit or Confirm return ErrDeferred. canRetry says that the caller can still
	// run the transaction again after that, which a commit on several nodes requires.
	AllowDeferral(canRetry bool)
	// NotifyDeferred must follow ErrDeferred. It calls done once, possibly before it returns. done must not block.
	// A *RetryError is possible only with canRetry, in a first attempt. Any other error means that the node is
	// stopping, and leaves the outcome of a commit unknown.
	NotifyDeferred(done func(error))
}

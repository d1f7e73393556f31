package cluster

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/base/priority"
	"spate/internal/objstore"
)

// ChallengeName is the object by which another process asks whether an unresponsive controller still works. The active controller
// deletes it if it reaches most of the cluster. Safety does not depend on it.
const ChallengeName = "cluster/takeover"

const (
	// challengeTimeout covers a takeover, the back-off of the controller's storage requests, and its checks for ChallengeName.
	challengeTimeout      = 4 * time.Second
	challengePollInterval = 250 * time.Millisecond
	// After a read that takes longer than maxChallengeLatency, challengeTimeout starts again, until maxChallengeDuration has passed.
	maxChallengeLatency  = time.Second
	maxChallengeDuration = time.Minute
)

// Challenge is one ChallengeName object. Its random contents tell it from the next.
type Challenge struct {
	store    objstore.Store
	name     string
	contents []byte
}

// OpenChallenge returns the unanswered challenge of the cluster under prefix, or else writes one. So concurrent callers share it.
func OpenChallenge(ctx context.Context, store objstore.Store, prefix string) (challenge *Challenge, err error) {
	challenge = &Challenge{store: store, name: prefix + ChallengeName}
	if challenge.contents, _, err = store.Get(ctx, challenge.name); errors.Is(err, objstore.ErrNotFound) {
		challenge.contents = []byte(rand.Text())
		_, err = store.Put(priority.WithReserve(ctx, priority.DeletionReserve), challenge.name, challenge.contents, objstore.Condition{DiscardsReplaced: true})
	}
	return challenge, err
}

// IsDeleted reports whether c has been deleted or replaced.
func (c *Challenge) IsDeleted(ctx context.Context) (bool, error) {
	current, _, err := c.store.Get(ctx, c.name)
	if errors.Is(err, objstore.ErrNotFound) {
		return true, nil
	}
	return err == nil && !bytes.Equal(current, c.contents), err
}

// HasWorkingController reports whether a controller of the cluster under prefix answers a challenge. Otherwise that stays in store.
func HasWorkingController(ctx context.Context, store objstore.Store, prefix string) (isAnswered bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, maxChallengeDuration)
	defer cancel()
	challenge, err := OpenChallenge(ctx, store, prefix)
	// Only the time in which storage responds counts, since no controller could answer otherwise.
	for responsiveSince := time.Now(); err == nil && !isAnswered && time.Since(responsiveSince) < challengeTimeout; {
		start := time.Now()
		ctxtime.Sleep(ctx, challengePollInterval)
		if isAnswered, err = challenge.IsDeleted(ctx); time.Since(start) > challengePollInterval+maxChallengeLatency {
			responsiveSince = time.Now()
		}
	}
	return isAnswered, err
}

// HasEverStarted reports whether a controller has changed the state of the cluster under prefix. It writes nothing.
func HasEverStarted(ctx context.Context, store objstore.Store, prefix string) (bool, error) {
	root, err := ReadRoot(ctx, prefixedReader{store, prefix})
	if errors.Is(err, ErrNotInitialized) {
		return false, nil
	}
	return err == nil && root.getVersion() > 1, err
}

// prefixedReader adds prefix to the names of Get.
type prefixedReader struct {
	objstore.Store
	prefix string
}

func (r prefixedReader) Get(ctx context.Context, name string) ([]byte, string, error) {
	return r.Store.Get(ctx, r.prefix+name)
}

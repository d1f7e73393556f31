package objstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
)

// A QuorumObject has ReplicaCount names, and counts as written once QuorumSize of them have held its contents.
const (
	ReplicaCount = 3
	QuorumSize   = 2
)

// errNoVote is the result of a replica that neither counts for a quorum nor prevents one.
var errNoVote = errors.New("the replica's contents are unknown")

// ConflictError reports a replica that holds nothing which its QuorumObject can have left there.
type ConflictError struct {
	Name string
	// Data is nil if the replica is absent.
	Data []byte
}

func (e *ConflictError) Error() string {
	return fmt.Sprintf("object %s has unexpected contents", e.Name)
}

// QuorumObject is an object with one writer, which replaces it conditionally. One slow or failed server delays none of its
// methods, and of two writers with the same ETags only one succeeds. See journal/decisions/quorum-ring.md.
type QuorumObject struct {
	store *Reliable
	names [ReplicaCount]string

	mu       sync.Mutex
	version  uint64
	replicas [ReplicaCount]replicaState
}

type replicaState struct {
	// version counts the calls of Replace up to the last one that has sent a PUT to the replica.
	version uint64
	// etag and checksum describe the last known contents. etag is empty if the replica was absent.
	etag     string
	checksum uint64
	// unacknowledged holds the checksums of later PUTs, any of which may have taken effect.
	unacknowledged []uint64
}

// NewQuorumObject returns the writer of names, which must be unused. It prefers the earlier ones.
func (r *Reliable) NewQuorumObject(names [ReplicaCount]string) *QuorumObject {
	return &QuorumObject{store: r, names: names}
}

// NewMatchCondition requires etag, or absence if that is empty.
func NewMatchCondition(etag string) Condition {
	return Condition{IfAbsent: etag == "", IfMatch: etag, DiscardsReplaced: true}
}

// Replace stores data, which must differ from all earlier contents. Calls must not overlap. isReadBack means that a replica
// counted because it already held data, which another writer with the same state may have put there at any time.
// usesAllReplicas sends a third request at once, so that the slowest one does not count.
func (o *QuorumObject) Replace(ctx context.Context, data []byte, usesAllReplicas bool) (isReadBack bool, err error) {
	o.mu.Lock()
	o.version++
	previous, version := o.replicas, o.version // A PUT that outlasts this call must not see a later ETag.
	o.mu.Unlock()
	checksum := xxhash.Sum64(data)
	var directCount atomic.Int32
	err = o.runQuorum(ctx, OpPut, len(data), usesAllReplicas, &previous, func(ctx context.Context, index int) error {
		o.updateReplica(index, version, func(state *replicaState) { state.unacknowledged = append(state.unacknowledged, checksum) })
		etag, isDirect, err := o.replaceReplica(ctx, o.names[index], data, previous[index])
		if err == nil {
			o.updateReplica(index, version, func(state *replicaState) { state.etag, state.checksum, state.unacknowledged = etag, checksum, nil })
		}
		if isDirect {
			directCount.Add(1)
		}
		return err
	})
	return directCount.Load() < QuorumSize, err
}

func (o *QuorumObject) updateReplica(index int, version uint64, update func(*replicaState)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if state := &o.replicas[index]; version >= state.version {
		state.version = version
		update(state)
	}
}

func (o *QuorumObject) replaceReplica(ctx context.Context, name string, data []byte, previous replicaState) (etag string, isDirect bool, err error) {
	for etag = previous.etag; ; {
		if etag, err = o.store.Put(ctx, name, data, NewMatchCondition(etag)); !errors.Is(err, ErrPreconditionFailed) {
			return etag, err == nil, err
		}
		var stored []byte
		stored, etag, err = o.store.Get(ctx, name)
		if errors.Is(err, ErrNotFound) {
			return "", false, &ConflictError{Name: name}
		} else if err != nil || bytes.Equal(stored, data) {
			return etag, false, err
		}
		if checksum := xxhash.Sum64(stored); checksum != previous.checksum && !slices.Contains(previous.unacknowledged, checksum) {
			return "", false, &ConflictError{name, stored}
		}
	}
}

// NewCheck returns a function that reports whether QuorumSize replicas are unchanged since the call of NewCheck.
func (o *QuorumObject) NewCheck() func(context.Context) bool {
	o.mu.Lock()
	expected := o.replicas
	o.mu.Unlock()
	return func(ctx context.Context) bool {
		return o.runQuorum(ctx, OpHead, 0, false, &expected, func(ctx context.Context, index int) error {
			return o.checkReplica(ctx, o.names[index], expected[index])
		}) == nil
	}
}

func (o *QuorumObject) checkReplica(ctx context.Context, name string, expected replicaState) (err error) {
	var object Object
	if expected.etag == "" {
		_, object.ETag, err = o.store.Get(ctx, name) // Only a response with a body tells an absent key from any other 404.
	} else {
		object, err = o.store.Head(ctx, name)
	}
	switch {
	case err != nil && !errors.Is(err, ErrNotFound):
		return err
	case object.ETag == expected.etag:
		return nil
	case len(expected.unacknowledged) > 0:
		return errNoVote
	default:
		return ErrPreconditionFailed
	}
}

// quorumRound holds the requests of one operation. The last replica in its order is a reserve.
type quorumRound struct {
	startReserve       func()
	hasReserve, isOver atomic.Bool
}

type quorumRoundKey struct{}

// getQuorumRound returns nil for a request outside a QuorumObject.
func getQuorumRound(ctx context.Context) *quorumRound {
	round, _ := ctx.Value(quorumRoundKey{}).(*quorumRound)
	return round
}

// isFinished reports whether the round needs no further attempt. Those in flight continue, so that their ETags become known.
func (q *quorumRound) isFinished() bool { return q != nil && q.isOver.Load() }

// useReserve reports whether it has started the request to the reserve.
func (q *quorumRound) useReserve() bool {
	if q == nil || q.isFinished() || !q.hasReserve.Swap(false) {
		return false
	}
	q.startReserve()
	return true
}

// chooseReserve returns the replica in the slowest failure domain, or else the last with unknown contents, or else the last.
func (o *QuorumObject) chooseReserve(domains [ReplicaCount]string, states *[ReplicaCount]replicaState) int {
	reserve := ReplicaCount - 1
	for index := reserve - 1; index >= 0; index-- {
		if o.store.domains.isSlower(domains[index], domains[reserve]) ||
			len(states[index].unacknowledged) > len(states[reserve].unacknowledged) && !o.store.domains.isSlower(domains[reserve], domains[index]) {
			reserve = index
		}
	}
	return reserve
}

// canBypassReserve reports whether the reserve's failure domain is the only avoided one. If another is avoided too, the quorum
// needs one of the two, and only a request to both finds the faster. See journal/decisions/slow-replica-groups.md.
func (o *QuorumObject) canBypassReserve(domains [ReplicaCount]string, reserve int) bool {
	for index, domain := range domains {
		if o.store.domains.isAvoided(domain) != (index == reserve) {
			return false
		}
	}
	return true
}

// runQuorum returns once send has succeeded for QuorumSize replicas, or has failed for one.
func (o *QuorumObject) runQuorum(
	ctx context.Context, op Operation, size int, usesAllReplicas bool, states *[ReplicaCount]replicaState, send func(context.Context, int) error,
) error {
	r, round, results := o.store, &quorumRound{}, make(chan error, ReplicaCount)
	window := &r.operations[op].windows[getSizeClass(int64(size))]
	var domains [ReplicaCount]string
	for index, name := range o.names {
		domains[index] = r.getFailureDomain(name)
	}
	var startTimes [ReplicaCount]atomic.Pointer[time.Time] // of the requests whose latency is not recorded yet
	recordLatency := func(index int, hasResponse bool) {
		switch start := startTimes[index].Swap(nil); {
		case start == nil:
		case window.isOutlier(time.Since(*start)):
			r.domains.recordSlowAttempt(domains[index])
		case hasResponse && op == OpPut: // A server with a slow disk may still respond to reads promptly.
			r.domains.recordFastAttempt(domains[index])
		}
	}
	requestCtx := context.WithValue(ctx, quorumRoundKey{}, round)
	runRequest := func(index int) {
		startTimes[index].Store(new(time.Now()))
		err := send(requestCtx, index)
		if IsTransient(err) && round.isFinished() { // It failed, and the others have made a retry needless.
			r.domains.recordSlowAttempt(domains[index])
		}
		recordLatency(index, err == nil)
		results <- err
	}
	reserve := o.chooseReserve(domains, states)
	round.startReserve = func() { go runRequest(reserve) }
	round.hasReserve.Store(true)
	defer round.isOver.Store(true)
	recordPending := func() {
		for index := range ReplicaCount {
			recordLatency(index, false)
		}
	}
	if usesAllReplicas && !o.canBypassReserve(domains, reserve) {
		round.useReserve()
		defer time.AfterFunc(time.Duration(window.outlierLatency.Load()), recordPending) // the last request is no outlier yet
	} else {
		defer recordPending()
	}
	for index := range ReplicaCount {
		if index != reserve {
			go runRequest(index)
		}
	}
	for voteCount, resultCount := 0, 1; voteCount < QuorumSize; resultCount++ {
		switch err := <-results; {
		case err == nil:
			voteCount++
		case !errors.Is(err, errNoVote) || resultCount-voteCount > ReplicaCount-QuorumSize:
			return err
		default:
			round.useReserve()
		}
	}
	return nil
}

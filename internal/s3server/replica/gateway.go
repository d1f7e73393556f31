package replica

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"spate/internal/base/ctxtime"
	"spate/internal/base/placement"
	"spate/internal/base/priority"
	"spate/internal/s3server/disk"
)

const (
	// operationTimeout bounds the wait for a leader and for its response.
	operationTimeout = 5 * time.Second
	// leaderlessTimeout bounds the wait for a leader.
	leaderlessTimeout  = time.Second
	leaderPollInterval = 4 * time.Millisecond
	// relayTicks is the response gap of a replica after which it may be the leader behind a cut link: a dead one has been replaced by then.
	relayTicks     = raftElectionTicks
	readHedgeDelay = 200 * time.Millisecond
	// minThirdUploadTimeout is the least time that the slowest replica gets after the majority has a body.
	minThirdUploadTimeout = time.Second

	// MaxReadSize is the longest range that ReadBody accepts.
	MaxReadSize = transferChunkSize
)

// getShardIndex uses the hash by which objstore chooses an endpoint, so a request usually arrives at its leader.
func (n *Node) getShardIndex(name string) int {
	return int(placement.Hash(name) % uint32(len(n.shards)))
}

// NewBodyBuffer returns a buffer of size bytes that Put can encode without copying.
func NewBodyBuffer(size int64) []byte {
	return make([]byte, size, disk.GetEncodedSize(size))
}

// Put stores data under name once a majority of the shard's replicas has synced it. It takes ownership
// of data, and calls release when it no longer uses data, which may be after it returns.
func (n *Node) Put(ctx context.Context, delay *Delay, name string, data []byte, etag ETag, condition Condition, release func()) error {
	op := &operation{
		kind: opPut, condition: condition,
		object: Object{Name: name, Size: int64(len(data)), ETag: etag, ModifiedUnix: time.Now().Unix()},
	}
	_, _ = rand.Read(op.object.id[:])
	encoded, shardIndex := disk.EncodeBody(op.object.id, data), n.getShardIndex(name)
	if op.object.isInline() {
		defer release()
		op.body = encoded
		if priority.GetClass(ctx, priority.Log) > priority.Log { // The body travels to both followers, beside the pings.
			if err := n.NewTransfer(ctx, op.object.Size).sendChunk((replicaCount-1)*len(encoded), func() {}); err != nil {
				return err
			}
		}
	} else {
		delay.Wait()
		var err error
		if op.uploadEpoch, err = n.uploadToMajority(ctx, shardIndex, op.object, encoded, release); err != nil {
			return err
		}
	}
	return n.executeOnLeader(ctx, shardIndex, op, delay).err
}

// uploadToMajority returns when two replicas have synced the body. The third upload gets as long again,
// so that one slow disk cannot hold the memory for bodies. If that is not enough, its replica fetches the body later.
func (n *Node) uploadToMajority(ctx context.Context, shardIndex int, object Object, encoded []byte, release func()) (uint64, error) {
	type outcome struct {
		uploadEpoch uint64
		err         error
	}
	n.mu.Lock()
	isFull := n.getShardSpace(shardIndex).refusesPut(priority.GetReserve(ctx))
	n.mu.Unlock()
	if isFull { // The leader would refuse the entry, and each retry would leave a file on the other replicas.
		release()
		return 0, ErrDiskFull
	}
	start, outcomes := time.Now(), make(chan outcome, replicaCount)
	uploadCtx, cancel := context.WithTimeout(priority.WithClass(n.ctx, priority.GetClass(ctx, priority.Background)), bulkTransferTimeout)
	uploadCtx = priority.WithReserve(uploadCtx, priority.GetReserve(ctx))
	cancelWithRequest := context.AfterFunc(ctx, cancel)
	defer cancelWithRequest()
	var uploads sync.WaitGroup
	for _, nodeIndex := range n.getReplicas(shardIndex) {
		uploads.Go(func() {
			uploadEpoch, err := n.uploadToReplica(uploadCtx, nodeIndex, shardIndex, object, encoded)
			outcomes <- outcome{uploadEpoch, err}
		})
	}
	go func() {
		uploads.Wait()
		cancel()
		release()
	}()
	var epochs []uint64
	failure := ErrUnavailable
	for range replicaCount {
		switch next := <-outcomes; {
		case errors.Is(next.err, ErrDiskFull):
			failure = ErrDiskFull
		case next.err == nil:
			if epochs = removeExpiredEpochs(append(epochs, next.uploadEpoch)); len(epochs) > replicaCount/2 {
				time.AfterFunc(max(time.Since(start), minThirdUploadTimeout), cancel)
				return slices.Min(epochs), nil
			}
		}
	}
	return 0, failure
}

// removeExpiredEpochs removes the upload epochs of replicas that lag so far behind another that their copy cannot commit.
func removeExpiredEpochs(epochs []uint64) []uint64 {
	latest := slices.Max(epochs)
	return slices.DeleteFunc(epochs, func(epoch uint64) bool { return isUploadExpired(epoch, latest) })
}

// Lookup returns the current metadata of an object.
func (n *Node) Lookup(ctx context.Context, delay *Delay, name string) (Object, error) {
	outcome := n.executeOnLeader(ctx, n.getShardIndex(name), &operation{kind: opLookup, names: []string{name}}, delay)
	if outcome.err != nil {
		return Object{}, outcome.err
	}
	if len(outcome.objects) != 1 {
		return Object{}, errMalformed
	}
	return outcome.objects[0], nil
}

// ReadBody returns a range, of at most MaxReadSize bytes, of the body that Lookup found. A body never
// changes, so any replica can supply it.
func (n *Node) ReadBody(ctx context.Context, object Object, offset, length int64) (encoded []byte, err error) {
	if length == 0 {
		return nil, nil
	}
	encodedOffset, encodedLength := disk.GetEncodedRange(object.Size, offset, length)
	if encoded, err = n.readBlocks(ctx, n.getShardIndex(object.Name), object, encodedOffset, encodedLength); err != nil {
		return nil, err
	}
	return disk.DecodeRange(encoded, offset, length), nil
}

// readBlocks returns verified encoded blocks from the first replica that supplies them. It begins with this node, and
// adds a replica after each failure and each readHedgeDelay, because a read from a hung disk cannot be cancelled.
func (n *Node) readBlocks(ctx context.Context, shardIndex int, object Object, encodedOffset, encodedLength int64) ([]byte, error) {
	type outcome struct {
		encoded []byte
		err     error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replicas, outcomes := n.getReadOrder(shardIndex), make(chan outcome, replicaCount)
	for startedCount, failedCount := 0, 0; failedCount < replicaCount; {
		if startedCount < replicaCount {
			go func(nodeIndex int) {
				var read outcome
				if nodeIndex == n.options.NodeIndex {
					read.encoded, read.err = n.shards[shardIndex].readLocalBlocks(object, encodedOffset, encodedLength)
				} else {
					read.encoded, read.err = n.readRemoteBlocks(ctx, nodeIndex, shardIndex, object, encodedOffset, encodedLength)
				}
				outcomes <- read
			}(replicas[startedCount])
			startedCount++
		}
		select {
		case read := <-outcomes:
			if read.err == nil {
				return read.encoded, nil
			}
			failedCount++
		case <-time.After(readHedgeDelay):
		case <-ctx.Done():
			return nil, ErrUnavailable
		}
	}
	return nil, ErrBodyUnavailable
}

// getReadOrder returns the replicas of a shard, beginning with this node. An unhealthy or suspected peer comes last.
func (n *Node) getReadOrder(shardIndex int) []int {
	replicas := n.getReplicas(shardIndex)
	firstRank := max(slices.Index(replicas[:], n.options.NodeIndex), 0)
	order := slices.Concat(replicas[firstRank:], replicas[:firstRank])
	n.mu.Lock()
	defer n.mu.Unlock()
	var preferred, avoided []int
	for _, nodeIndex := range order {
		if p := n.peers[nodeIndex]; p == nil || p.isAlive && p.isHealthy {
			preferred = append(preferred, nodeIndex)
		} else {
			avoided = append(avoided, nodeIndex)
		}
	}
	return append(preferred, avoided...)
}

// Delete removes objects, atomically within each shard.
func (n *Node) Delete(ctx context.Context, names []string) error {
	namesByShard := map[int][]string{}
	for _, name := range names {
		shardIndex := n.getShardIndex(name)
		namesByShard[shardIndex] = append(namesByShard[shardIndex], name)
	}
	var group errgroup.Group
	for shardIndex, names := range namesByShard {
		group.Go(func() error {
			return n.executeOnLeader(ctx, shardIndex, &operation{kind: opDelete, names: names}, nil).err
		})
	}
	return group.Wait()
}

// List returns, in order, up to MaxListSize objects that start with prefix and are not before firstName.
func (n *Node) List(ctx context.Context, prefix, firstName string) ([]Object, error) {
	pages := make([][]Object, len(n.shards))
	var group errgroup.Group
	for shardIndex := range pages {
		group.Go(func() error {
			outcome := n.executeOnLeader(ctx, shardIndex, &operation{kind: opList, names: []string{prefix, firstName}}, nil)
			pages[shardIndex] = outcome.objects
			return outcome.err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	objects := slices.Concat(pages...)
	slices.SortFunc(objects, func(a, b Object) int { return strings.Compare(a.Name, b.Name) })
	return objects[:min(len(objects), MaxListSize)], nil
}

// executeOnLeader repeats op only while it is certain that op has had no effect.
func (n *Node) executeOnLeader(ctx context.Context, shardIndex int, op *operation, delay *Delay) result {
	start := time.Now()
	if delay.isPending() && delay.Deadline.After(start) {
		start = delay.Deadline
	} else {
		delay.Wait()
	}
	ctx, cancel := context.WithDeadline(ctx, start.Add(operationTimeout))
	defer cancel()
	for attempt := 1; ; attempt++ {
		var outcome result
		if s := n.shards[shardIndex]; s != nil {
			outcome = s.executeOrForward(ctx, op, delay)
		} else {
			delay.Wait()
			hint := &n.leaderHints[shardIndex]
			rank := hint.Load()
			outcome = n.forwardOperation(ctx, callUntilSuspected, n.getReplicas(shardIndex)[rank], shardIndex, pathExecute, op)
			if errors.Is(outcome.err, errNotLeader) {
				hint.CompareAndSwap(rank, (rank+1)%replicaCount)
			}
		}
		if errors.Is(outcome.err, errNotLeader) && attempt >= replicaCount {
			if relays := n.listRelays(shardIndex); len(relays) > 0 {
				delay.Wait()
				outcome = n.forwardOperation(ctx, callUntilSuspected, relays[attempt%len(relays)], shardIndex, pathRelay, op)
			}
		}
		if !errors.Is(outcome.err, errNotLeader) {
			return outcome
		}
		if time.Since(start) > leaderlessTimeout || (attempt >= replicaCount && !ctxtime.Sleep(ctx, leaderPollInterval)) {
			return result{err: ErrUnavailable}
		}
	}
}

// listRelays returns the live other replicas of a shard if this node is cut off from one, and otherwise none.
func (n *Node) listRelays(shardIndex int) (nodeIndexes []int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	isCutOff := false
	for _, nodeIndex := range n.getReplicas(shardIndex) {
		if p := n.peers[nodeIndex]; p != nil && p.isAlive {
			nodeIndexes = append(nodeIndexes, nodeIndex)
		} else if p != nil && p.unresponsiveTicks > relayTicks {
			isCutOff = true
		}
	}
	if !isCutOff {
		return nil
	}
	return nodeIndexes
}

func (s *shard) executeOrForward(ctx context.Context, op *operation, delay *Delay) result {
	s.node.mu.Lock()
	leader, tenure, isAvailable := s.leader, s.tenure, s.raft != nil && s.hasQuorum()
	s.node.mu.Unlock()
	switch {
	case !isAvailable:
		return result{err: ErrUnavailable} // At once, so that the client tries another node.
	case leader == noLeader:
		return result{err: errNotLeader}
	case leader == s.node.options.NodeIndex:
		return s.execute(ctx, op, delay)
	default:
		delay.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(tenure, cancel)()
		return s.node.forwardOperation(ctx, callUntilDisconnected, leader, s.index, pathExecute, op)
	}
}

package replica

import (
	"context"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"spate/internal/s3server/disk"
)

// maxSnapshotSize is the limit of a Protocol Buffers message: about 25 million objects in a shard.
const maxSnapshotSize = 1<<31 - 1

const (
	// pathExecute runs an operation if the recipient is the leader. pathRelay also lets it forward the operation to the leader.
	pathExecute = "/execute"
	pathRelay   = "/relay"
)

// ServeHTTP serves the other nodes.
func (n *Node) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set(headerProtocol, peerProtocol)
	if subtle.ConstantTimeCompare([]byte(r.Header.Get(headerToken)), []byte(n.options.PeerToken)) != 1 {
		http.Error(w, "wrong peer token; all storage nodes need the same credentials", http.StatusForbidden)
		return
	}
	if protocol := r.Header.Get(headerProtocol); protocol != peerProtocol {
		refuseRequest(w, newProtocolError(protocol))
		return
	}
	if self := n.describeNode(n.options.NodeIndex); r.Header.Get(headerRecipient) != self {
		http.Error(w, "this is node "+self+"; all storage nodes need the same peer list", http.StatusMisdirectedRequest)
		return
	}
	n.handler.ServeHTTP(w, r)
}

func (n *Node) newPeerHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /identity", n.writeIdentity)
	mux.HandleFunc("POST /stream", n.acceptStream)
	for path, handle := range map[string]func(*shard, http.ResponseWriter, *http.Request) ([]byte, error){
		pathExecute:           (*shard).handleExecute,
		pathRelay:             (*shard).handleRelay,
		"/read":               (*shard).handleRead,
		"/bodies/{id}/{size}": (*shard).handleUpload,
		"/snapshot":           (*shard).handleSnapshot,
	} {
		mux.HandleFunc("POST /shards/{shard}"+path, func(w http.ResponseWriter, r *http.Request) {
			shardIndex, err := strconv.Atoi(r.PathValue("shard"))
			if err != nil || shardIndex < 0 || shardIndex >= len(n.shards) || n.shards[shardIndex] == nil {
				http.Error(w, "this node has no replica of that shard", http.StatusNotFound)
				return
			}
			n.mu.Lock()
			err = n.checkSender(r)
			n.mu.Unlock()
			if err != nil {
				refuseRequest(w, err)
				return
			}
			r = r.WithContext(NewRequestContext(r))
			reply, err := handle(n.shards[shardIndex], w, r)
			switch {
			case errors.Is(err, ErrDiskFull):
				http.Error(w, err.Error(), http.StatusInsufficientStorage)
			case errors.Is(err, errMalformed):
				http.Error(w, err.Error(), http.StatusBadRequest)
			case err != nil:
				http.Error(w, err.Error(), http.StatusServiceUnavailable)
			default:
				w.Header().Set("Content-Length", strconv.Itoa(len(reply)))
				w.Header().Set("Content-Type", "application/octet-stream")
				_ = n.newCallTransfer(r.Context(), reply).Send(reply, w.Write)
			}
		})
	}
	return mux
}

// refuseRequest also closes the connection, so that the sender's next request resolves the address again.
func refuseRequest(w http.ResponseWriter, cause error) {
	w.Header().Set("Connection", "close")
	http.Error(w, cause.Error(), http.StatusConflict)
}

// checkSender returns an error unless r is from the run of a current stream. It requires the lock.
func (n *Node) checkSender(r *http.Request) error {
	p, runID, err := n.identifySender(r)
	if err == nil && (p.stream == nil || p.acceptedRunID != runID) {
		return fmt.Errorf("the sender is not the connected process of node %d", p.index)
	}
	return err
}

// readRecordBody returns a decoder for a request body that is one record.
func readRecordBody(r *http.Request, maxLength int64) *decoder {
	payload, err := disk.ReadRecord(r.Body, 0, min(r.ContentLength, maxLength), nil)
	if err != nil {
		return &decoder{err: errMalformed}
	}
	return &decoder{rest: payload}
}

func (s *shard) handleExecute(_ http.ResponseWriter, r *http.Request) ([]byte, error) {
	return serveOperation(r, s.execute)
}

func (s *shard) handleRelay(_ http.ResponseWriter, r *http.Request) ([]byte, error) {
	return serveOperation(r, s.executeOrForward)
}

func serveOperation(r *http.Request, execute func(context.Context, *operation, *Delay) result) ([]byte, error) {
	d := readRecordBody(r, maxFrameSize/2)
	op := d.readOperation()
	if d.err != nil {
		return nil, d.err
	}
	ctx, cancel := context.WithTimeout(r.Context(), operationTimeout)
	defer cancel()
	outcome := execute(ctx, &op, nil)
	return disk.AppendRecord(nil, 0, func(buffer []byte) []byte { return appendResult(buffer, outcome) }), nil
}

func (s *shard) handleRead(_ http.ResponseWriter, r *http.Request) ([]byte, error) {
	request, err := readContent(r.Body, r.ContentLength, 4096)
	if err != nil {
		return nil, err
	}
	d := decoder{rest: request}
	object := d.readObject()
	offset, length := int64(d.readInt(2*MaxObjectSize)), int64(d.readInt(maxFrameSize))
	if d.err != nil || !disk.IsEncodedRange(object.Size, offset, length) {
		return nil, errMalformed
	}
	return s.readLocalBlocks(object, offset, length)
}

func (s *shard) handleUpload(w http.ResponseWriter, r *http.Request) ([]byte, error) {
	id, idErr := hex.DecodeString(r.PathValue("id"))
	size, sizeErr := strconv.ParseInt(r.PathValue("size"), 10, 64)
	if idErr != nil || sizeErr != nil || len(id) != len(disk.BodyID{}) || size <= MaxInlineSize || size > MaxObjectSize {
		return nil, errMalformed
	}
	chunk := make([]byte, disk.GetEncodedSize(min(size, transferChunkSize)))
	uploadEpoch, err := s.storeUpload(r.Context(), Object{Size: size, id: disk.BodyID(id)}, func(_, length int64) ([]byte, error) {
		// The upload of a paused sender must end, since repair waits for it.
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(peerRequestTimeout))
		// The sender has already received this body, so it precedes those of clients.
		return chunk[:length], s.node.ReceiveLargeBody(r.Context(), time.Time{}, r.Body, chunk[:length])
	})
	return disk.AppendRecord(nil, 0, func(buffer []byte) []byte { return appendUvarints(buffer, uploadEpoch) }), err
}

func (s *shard) handleSnapshot(_ http.ResponseWriter, r *http.Request) ([]byte, error) {
	message, err := decodeRaftMessage(s, readRecordBody(r, maxSnapshotSize).rest)
	if err != nil || message.GetType() != raftpb.MsgSnap {
		return nil, errMalformed
	}
	d, metadata := decoder{rest: message.GetSnapshot().GetData()}, message.GetSnapshot().GetMetadata()
	if d.readState().applied != (logPosition{metadata.GetTerm(), metadata.GetIndex()}) || d.err != nil {
		return nil, fmt.Errorf("snapshot of shard %d: %w", s.index, errMalformed)
	}
	// Replying only once the snapshot is durable keeps the leader from probing, and sending another, meanwhile.
	syncErr := s.node.updateDurably(func() {
		if err = s.node.checkSender(r); err == nil { // The sender may have been replaced during the transfer.
			s.step(message)
			s.processReady()
		}
	})
	return nil, errors.Join(err, syncErr)
}

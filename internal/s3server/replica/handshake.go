package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/s3server/disk"
)

// A run is one Node, from Open to Close. Two runs share a stream only if each is the one that responds at the other's
// configured address, both belong to one store, and neither is superseded. spec/replica_run.pml models the rules.

const (
	handshakeTimeout = 2 * connectTimeout
	redialInterval   = 50 * time.Millisecond
	maxHelloSize     = 64
)

// ErrSuperseded ends a run that was a voter before another process took its node index. It may lack entries that the
// other has acknowledged, so only a new run, which repeats recovery, can take part again.
var ErrSuperseded = errors.New("another process has used this node index")

// newProtocolError describes a peer whose protocol is not peerProtocol. Version 1 names none.
func newProtocolError(protocol string) error {
	if protocol == "" {
		protocol = "an earlier protocol"
	}
	return fmt.Errorf("storage nodes with %s and %s cannot work together; to upgrade, stop every process, then start the new version",
		peerProtocol, protocol)
}

func (p *peer) getRedialInterval() time.Duration {
	return redialInterval * time.Duration(p.getPingTicks())
}

// runDialer asks for the peer's identity while there is no stream to it, and opens one if the peer has a higher index.
func (p *peer) runDialer() {
	var lastError string
	for {
		if err := p.connect(); err == nil {
			lastError = ""
		} else if err.Error() != lastError && p.node.ctx.Err() == nil {
			lastError = err.Error()
			p.node.logger.Warn("cannot connect to a peer", "peer", p.index, "error", err)
		}
		if !ctxtime.Sleep(p.node.ctx, p.getRedialInterval()) {
			return
		}
	}
}

// connect returns when the attempt has failed or the stream has ended.
func (p *peer) connect() error {
	n := p.node
	remote, err := p.fetchIdentity(n.ctx)
	var accepted *stream
	n.runUnderLock(func() {
		if p.identity, accepted = remote, p.stream; err == nil {
			p.zone = &remote.Zone
		}
	})
	if accepted != nil {
		<-accepted.ctx.Done()
		return nil
	}
	if err != nil {
		return err
	}
	n.stopOnError(n.joinStore())
	if err := p.checkSameStore(remote); err != nil || p.index < n.options.NodeIndex {
		return err
	}
	connection, err := p.dialStream(remote.RunID)
	if err != nil {
		return err
	}
	return p.serveStream(p.handshakeCount.Add(1), remote.RunID, connection, connection)
}

// fetchIdentity asks the process at the peer's configured address. It returns the zero value with an error.
func (p *peer) fetchIdentity(ctx context.Context) (remote identity, err error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	response, err := p.sendRequest(ctx, p.node.handshakeTransport, "/identity", http.Header{}, nil)
	if err != nil {
		return identity{}, err
	}
	defer response.Body.Close()
	if err := json.NewDecoder(io.LimitReader(response.Body, maxFrameSize)).Decode(&remote); err != nil {
		return identity{}, fmt.Errorf("read the identity of node %d: %w", p.index, err)
	}
	return remote, nil
}

func (n *Node) writeIdentity(w http.ResponseWriter, _ *http.Request) {
	n.mu.Lock()
	local := n.getIdentity()
	n.mu.Unlock()
	_ = json.NewEncoder(w).Encode(local) // The peer asks again.
}

func formatRunID(runID uint64) string { return strconv.FormatUint(runID, 16) }

func (p *peer) dialStream(runID uint64) (io.ReadWriteCloser, error) {
	ctx, cancel := context.WithTimeout(p.node.ctx, 2*handshakeTimeout) // The peer calls fetchIdentity before it responds.
	defer cancel()                                                     // The connection outlives ctx once it is upgraded.
	header := http.Header{"Connection": {"Upgrade"}, "Upgrade": {peerProtocol}, headerRecipientRun: {formatRunID(runID)}}
	response, err := p.sendRequest(ctx, p.node.handshakeTransport, "/stream", header, nil)
	if err != nil {
		return nil, err
	}
	connection, isUpgraded := response.Body.(io.ReadWriteCloser)
	if !isUpgraded {
		return nil, errors.Join(fmt.Errorf("node %d did not upgrade the connection", p.index), response.Body.Close())
	}
	return connection, nil
}

// identifySender returns the peer and the run that sent r, which must be addressed to this run.
func (n *Node) identifySender(r *http.Request) (sender *peer, runID uint64, err error) {
	index, indexErr := strconv.Atoi(r.Header.Get(headerSender))
	runID, runErr := strconv.ParseUint(r.Header.Get(headerSenderRun), 16, 64)
	if indexErr != nil || runErr != nil || index < 0 || index >= len(n.peers) || n.peers[index] == nil {
		return nil, 0, errMalformed
	}
	if r.Header.Get(headerRecipientRun) != formatRunID(n.runID) {
		return nil, 0, errors.New("the request is for another process with this node index")
	}
	return n.peers[index], runID, nil
}

// verifyDialer returns an error unless runID responds at the peer's configured address and belongs to this store.
func (p *peer) verifyDialer(ctx context.Context, runID uint64) error {
	remote, err := p.fetchIdentity(ctx)
	if err == nil && remote.RunID != runID {
		err = errors.New("another process responds there")
	}
	if err != nil {
		return fmt.Errorf("its --peers has node %d at %s: %w", p.index, p.node.options.PeerAddresses[p.index], err)
	}
	p.node.runUnderLock(func() { p.zone = &remote.Zone })
	return p.checkSameStore(remote)
}

func (n *Node) acceptStream(w http.ResponseWriter, r *http.Request) {
	p, runID, err := n.identifySender(r)
	if err != nil {
		refuseRequest(w, err)
		return
	}
	handshakeNumber := p.handshakeCount.Add(1)
	if err := p.verifyDialer(r.Context(), runID); err != nil {
		refuseRequest(w, err)
		return
	}
	connection, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	defer connection.Close()
	const reply = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + peerProtocol + "\r\n\r\n"
	if _, err := io.WriteString(connection, reply); err == nil {
		reader := io.MultiReader(io.LimitReader(buffered, int64(buffered.Reader.Buffered())), connection)
		_ = p.serveStream(handshakeNumber, runID, reader, connection) // The dialer logs a failed handshake.
	}
}

// hello is the first record that each side writes to a stream.
type hello struct {
	// acceptedRunID is the run with which the sender last had a stream to the recipient's index, or 0.
	acceptedRunID uint64
	// isVoter is true if the sender has had such a stream and takes part in a shard that both replicate.
	isVoter bool
}

// supersedes reports whether the sender of h has accepted another process in place of runID, which sent other.
func (h hello) supersedes(runID uint64, other hello) bool {
	return other.isVoter && h.acceptedRunID != 0 && h.acceptedRunID != runID
}

// exchangeHellos ends the peer's current stream, and returns nil if a new one to runID may begin. handshakeNumber
// was drawn before the address was verified, so that a delayed handshake cannot displace that of a later run.
func (p *peer) exchangeHellos(handshakeNumber, runID uint64, reader io.Reader, connection io.WriteCloser) error {
	n := p.node
	defer time.AfterFunc(handshakeTimeout, func() { _ = connection.Close() }).Stop()
	var local hello
	isLatest := false
	n.runUnderLock(func() {
		if isLatest = handshakeNumber > p.latestHandshake; !isLatest {
			return
		}
		p.latestHandshake = handshakeNumber
		p.dropStream() // Without a stream no shared shard can finish recovery, so local stays true.
		local.acceptedRunID = p.acceptedRunID
		for _, s := range p.sharedShards {
			local.isVoter = local.isVoter || s.raft != nil && p.acceptedRunID != 0
		}
	})
	if !isLatest {
		return errors.New("a later handshake has begun")
	}
	if _, err := connection.Write(disk.AppendRecord(nil, 0, func(buffer []byte) []byte {
		return appendBool(appendUvarints(buffer, local.acceptedRunID), local.isVoter)
	})); err != nil {
		return err
	}
	payload, err := disk.ReadRecord(reader, 0, maxHelloSize, nil)
	if err != nil {
		return err
	}
	d := decoder{rest: payload}
	switch remote := (hello{acceptedRunID: d.readUvarint(), isVoter: d.readBool()}); {
	case d.err != nil:
		return d.err
	case remote.supersedes(n.runID, local):
		n.stop(ErrSuperseded)
		return ErrSuperseded
	case local.supersedes(runID, remote):
		return fmt.Errorf("node %d: %w", p.index, ErrSuperseded)
	}
	return nil
}

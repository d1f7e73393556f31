package replica

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"spate/internal/s3server/disk"
)

// openVersion1Directory opens node 2 on a checkpoint that has data and no IDs.
func openVersion1Directory(t *testing.T, fileSystem vfs.FS) *Node {
	contents := disk.AppendRecord(nil, 0, func(buffer []byte) []byte { return appendUvarints(buffer, 1, 2, 3, 1) })
	saved := newState()
	saved.applied = logPosition{term: 4, index: 9}
	for range replicaCount {
		contents = disk.AppendRecord(contents, 0, func(buffer []byte) []byte { return appendState(buffer, saved, true) })
	}
	require.NoError(t, fileSystem.MkdirAll("/data", 0o700))
	file, err := fileSystem.Create("/data/"+checkpointName, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(contents)
	require.NoError(t, err)
	n, err := openLastNode(t, fileSystem)
	require.NoError(t, err)
	return n
}

func TestDirectoryWithDataJoinsOnlyAStoreThatItFounded(t *testing.T) {
	fileSystem := vfs.NewMem()
	first := openVersion1Directory(t, fileSystem)
	first.Close() // The peers may have stored the ID by now.
	n, err := openLastNode(t, fileSystem)
	require.NoError(t, err)
	chooseAmong := func(firstID, secondID storeID) (chosen storeID) {
		n.runUnderLock(func() {
			n.peers[0].identity = identity{DirectoryID: 1, StoreID: firstID, history: n.getHistory()}
			n.peers[1].identity = identity{DirectoryID: 2, StoreID: secondID, history: n.getHistory()}
			chosen = n.chooseStoreID()
		})
		return chosen
	}
	own, foreign := storeID{1, 2, first.directoryID}, storeID{1, 2, 3}
	require.Equal(t, own, chooseAmong(nil, nil))
	require.Equal(t, own, chooseAmong(foreign, own))
	require.Nil(t, chooseAmong(foreign, nil))
	require.Nil(t, chooseAmong(foreign, foreign))
}

func TestOtherProtocolVersionsAreRefused(t *testing.T) {
	const upgradeStep = "stop every process, then start the new version"
	n := openIdleShard(t).node
	for _, protocol := range []string{"", "spate-storage/2"} {
		request, response := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/stream", nil), httptest.NewRecorder()
		request.Header = http.Header{"Upgrade": {"spate-storage/1"}, headerSender: {"0"}, headerRecipient: {"2 of 3"}, headerProtocol: {protocol}}
		n.ServeHTTP(response, request)
		require.Equal(t, http.StatusConflict, response.Code)
		require.Contains(t, response.Body.String(), upgradeStep)
	}

	version1 := httptest.NewServer(http.NotFoundHandler())
	defer version1.Close()
	dialer := &Node{options: Options{PeerAddresses: []string{version1.Listener.Addr().String()}}, handshakeTransport: n.handshakeTransport}
	_, err := (&peer{node: dialer}).fetchIdentity(t.Context())
	require.ErrorContains(t, err, upgradeStep)
}

func TestRequestsNeedTheSendersStream(t *testing.T) {
	n := openIdleShard(t).node
	request, response := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/shards/0/snapshot", nil), httptest.NewRecorder()
	request.Header = http.Header{
		headerProtocol: {peerProtocol}, headerSender: {"0"}, headerSenderRun: {"1"}, headerRecipient: {"2 of 3"}, headerRecipientRun: {formatRunID(n.runID)},
	}
	n.ServeHTTP(response, request)
	require.Contains(t, response.Body.String(), "not the connected process")
}

// Node 0 may have accepted another process for this index, and committed with it, before node 1 connected.
func TestReportFromBeforeANewStreamGivesNoFloor(t *testing.T) {
	s := openIdleShard(t)
	var isVoterEarly, isVoterLater bool
	s.node.runUnderLock(func() {
		s.receiveReport(0, replicaReport{})
		s.startReportRound()
		s.receiveReport(1, replicaReport{recipientRound: 1})
		s.receiveReport(0, replicaReport{})
		isVoterEarly = s.raft != nil
		s.receiveReport(0, replicaReport{recipientRound: 1})
		isVoterLater = s.raft != nil
	})
	require.False(t, isVoterEarly)
	require.True(t, isVoterLater)
}

func TestInitialMemberWithoutStoreIDIsNotReportedAsForeign(t *testing.T) {
	n := openVersion1Directory(t, vfs.NewMem())
	p, directoryID := n.peers[0], n.directoryID
	require.ErrorContains(t, p.checkSameStore(identity{DirectoryID: 1, StoreID: storeID{1, 2, directoryID}}), "keep both directories")
	require.ErrorContains(t, p.checkSameStore(identity{DirectoryID: 1, StoreID: storeID{1, 2, 3}}), "is not of this store")
	n.runUnderLock(func() { n.storeID = storeID{1, 2, directoryID} })
	require.ErrorContains(t, p.checkSameStore(identity{DirectoryID: 1}), "keep both directories")
	require.ErrorContains(t, p.checkSameStore(identity{DirectoryID: 4}), "is not of this store")
}

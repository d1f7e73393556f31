package replica

import (
	"encoding/json"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"spate/internal/s3server/disk"
)

// openWithLogs opens a node without a store ID on logs, which describes those of all shards, or of each, separated by commas. A
// digit sets the term. A letter is a PUT with that body ID: a capital one of its own name, any other of one common name. "+"
// advances the epoch. The entries before "|" are applied. The prefix "!" sets TrustDisk.
func openWithLogs(t *testing.T, logs string) *Node {
	n, err := openLastNode(t, vfs.NewMem())
	require.NoError(t, err)
	descriptions := strings.Split(strings.TrimPrefix(logs, "!"), ",")
	n.Close() // Its dialers would read and replace what the test sets.
	n.options.TrustDisk, n.historyReadAt = strings.HasPrefix(logs, "!"), n.historyReadAt.Add(-historyLifetime)
	for _, s := range n.localShards {
		term := uint64(2)
		for _, symbol := range []byte(descriptions[s.index%len(descriptions)]) {
			op := &operation{kind: opPut, object: Object{Name: "common", id: disk.BodyID{symbol, symbol * symbol}}}
			switch {
			case symbol == '|':
				s.applyUpTo(s.log.getLast().index)
			case symbol >= '0' && symbol <= '9':
				term = uint64(symbol - '0')
			default:
				if symbol == '+' {
					op = &operation{kind: opAdvanceEpoch}
				} else if symbol <= 'Z' {
					op.object.Name = string(symbol)
				}
				s.log.append(logEntry{Entry: &raftpb.Entry{Term: new(term), Index: new(s.log.getLast().index + 1), Data: newEntryData(op)}})
			}
		}
	}
	return n
}

// tryFounding returns nil if the nodes with those logs found a store, and otherwise what the last one logs.
func tryFounding(t *testing.T, logs [replicaCount]string) error {
	n := openWithLogs(t, logs[2])
	for index, p := range n.peers[:2] {
		response := httptest.NewRecorder()
		openWithLogs(t, logs[index]).writeIdentity(response, nil)
		require.NoError(t, json.NewDecoder(response.Body).Decode(&p.identity))
	}
	if n.chooseStoreID() != nil {
		return nil
	}
	err := n.peers[0].checkSameStore(n.peers[0].identity)
	require.Error(t, err)
	return err
}

func TestReplicasOfOneStoreFoundIt(t *testing.T) {
	for name, logs := range map[string][replicaCount]string{
		"new":                            {"", "", ""},
		"equal":                          {"Aab|", "Aab|", "Aab|"},
		"unapplied epoch":                {"Aa+b|", "A|a+b", "Aa+|b"},
		"unapplied entries":              {"AabBc|", "A|abBc", "Aa|b"},
		"lagging without common object":  {"a|", "abcd|", "abc|d"},
		"two lagging in turn":            {"a|,abcd|,abcd|", "abcd|,a|,abcd|", "abcd|,abcd|,abcd|e"},
		"two lagging in one shard":       {"a|", "abc|", "abc|de"},
		"entries of a former leader":     {"Aa|xyz", "Aa3b|", "Aa3b|"},
		"later term that lost":           {"A|3x", "Aa|4b", "Aa|4b"},
		"emptied, beside a lagging one":  {"", "Aa|", "Aabc|"},
		"one replica of three":           {"", "", "Aabc|"},
		"old disk, beside a trusted one": {"a|", "ab|", "!abcd|"},
	} {
		require.NoError(t, tryFounding(t, logs), name)
	}
}

func TestDivergedOrForeignDirectoryFoundsNoStore(t *testing.T) {
	const differs, isAlone = "nodes 0 and 1, and of 0 and 2 have different histories", "only node 0 has entry"
	for name, test := range map[string]struct {
		logs     [replicaCount]string
		expected string
	}{
		"copy at the same position":       {[...]string{"Axy|", "Aab|", "Aab|"}, differs},
		"copy that differs in one shard":  {[...]string{"Aab|,Aab|,AaX|", "Aab|", "Aab|"}, differs},
		"copy within unapplied entries":   {[...]string{"Ax|", "A|abc", "Aabc|"}, "nodes 0 and 1 have"},
		"copy with other unapplied ones":  {[...]string{"A|xyz", "Aab|", "Aab|"}, differs},
		"copy with another epoch":         {[...]string{"A+b|", "Aab|", "Aab|"}, differs},
		"copy with an unapplied epoch":    {[...]string{"A|+b", "Aab|", "Aab|"}, differs},
		"copy that is ahead":              {[...]string{"Axyz|", "Aab|", "Aab|"}, isAlone},
		"shorter copy of a later term":    {[...]string{"A3x|", "Aab|", "Aab|"}, differs},
		"copy of an earlier term":         {[...]string{"Axy|", "A3ab|", "A3ab|"}, "different histories"},
		"trusted copy":                    {[...]string{"!Axy|", "Aab|", "Aab|"}, differs},
		"copy behind the only other copy": {[...]string{"Aabc|", "Ax|", "Aab|"}, isAlone},
		"foreign, at the same position":   {[...]string{"Xxy|", "Aab|", "Aab|"}, differs},
		"foreign, ahead in one shard":     {[...]string{"x|,x|,wxyz|", "Aab|", "Aab|"}, isAlone},
		"foreign, beside an empty one":    {[...]string{"Xxyz|", "Aab|", ""}, isAlone},
		"two foreign ones":                {[...]string{"Xxy|", "Xxy|", "Aab|"}, "nodes 0 and 2, and of 1 and 2"},
	} {
		err := tryFounding(t, test.logs)
		require.ErrorContains(t, err, test.expected, name)
		require.NotContains(t, err.Error(), "empty", "emptying the wrong directory loses writes")
	}
}

func TestTrustedDirectoriesConnectOnlyWithACommonObject(t *testing.T) {
	p := openWithLogs(t, "!Aab|").peers[0]
	require.NoError(t, p.checkSameStore(openWithLogs(t, "!Aa|").getIdentity()))
	require.ErrorIs(t, p.checkSameStore(openWithLogs(t, "!Xxy|").getIdentity()), errStoreHasNoID)
}

// This test is expected to fail: it passes while its bug shows. See journal/bugs/upgrades/upgrade-refused-with-one-old-disk.md.
func TestKnownBugUpgradeWaitsWithOneOldDisk(t *testing.T) {
	const leader, oldDisk, standby = "Aabc|", "A|", "Aab|"
	require.ErrorContains(t, tryFounding(t, [...]string{leader, oldDisk, standby}), "only node 0 has entry")
	require.NoError(t, tryFounding(t, [...]string{"!" + leader, oldDisk, standby}), "the logged remedy")
	// A copy that has replaced the acknowledged write b reports the same as the leader, so accepting one accepts both.
	require.Equal(t, openWithLogs(t, leader).getHistory(), openWithLogs(t, "Aaxc|").getHistory())
}

// This test and the next show the limit of an assumption in docs/reference/guarantees.md. See journal/bugs/upgrades/upgrade-accepts-diverged-directory.md.
func TestForeignDirectoryBehindBothReplicasIsOverwritten(t *testing.T) {
	require.NoError(t, tryFounding(t, [...]string{"x|", "abc|", "abc|"}), "the directory's own store loses that replica")
}

func TestCopyThatNoReplicaContradictsIsAccepted(t *testing.T) {
	require.NoError(t, tryFounding(t, [...]string{"Axyz|", "Axyz|", "Aab|"}), "two copies")
	require.NoError(t, tryFounding(t, [...]string{"Axyz|", "", "Aab|"}), "a copy and an empty directory")
	require.NoError(t, tryFounding(t, [...]string{"A|3x", "A|a", "A|a"}), "a copy that differs only in unapplied entries")
}

// A follower could otherwise continue from an entry that no digest covers.
func TestInitialMemberKeepsNoAppliedEntry(t *testing.T) {
	n := openIdleShard(t).node
	s := n.shards[0]
	n.runUnderLock(func() {
		s.log.append(logEntry{Entry: &raftpb.Entry{Term: new(uint64(2)), Index: new(uint64(2))}})
		s.applyUpTo(2)
	})
	require.Eventually(t, func() (isInitialMember bool) {
		n.runUnderLock(func() { n.peers[0].identity.StoreID = storeID{1, 2, n.directoryID} })
		err := n.joinStore()
		n.runUnderLock(func() { isInitialMember = len(n.storeID) > 0 })
		return err == nil && isInitialMember
	}, waitTimeout, tickInterval)
	var base logPosition
	n.runUnderLock(func() { base = s.log.base })
	require.Equal(t, logPosition{2, 2}, base)
}

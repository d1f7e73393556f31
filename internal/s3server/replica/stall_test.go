package replica

import (
	"log/slog"
	"net/http/httptest"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const waitTimeout = time.Minute

// stallingFS blocks the fsync of its files while gate is locked.
type stallingFS struct {
	vfs.FS
	gate sync.RWMutex
}

type stallingFile struct {
	vfs.File
	gate *sync.RWMutex
}

func (s *stallingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	return stallingFile{file, &s.gate}, err
}

func (f stallingFile) SyncData() error {
	f.gate.RLock()
	defer f.gate.RUnlock()
	return f.File.SyncData()
}

// Write copies data, which MemFS overwrites under the race detector.
func (f stallingFile) Write(data []byte) (int, error) {
	return f.File.Write(append([]byte(nil), data...))
}

func TestCheckpointKeepsABodyThatIsBeingRepaired(t *testing.T) {
	fileSystem := &stallingFS{FS: vfs.NewMem()}
	n, err := openLastNode(t, fileSystem)
	require.NoError(t, err)
	s, op, next := n.shards[0], newPut("name", 100), newState()
	next.objects.Set(op.object)
	n.runUnderLock(func() { s.installState(next) })

	fileSystem.gate.Lock()
	var writers sync.WaitGroup
	position := n.journal.GetPosition()
	writers.Go(func() { assert.NoError(t, s.storeInlineBodies([]inlineBody{{op.object, op.body}})) })
	assert.Eventually(t, func() bool { return n.journal.GetPosition() > position }, waitTimeout, time.Millisecond)
	writers.Go(func() {
		_, err := n.writeCheckpoint()
		assert.NoError(t, err)
	})
	time.Sleep(100 * time.Millisecond) // A checkpoint that does not wait for the repair takes its state meanwhile.
	fileSystem.gate.Unlock()
	writers.Wait()

	n.Close()
	n, err = openLastNode(t, fileSystem)
	require.NoError(t, err)
	encoded, err := n.shards[0].readLocalBlocks(op.object, 0, op.object.getEncodedSize())
	require.NoError(t, err)
	require.Equal(t, op.body, encoded)
}

func TestStalledReplicaDoesNotRetainAnUploadedBody(t *testing.T) {
	var servers [replicaCount]*httptest.Server
	var addresses []string
	for index := range servers {
		servers[index] = httptest.NewUnstartedServer(nil)
		addresses = append(addresses, servers[index].Listener.Addr().String())
		t.Cleanup(servers[index].Close)
	}
	var nodes [replicaCount]*Node
	var fileSystems [replicaCount]stallingFS
	for index, server := range servers {
		fileSystems[index].FS = vfs.NewMem()
		n, err := Open(Options{
			NodeIndex: index, PeerAddresses: addresses, FileSystem: &fileSystems[index], DataDirectory: "/data",
			SegmentBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		t.Cleanup(n.Close)
		nodes[index], server.Config.Handler = n, n
		server.Start()
	}
	for _, n := range nodes {
		require.Eventually(t, func() bool { return n.GetStatus().IsRebuilt() }, waitTimeout, tickInterval)
	}
	fileSystems[0].gate.Lock()
	defer fileSystems[0].gate.Unlock()
	released := make(chan struct{})
	// The outcome depends on whether node 0 leads the shard.
	_ = nodes[1].Put(t.Context(), nil, "name", NewBodyBuffer(MaxInlineSize+1), ETag{}, Condition{}, func() { close(released) })
	select {
	case <-released:
	case <-time.After(waitTimeout):
		t.Fatal("the upload to the stalled replica still holds the body")
	}
}

func TestNodeStartsOnUnreadableFiles(t *testing.T) {
	for _, unreadable := range []string{"journal", checkpointName} {
		fileSystem := vfs.NewMem()
		n, err := openLastNode(t, &stallingFS{FS: fileSystem})
		require.NoError(t, err)
		n.Close()
		errorCount := 0
		_, err = openLastNode(t, errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && strings.Contains(op.Path, unreadable) {
				errorCount++
				return syscall.EIO
			}
			return nil
		})))
		require.NoError(t, err)
		require.Positive(t, errorCount)
	}
}

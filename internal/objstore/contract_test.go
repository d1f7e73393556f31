package objstore_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"spate/internal/objstore"
	"spate/internal/objstore/memstore"
	"spate/internal/s3server"
	"spate/internal/s3server/s3servertest"
)

func TestContractOnMemstore(t *testing.T) {
	runContract(t, memstore.New(memstore.Options{}))
}

func TestContractOnBuiltInStore(t *testing.T) {
	cluster := s3servertest.NewCluster(t, 3, func(config *s3server.Config) {
		config.FileSystem, config.DataDirectory, config.MinFreeBytes = vfs.Default, t.TempDir(), 1
	})
	client := cluster.OpenClient()
	require.NoError(t, client.CreateBucket(t.Context()))
	runContract(t, client)
}

// With five nodes and one endpoint, most requests are forwarded, some by a node without a replica.
func TestContractOnBuiltInStoreThroughOneOfFiveNodes(t *testing.T) {
	runContract(t, s3servertest.NewCluster(t, 5, nil).OpenClient(0))
}

func TestContractOnMinIO(t *testing.T) {
	runContract(t, startMinIO(t, t.TempDir()))
}

func startMinIO(t *testing.T, pools ...string) *objstore.S3 {
	program := os.Getenv("SPATE_TEST_MINIO")
	if program == "" {
		var err error
		if program, err = exec.LookPath("minio"); err != nil {
			t.Skip("minio is not in PATH and SPATE_TEST_MINIO is not set")
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address := listener.Addr().String()
	require.NoError(t, listener.Close())

	server := exec.CommandContext(t.Context(), program, append([]string{"server", "--quiet", "--address", address}, pools...)...)
	server.Env = []string{
		"HOME=" + t.TempDir(), "MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off",
		"MINIO_CI_CD=1", // Accepts several drives on the root file system.
		"MINIO_ROOT_USER=" + s3servertest.AccessKeyID, "MINIO_ROOT_PASSWORD=" + s3servertest.SecretAccessKey,
	}
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })

	client, err := objstore.Open(t.Context(), objstore.Config{
		URL: "s3://bucket/some prefix/", Endpoints: []string{"http://" + address},
		AccessKeyID: s3servertest.AccessKeyID, SecretAccessKey: s3servertest.SecretAccessKey,
	})
	require.NoError(t, err)
	t.Cleanup(client.Close)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	require.NoError(t, client.CreateBucket(ctx))
	require.NoError(t, client.CreateBucket(ctx), "the bucket exists")
	return client
}

func runContract(t *testing.T, raw objstore.Store) {
	for name, check := range map[string]func(*testing.T, objstore.Store){
		"Probe":             func(t *testing.T, s objstore.Store) { require.NoError(t, objstore.Probe(t.Context(), s)) },
		"AbsentObject":      checkAbsentObject,
		"Sizes":             checkSizes,
		"Ranges":            checkRanges,
		"Conditions":        checkConditions,
		"Names":             checkNames,
		"PagedListing":      checkPagedListing,
		"OneCreatorWins":    checkOneCreatorWins,
		"OneUpdaterPerETag": checkOneUpdaterPerETag,
	} {
		t.Run(name, func(t *testing.T) { check(t, objstore.NewReliable(raw)) })
	}
}

func generateData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8)}).Read(data)
	return data
}

func putObject(t *testing.T, store objstore.Store, name string, data []byte) string {
	t.Helper()
	etag, err := store.Put(t.Context(), name, data, objstore.Condition{})
	require.NoError(t, err)
	return etag
}

func checkAbsentObject(t *testing.T, store objstore.Store) {
	ctx := t.Context()
	_, _, err := store.Get(ctx, "absent")
	require.ErrorIs(t, err, objstore.ErrNotFound)
	_, err = store.GetRange(ctx, "absent", 0, 1)
	require.ErrorIs(t, err, objstore.ErrNotFound)
	_, err = store.Head(ctx, "absent")
	require.ErrorIs(t, err, objstore.ErrNotFound)
	objects, err := store.List(ctx, "absent")
	require.NoError(t, err)
	require.Empty(t, objects)
	require.NoError(t, store.Delete(ctx, []string{"absent"}))
	require.NoError(t, store.Delete(ctx, nil))
}

func checkSizes(t *testing.T, store objstore.Store) {
	for _, size := range []int{0, 1, 4095, 4096, 4097, 256 << 10, 256<<10 + 1, 1 << 20, 3<<20 + 5} {
		name, expected := fmt.Sprintf("sizes/%d", size), generateData(size)
		expectedETag := putObject(t, store, name, expected)
		data, etag, err := store.Get(t.Context(), name)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, data), "contents of %s", name)
		require.Equal(t, expectedETag, etag)
		object, err := store.Head(t.Context(), name)
		require.NoError(t, err)
		require.Equal(t, objstore.Object{Name: name, Size: int64(size), ETag: etag}, object)
	}
}

func checkRanges(t *testing.T, store objstore.Store) {
	for _, size := range []int64{10_000, 2<<20 + 100} {
		name, expected := fmt.Sprintf("ranges/%d", size), generateData(int(size))
		putObject(t, store, name, expected)
		for _, r := range [][2]int64{{0, 1}, {0, size}, {size - 1, 1}, {4095, 2}, {4096, 4096}, {7, size - 9}, {5, 0}} {
			data, err := store.GetRange(t.Context(), name, r[0], r[1])
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected[r[0]:r[0]+r[1]], data), "range %v of %s", r, name)
		}
		for _, r := range [][2]int64{{size, 1}, {size - 1, 2}, {-1, 1}, {0, -1}, {size + 1, 0}} {
			_, err := store.GetRange(t.Context(), name, r[0], r[1])
			require.ErrorIs(t, err, objstore.ErrRejected, "range %v of %s", r, name)
		}
	}
}

func checkConditions(t *testing.T, store objstore.Store) {
	ctx := t.Context()
	for _, size := range []int{10, 300 << 10} {
		name := fmt.Sprintf("conditions/%d", size)
		first, err := store.Put(ctx, name, generateData(size), objstore.Condition{IfAbsent: true})
		require.NoError(t, err)
		_, err = store.Put(ctx, name, generateData(size+1), objstore.Condition{IfAbsent: true})
		require.ErrorIs(t, err, objstore.ErrPreconditionFailed)
		second, err := store.Put(ctx, name, generateData(size+2), objstore.Condition{IfMatch: first})
		require.NoError(t, err)
		for _, wrongETag := range []string{first, `"malformed"`} {
			_, err = store.Put(ctx, name, generateData(size+3), objstore.Condition{IfMatch: wrongETag})
			require.ErrorIs(t, err, objstore.ErrPreconditionFailed)
		}
		data, etag, err := store.Get(ctx, name)
		require.NoError(t, err)
		require.Equal(t, second, etag)
		require.True(t, bytes.Equal(generateData(size+2), data))

		require.NoError(t, store.Delete(ctx, []string{name}))
		_, err = store.Put(ctx, name, generateData(size), objstore.Condition{IfAbsent: true})
		require.NoError(t, err, "a deleted name can be created again")
	}
}

func checkNames(t *testing.T, store objstore.Store) {
	var expected []objstore.Object
	var names []string
	for _, suffix := range []string{"a b", "a+b", "a%20b", "ü/日本", "a?b#c", "a&b=<c>", "a:b@c,d;e$", "a~b*c'(d)!", "a\"b"} {
		name := "names/x y+" + suffix
		names = append(names, name)
		expected = append(expected, objstore.Object{Name: name, Size: int64(len(name)), ETag: putObject(t, store, name, []byte(name))})
		data, _, err := store.Get(t.Context(), name)
		require.NoError(t, err)
		require.Equal(t, name, string(data))
	}
	objects, err := store.List(t.Context(), "names/x y+")
	require.NoError(t, err)
	require.ElementsMatch(t, expected, objects)
	require.NoError(t, store.Delete(t.Context(), names))
	objects, err = store.List(t.Context(), "names/")
	require.NoError(t, err)
	require.Empty(t, objects)
}

func checkPagedListing(t *testing.T, store objstore.Store) {
	const objectCount = 1100
	expected := map[string]bool{}
	var group errgroup.Group
	group.SetLimit(32)
	for i := range objectCount {
		name := fmt.Sprintf("paged/%04d", i)
		expected[name] = true
		group.Go(func() error {
			_, err := objstore.Create(t.Context(), store, name, []byte(name))
			return err
		})
	}
	require.NoError(t, group.Wait())
	putObject(t, store, "paged0", nil)

	objects, err := store.List(t.Context(), "paged/")
	require.NoError(t, err)
	require.Len(t, objects, objectCount)
	var names []string
	for _, object := range objects {
		delete(expected, object.Name)
		names = append(names, object.Name)
	}
	require.Empty(t, expected)
	objects, err = store.List(t.Context(), "paged/00")
	require.NoError(t, err)
	require.Len(t, objects, 100)

	require.NoError(t, store.Delete(t.Context(), names))
	objects, err = store.List(t.Context(), "paged")
	require.NoError(t, err)
	require.Len(t, objects, 1)
}

func checkOneCreatorWins(t *testing.T, store objstore.Store) {
	for round := range 10 {
		var winnerCount atomic.Int32
		var writers sync.WaitGroup
		for writer := range 16 {
			writers.Go(func() {
				existing, err := objstore.Create(t.Context(), store, fmt.Sprintf("race/%d", round), []byte{byte(writer)})
				if assert.NoError(t, err) && existing == nil {
					winnerCount.Add(1)
				}
			})
		}
		writers.Wait()
		require.EqualValues(t, 1, winnerCount.Load())
	}
}

func checkOneUpdaterPerETag(t *testing.T, store objstore.Store) {
	etag := putObject(t, store, "counter", []byte("initial"))
	for round := range 10 {
		var winners sync.Map
		var writers sync.WaitGroup
		for writer := range 8 {
			writers.Go(func() {
				data := fmt.Sprintf("round %d writer %d", round, writer)
				if _, err := store.Put(t.Context(), "counter", []byte(data), objstore.Condition{IfMatch: etag}); err == nil {
					winners.Store(data, true)
				} else {
					assert.ErrorIs(t, err, objstore.ErrPreconditionFailed)
				}
			})
		}
		writers.Wait()
		data, nextETag, err := store.Get(t.Context(), "counter")
		require.NoError(t, err)
		require.NotEqual(t, etag, nextETag, "one update must succeed")
		// The winner itself may see a 412, if it was retried.
		for winner := range winners.Range {
			require.Equal(t, string(data), winner)
		}
		etag = nextETag
	}
}

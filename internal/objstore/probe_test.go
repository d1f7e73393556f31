package objstore_test

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
	"spate/internal/objstore/memstore"
)

func TestProbeRefusesCreateThatIsNotAtomic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := memstore.New(memstore.Options{MaxLatency: 30 * time.Millisecond, ChecksAbsenceEarly: true})
		err := objstore.Probe(t.Context(), memory)
		require.ErrorIs(t, err, objstore.ErrUnsupportedStore)
		require.ErrorContains(t, err, "both succeeded")
		require.Zero(t, memory.GetStats().ObjectCount)
	})
}

// earlyMatchStore evaluates If-Match when a PUT begins.
type earlyMatchStore struct{ objstore.Store }

func (s earlyMatchStore) Put(ctx context.Context, name string, data []byte, condition objstore.Condition) (string, error) {
	if object, _ := s.Head(ctx, name); object.ETag == condition.IfMatch {
		condition.IfMatch = ""
	}
	return s.Store.Put(ctx, name, data, condition)
}

func TestProbeRefusesReplacementThatIsNotAtomic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		err := objstore.Probe(t.Context(), earlyMatchStore{memstore.New(memstore.Options{MaxLatency: 30 * time.Millisecond})})
		require.ErrorContains(t, err, "If-Match both succeeded")
	})
}

func TestAtomicityViolationIsPermanent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := memstore.Options{MaxLatency: 30 * time.Millisecond}
		memory := memstore.New(options)
		store := objstore.NewReliable(memory)
		require.NoError(t, store.CheckAtomicity(t.Context()))
		putCount := memory.GetStats().Requests[objstore.OpPut]
		require.NoError(t, store.CheckAtomicity(t.Context()))
		require.Equal(t, putCount, memory.GetStats().Requests[objstore.OpPut], "a recent race is reused")

		for _, options.ChecksAbsenceEarly = range []bool{true, false} {
			memory.SetOptions(options)
			time.Sleep(time.Minute)
			require.ErrorIs(t, store.CheckAtomicity(t.Context()), objstore.ErrUnsupportedStore)
			require.ErrorIs(t, store.CheckHealth(), objstore.ErrUnsupportedStore)
		}
	})
}

func TestMinIOWithTwoPoolsIsRefused(t *testing.T) {
	client := startMinIO(t, t.TempDir()+"/{1...4}", t.TempDir()+"/{1...4}")
	err := objstore.Probe(t.Context(), client)
	require.ErrorIs(t, err, objstore.ErrUnsupportedStore)
	require.ErrorContains(t, err, "both succeeded")
}

// lenientStore skips If-Match when it finds no object.
type lenientStore struct{ objstore.Store }

func (s lenientStore) Put(ctx context.Context, name string, data []byte, condition objstore.Condition) (string, error) {
	if _, err := s.Head(ctx, name); err != nil {
		condition.IfMatch = ""
	}
	return s.Store.Put(ctx, name, data, condition)
}

func TestProbeRefusesStoreThatSkipsConditionOnUnreadableObject(t *testing.T) {
	memory := memstore.New(memstore.Options{})
	err := objstore.Probe(t.Context(), lenientStore{memory})
	require.ErrorIs(t, err, objstore.ErrUnsupportedStore)
	require.ErrorContains(t, err, "cannot read the object")
	require.Zero(t, memory.GetStats().ObjectCount)
}

func TestExpiryRuleOnMinIOIsRefusedAndReported(t *testing.T) {
	client := startMinIO(t, t.TempDir())
	store := objstore.NewReliable(client)
	setExpiryRule := func(prefix string) {
		require.NoError(t, client.PutLifecycle(t.Context(), "<LifecycleConfiguration><Rule><ID>cleanup</ID><Status>Enabled</Status><Filter><Prefix>"+
			prefix+"</Prefix></Filter><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>"))
	}
	putObject(t, store, "state", []byte("data"))
	setExpiryRule("other prefix/")
	require.NoError(t, objstore.Probe(t.Context(), store))

	setExpiryRule("some prefix/2")
	require.ErrorIs(t, objstore.Probe(t.Context(), store), objstore.ErrUnsupportedStore)

	setExpiryRule("some prefix/")
	_, _, err := store.Get(t.Context(), "state")
	require.NoError(t, err, "backups may expire, so requests must work")
	require.ErrorIs(t, store.CheckHealth(), objstore.ErrUnsupportedStore)
	require.ErrorContains(t, objstore.Probe(t.Context(), store), `rule-id="cleanup"`)
}

func TestHealthFollowsFailingRequests(t *testing.T) {
	for name, c := range map[string]struct {
		fail     func(context.Context) error
		delay    time.Duration
		expected error
	}{
		"full": {
			func(context.Context) error {
				return &objstore.ResponseError{StatusCode: http.StatusInsufficientStorage}
			},
			time.Millisecond, objstore.ErrFull,
		},
		"refused":      {func(context.Context) error { return errors.New("connection refused") }, 2 * time.Second, objstore.ErrUnavailable},
		"unresponsive": {func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }, 2 * time.Second, objstore.ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var isRepaired atomic.Bool
				store := objstore.NewReliable(memstore.New(memstore.Options{}).NewClient(func(ctx context.Context, request memstore.Request) error {
					if request.Operation != objstore.OpPut || isRepaired.Load() {
						return nil
					}
					return c.fail(ctx)
				}))
				ctx, cancel := context.WithCancel(t.Context())
				go func() { _, _ = store.Put(ctx, "name", nil, objstore.Condition{}) }()
				time.Sleep(c.delay)
				_, err := store.List(ctx, "")
				require.NoError(t, err)
				require.ErrorIs(t, store.CheckHealth(), c.expected)
				cancel()
				time.Sleep(time.Second)
				require.ErrorIs(t, store.CheckHealth(), c.expected, "after the caller gave up")
				isRepaired.Store(true)
				putObject(t, store, "name", nil)
				require.NoError(t, store.CheckHealth())
			})
		})
	}
}

package sim

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"spate/internal/engine/recovery"
	"spate/internal/engine/wal"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
	"spate/internal/ops/admin"
)

func (s *scenario) startAdminTransport(t *testing.T) *http.Transport {
	operator := s.NewProcess("operator")
	listener, err := operator.Listen(":0")
	require.NoError(t, err)
	go func() {
		_ = admin.NewServer(s.ctx, objstore.NewReliable(operator.Store), operator, "token").Serve(s.ctx, listener)
	}()
	return &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return operator.Dial(ctx, listener.Addr().String())
	}}
}

// startAdminServer returns a function that fetches the body of /readyz.
func (s *scenario) startAdminServer(t *testing.T) (fetchHealth func() string) {
	transport := s.startAdminTransport(t)
	return func() string {
		request, err := http.NewRequestWithContext(s.ctx, http.MethodGet, "http://operator/readyz", nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer token")
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return string(body)
	}
}

func TestFullStoreIsNamedByHealthAndSealsNoNode(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		fetchHealth := s.startAdminServer(t)
		time.Sleep(20 * time.Second) // A controller that has something to write steps down.
		freedAt := time.Now().Add(12 * time.Second)
		s.AddStoreHook(func(_ *Process, request memstore.Request) error {
			if request.Operation == objstore.OpPut && time.Now().Before(freedAt) {
				return &objstore.ResponseError{StatusCode: http.StatusInsufficientStorage}
			}
			return nil
		})
		s.nodes[0].Engine.Log.StartProof()
		time.Sleep(5 * time.Second)
		require.Contains(t, fetchHealth(), "down: object storage is full")
		time.Sleep(20 * time.Second)
		require.Zero(t, s.getView().Counters.GetSeals())
		require.NotContains(t, fetchHealth(), "storage")
	})
}

func TestFullStoreIsNamedByHealthAfterRestart(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		for _, controller := range s.ListControllers() {
			controller.Kill(false)
		}
		s.KillNodes()
		freedAt := time.Now().Add(10 * time.Second)
		s.AddStoreHook(func(_ *Process, request memstore.Request) error {
			if request.Operation == objstore.OpPut && time.Now().Before(freedAt) {
				return &objstore.ResponseError{StatusCode: http.StatusInsufficientStorage}
			}
			return nil
		})
		s.StartController()
		fetchHealth := s.startAdminServer(t)
		require.Contains(t, fetchHealth(), "down: object storage is full")
		time.Sleep(30 * time.Second)
		require.NotContains(t, fetchHealth(), "storage")
	})
}

func TestHealthPassesDuringTakeover(t *testing.T) {
	for _, isPowerLoss := range []bool{false, true} {
		runScenario(t, func(t *testing.T, s *scenario) {
			s.StartProxy()
			fetchHealth := s.startAdminServer(t)
			time.Sleep(2 * time.Second)
			standby, term, lateNodes := s.getStandby(), s.getView().Term, listNodeProcesses(s.nodes[:1])
			standby.SetTwoWayCuts(lateNodes, true)
			s.getActiveController().Kill(isPowerLoss)
			WaitUntil(t, "the standby is active", func() bool { return s.getView().Term > term })
			time.AfterFunc(400*time.Millisecond, func() { standby.SetTwoWayCuts(lateNodes, false) })
			for start := time.Now(); time.Since(start) < 3*time.Second; {
				require.Equal(t, "ok\n", fetchHealth())
			}
		})
	}
}

func TestConcurrentAdminCommandsAreNotRefused(t *testing.T) {
	markParallel(t)
	runScenario(t, func(t *testing.T, s *scenario) {
		client := &admin.Client{URL: "http://operator", Token: "token", HTTP: &http.Client{Transport: s.startAdminTransport(t)}}
		for _, controller := range s.ListControllers() {
			controller.Kill(false)
		}
		var commands errgroup.Group
		for range 500 {
			commands.Go(func() error { return client.Run(s.ctx, "scale", admin.Command{NodeCount: 3}) })
		}
		time.Sleep(4 * time.Second)
		s.StartController()
		require.NoError(t, commands.Wait())
	})
}

func TestHealthNamesAnUnsafeStoreThatOneNodeHasSeen(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		fetchHealth := s.startAdminServer(t)
		s.Store.SetOptions(memstore.Options{MaxLatency: 30 * time.Millisecond, ChecksAbsenceEarly: true})
		require.Error(t, objstore.NewReliable(s.nodes[0].Store).CheckAtomicity(s.ctx))
		for range 20 {
			require.Contains(t, fetchHealth(), objstore.ErrUnsupportedStore.Error())
		}
	})
}

func TestCollectorDoesNotMarkFromALogWithAGap(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		target := s.nodes[1]
		isCheckpoint := matchObjects(target.Process, objstore.OpPut, layout.Checkpoint, memstore.BeforeEffect)
		s.AddStoreHook(func(p *Process, request memstore.Request) error {
			if isCheckpoint(p, request) {
				return errors.New("checkpoints are blocked")
			}
			return nil
		})
		s.move(encodeRoute(0), target)
		s.writeForDuration(0, 2*time.Second)
		view := s.getView()
		node := view.GetNode(target.ID)
		for slot, last := node.Checkpoint.GetReplaySlot(), target.GetDurableSlot()-1; slot < last; slot++ {
			entryNames := wal.ListEntryNames(node.Id, slot)
			s.loseObjects(append(entryNames[:], wal.ListObjectNames(node.Id, slot/wal.SlotsPerSegment)...)...)
		}
		_, err := recovery.ListFiles(s.ctx, s.Store, node, recovery.ListHeldRanges(view)[node.Id])
		require.ErrorIs(t, err, wal.ErrLostSlot)

		withoutSlots := s.Store.NewClient(func(_ context.Context, request memstore.Request) error {
			_, _, isHead := layout.Head.ParseName(request.Name)
			if _, _, isSlot := layout.Slot.ParseName(request.Name); isSlot || isHead {
				return objstore.ErrNotFound
			}
			return nil
		})
		node = node.CloneVT()
		if node.Checkpoint != nil {
			node.Checkpoint.ReplaySlot = 0
		}
		_, err = recovery.ListFiles(s.ctx, withoutSlots, node, recovery.ListHeldRanges(view)[node.Id])
		require.ErrorContains(t, err, "nor the log", "neither a later slot nor the head shows the loss")
	})
}

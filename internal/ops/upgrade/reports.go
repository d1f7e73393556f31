package upgrade

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"spate/internal/objstore"
)

const (
	reportDirectory = "cluster/staged/"
	reportInterval  = 500 * time.Millisecond
	// A process whose report has not changed for reportTimeout counts as stopped.
	reportTimeout   = 3 * time.Second
	readConcurrency = 32
)

// role is the kind of process that writes a report.
type role string

const (
	stagedController role = "controller"
	stagedCompute    role = "compute"
	stagedProxy      role = "proxy"
	retiringProxy    role = "retiring-proxy"
)

// report shows that a process runs. Only liveness depends on reports.
type report struct {
	Sequence uint64 `json:"sequence"`
	// A compute node with Token has cached the files of the node Predecessor.
	Predecessor uint64 `json:"predecessor,omitempty"`
	Token       []byte `json:"token,omitempty"`
}

// reportSet holds the reports of one role in the upgrade to one generation. Only one goroutine may use it.
type reportSet struct {
	store  objstore.Store
	prefix string
	// ownName sorts by the start of the process.
	ownName  string
	sequence uint64
	seen     map[string]observedReport
}

type observedReport struct {
	etag      string
	changedAt time.Time
}

func newReportSet(store objstore.Store, generation string, kind role) *reportSet {
	prefix := fmt.Sprintf("%s%s/%s/", reportDirectory, generation, kind)
	return &reportSet{store: store, prefix: prefix, ownName: fmt.Sprintf("%s%020d-%016x", prefix, time.Now().UnixNano(), rand.Uint64()), seen: map[string]observedReport{}}
}

// writeReport outlasts ctx, because a cancelled PUT could take effect after the deletion of the report.
func (r *reportSet) writeReport(ctx context.Context, own report) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reportInterval)
	defer cancel()
	r.sequence++
	own.Sequence = r.sequence
	data, _ := json.Marshal(own)                                                         // No field can fail.
	_, _ = r.store.Put(ctx, r.ownName, data, objstore.Condition{DiscardsReplaced: true}) // The next one replaces it.
}

// listRunning returns the names of the reports, ascending, except those that r has seen unchanged for reportTimeout.
func (r *reportSet) listRunning(ctx context.Context) (names []string, err error) {
	objects, err := r.store.List(ctx, r.prefix)
	for _, object := range objects {
		if r.seen[object.Name].etag != object.ETag {
			r.seen[object.Name] = observedReport{object.ETag, time.Now()}
		}
		if time.Since(r.seen[object.Name].changedAt) < reportTimeout {
			names = append(names, object.Name)
		}
	}
	slices.Sort(names)
	return names, err
}

// getRank returns the number of running processes that started before this one, or -1.
func (r *reportSet) getRank(ctx context.Context) int {
	names, _ := r.listRunning(ctx) // The caller tries again.
	return slices.Index(names, r.ownName)
}

// readSuccessorTokens returns controller.Takeover.SuccessorTokens.
func (r *reportSet) readSuccessorTokens(ctx context.Context) (map[uint64][]byte, error) {
	names, err := r.listRunning(ctx)
	if err != nil {
		return nil, err
	}
	reports := make([]report, len(names))
	var group errgroup.Group
	group.SetLimit(readConcurrency)
	for index, name := range names {
		group.Go(func() error {
			data, _, err := r.store.Get(ctx, name)
			if err != nil {
				return err
			}
			return json.Unmarshal(data, &reports[index])
		})
	}
	err = group.Wait()
	tokens := map[uint64][]byte{}
	for _, current := range reports {
		if current.Predecessor != 0 {
			tokens[current.Predecessor] = current.Token
		}
	}
	return tokens, err
}

// deleteReports deletes those of all upgrades. A running process writes its own again.
func deleteReports(ctx context.Context, store objstore.Store) error {
	objects, err := store.List(ctx, reportDirectory)
	if err != nil || len(objects) == 0 {
		return err
	}
	var names []string
	for _, object := range objects {
		names = append(names, object.Name)
	}
	return store.Delete(ctx, names)
}

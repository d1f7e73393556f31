package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/base/delay"
	"spate/internal/base/placement"
	"spate/internal/cluster"
	"spate/internal/cluster/activity"
	"spate/internal/controller"
	"spate/internal/ops/metrics"
)

const (
	probeTimeout = 2 * time.Second
	// maxRefusedShare is the share of refused requests from which the cluster counts as degraded.
	maxRefusedShare = 0.05
	// maxMeanQueueDelay is the mean wait for overloaded nodes, over the last statusPointCount seconds, from which it does too.
	maxMeanQueueDelay = 100 * time.Millisecond
)

// States of a cluster, from best to worst.
const (
	HealthOK       = "ok"
	HealthDegraded = "degraded"
	HealthDown     = "down"
)

// Health is the state of a cluster with its causes, the worst first.
type Health struct {
	State  string   `json:"state"`
	Causes []string `json:"causes,omitempty"`
}

// String returns one line.
func (h Health) String() string {
	return strings.TrimSuffix(h.State+": "+strings.Join(h.Causes, "; "), ": ")
}

func (h *Health) addCause(state, format string, arguments ...any) {
	if h.State != HealthDown {
		h.State = state
	}
	h.Causes = append(h.Causes, fmt.Sprintf(format, arguments...))
}

// observation is the result of probing storage and the controller once.
type observation struct {
	time           time.Time
	storageLatency time.Duration
	storageErr     error
	// storage is what the writes of the compute nodes show.
	storage     *cluster.StorageHealth
	storeLayout placement.Layout
	// source is nil if no controller has responded.
	source        *controller.Status
	otherNodes    []Node
	longLockWaits []*activity.LockWait
}

// observeCluster also adds its result to the timeline.
func (s *Server) observeCluster(ctx context.Context) observation {
	// A client that leaves must not make the probes fail.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), probeTimeout)
	defer cancel()
	o := observation{time: time.Now()}
	var probes sync.WaitGroup
	probes.Go(func() {
		_, o.storageErr = s.state.Refresh(ctx)
		o.storageLatency = time.Since(o.time)
		if o.storageErr == nil {
			o.storage = s.state.FetchStorageHealth(ctx)
		}
	})
	probes.Go(func() { o.storeLayout = s.store.FetchLayout(ctx) })
	probes.Go(func() { o.longLockWaits, _ = s.activity.CollectLongLockWaits(ctx) })
	o.source = s.fetchCompleteStatus(ctx)
	probes.Wait()
	if o.source == nil && o.storageErr == nil && !o.storage.IsBlocking() {
		// On a full store no controller becomes active, so no node starts that could report it.
		if storage := s.state.ProbeStorageHealth(context.WithoutCancel(ctx)); storage.Condition == cluster.StorageHealth_FULL {
			o.storage = storage
		}
	}
	if s.ListOtherNodes != nil {
		o.otherNodes = s.ListOtherNodes()
	}
	s.timeline.record(o)
	return o
}

// fetchCompleteStatus lets the nodes and proxies report to a new controller. It returns nil if no controller responds.
func (s *Server) fetchCompleteStatus(ctx context.Context) (latest *controller.Status) {
	for {
		source, err := s.Controller.GetStatus(ctx)
		if err != nil {
			return latest
		}
		latest = source
		if !source.IsTermNew || source.UnservedPartitionCount == 0 && len(source.Proxies) > 0 || !ctxtime.Sleep(ctx, cluster.HeartbeatInterval) {
			return latest
		}
	}
}

func (o observation) getHealth() Health {
	health := Health{State: HealthOK}
	switch {
	case o.storageErr != nil:
		health.addCause(HealthDown, "storage is unreachable, so no transaction commits (%v)", o.storageErr)
	case o.storage.IsBlocking():
		health.addCause(HealthDown, "%s", o.storage.Message)
	case o.source == nil:
		health.addCause(HealthDegraded, "no controller responds, so nothing fails over or scales, and the state of the nodes is unknown")
	default:
		status := convertStatus(o.source)
		health.addCausesOf(status)
		health.addStoreZoneCauses(o.storeLayout, status.Nodes)
		if shortage := o.source.CacheShortage; shortage != "" {
			health.addCause(HealthDegraded, "%s: add compute nodes, or raise --memory-limit", shortage)
		}
		if nodes := o.source.ShortenedLogNodes; len(nodes) > 0 {
			health.addCause(HealthDegraded, "storage has lost acknowledged commits of compute nodes %v, which were recovered without them", nodes)
		}
		if nodes := o.source.EntryOutageNodes; len(nodes) > 0 {
			health.addCause(HealthDegraded, "storage fails requests for the logs of compute nodes %v, so their commits wait", nodes)
		}
		if nodes := o.source.StarvedNodes; len(nodes) > 0 {
			health.addCause(HealthDegraded, "compute nodes %v get less than half of the CPU time that they need", nodes)
		}
		health.addQueueCause(o.source.LoadHistory)
	}
	if o.storage.GetCondition() == cluster.StorageHealth_UNSAFE {
		health.addCause(HealthDegraded, "%s", o.storage.Message)
	}
	health.addLockCause(o.longLockWaits)
	for _, node := range o.otherNodes {
		if node.State != StateServing {
			health.addCause(HealthDegraded, "%s is %s", node.ID, node.State)
		}
	}
	return health
}

func (h *Health) addCausesOf(status *Status) {
	if len(status.ListNodes(RoleProxy, StateServing)) == 0 {
		h.addCause(HealthDown, "no proxy is running, so no client is served")
	}
	if err := status.checkPartitionsServed(); err != nil && status.countOwningNodes() == 0 {
		h.addCause(HealthDown, "%v", err)
	} else if err != nil {
		h.addCause(HealthDegraded, "%v", err)
	}
	var requestRate, refusalRate float64
	for _, node := range status.Nodes {
		requestRate, refusalRate = requestRate+node.RequestRate, refusalRate+node.RefusalRate
	}
	if refusalRate > max(maxRefusedShare*(requestRate+refusalRate), 1) {
		h.addCause(HealthDegraded, "overloaded nodes refuse more than %.0f%% of the requests", 100*maxRefusedShare)
	}
	h.addZoneCauses(status.Nodes)
}

// addQueueCause covers an overload whose requests are served just before they would be refused. points has one element per second.
func (h *Health) addQueueCause(points []*controller.LoadPoint) {
	var requestCount, waitSeconds float64
	for _, point := range points[max(0, len(points)-statusPointCount):] {
		requestCount += point.RequestRate + point.RefusalRate
		for cause, microseconds := range point.SlowTime.GetMicroseconds() {
			if slices.Contains([]delay.Cause{delay.Credit, delay.Admission, delay.RemoteAdmission}, delay.Cause(cause)) {
				waitSeconds += float64(microseconds) / 1e6
			}
		}
	}
	if waitSeconds > max(maxMeanQueueDelay.Seconds()*requestCount, statusPointCount) {
		h.addCause(HealthDegraded, "requests wait for overloaded nodes for more than %s on average", maxMeanQueueDelay)
	}
}

// writeReadiness succeeds in a degraded cluster only if every partition is known to be served.
func (s *Server) writeReadiness(writer http.ResponseWriter, request *http.Request) {
	o := s.observeCluster(request.Context())
	health := o.getHealth()
	if health.State == HealthDown || o.source == nil || convertStatus(o.source).checkPartitionsServed() != nil {
		metrics.WriteCheck(writer, errors.New(health.String()))
		return
	}
	fmt.Fprintln(writer, health)
}

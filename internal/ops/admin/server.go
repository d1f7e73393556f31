package admin

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/cluster/activity"
	"spate/internal/controller"
	"spate/internal/kv/keys"
	"spate/internal/objstore"
	"spate/internal/ops/metrics"
	"spate/internal/rpc"
)

const (
	readTimeout    = 5 * time.Second
	commandTimeout = time.Minute
	// tableNameTimeout bounds the delay that a paused node adds to a list of partitions.
	tableNameTimeout = 500 * time.Millisecond
	// degradedTimeout bounds each step of a status that fails if storage does.
	degradedTimeout = 500 * time.Millisecond
	// activityTimeout bounds the delay that a paused node adds to a health check.
	activityTimeout = 750 * time.Millisecond
	maxRequestBytes = 1 << 20
)

// Command is the body of a POST request. Each path uses some of the fields.
type Command struct {
	// Floor is the argument of the command floor. A node count of 0 removes all floors.
	Floor NodeFloor `json:"floor,omitzero"`
	// NodeCount 0 hands the node count back to the autoscaler.
	NodeCount uint32 `json:"node_count,omitempty"`
	Partition uint64 `json:"partition,omitempty"`
	// Partitions replaces Partition in a move of several.
	Partitions    []uint64 `json:"partitions,omitempty"`
	Node          uint64   `json:"node,omitempty"`
	SubrangeCount uint32   `json:"piece_count,omitempty"`
	Routes        []string `json:"routes,omitempty"`
}

func (c Command) listPartitions() []uint64 {
	if len(c.Partitions) > 0 {
		return c.Partitions
	}
	return []uint64{c.Partition}
}

// Server responds from the active controller.
type Server struct {
	Controller *controller.Client
	// ListOtherNodes, if set, returns the nodes that the controller does not know.
	ListOtherNodes func() []Node

	token    string
	pool     *rpc.Pool
	state    *cluster.Client
	store    *objstore.Reliable
	activity *activity.Service
	timeline timeline
}

// NewServer returns a server for the cluster in store. Its connections to nodes end with ctx. Requests
// are authenticated by metrics.RequireToken.
func NewServer(ctx context.Context, store objstore.Store, network rpc.Network, adminToken string) *Server {
	pool := rpc.NewPool(ctx, network, nil)
	state := cluster.NewClient(store, pool)
	return &Server{
		Controller: controller.NewClient(state), token: adminToken, pool: pool, state: state, store: objstore.NewReliable(store),
		activity: &activity.Service{Pool: pool, Cluster: state, Timeout: activityTimeout},
	}
}

// Serve responds to requests on listener until ctx ends.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	go func() {
		for ctxtime.Sleep(ctx, observationInterval) {
			s.observeCluster(ctx)
		}
	}()
	mux := http.NewServeMux()
	registerCommand(mux, "GET /v1/status", func(ctx context.Context, _ Command) (any, error) { return s.GetStatus(ctx) })
	registerCommand(mux, "GET /v1/partitions", func(ctx context.Context, _ Command) (any, error) {
		partitions, _, err := s.listPartitions(ctx)
		return partitions, err
	})
	registerCommand(mux, "GET /v1/overview", s.getOverview)
	registerCommand(mux, "GET /v1/activity", s.getActivity)
	registerCommand(mux, "POST /v1/floor", s.addNodeFloor)
	registerCommand(mux, "POST /v1/scale", func(ctx context.Context, c Command) (any, error) { return nil, s.Controller.Scale(ctx, c.NodeCount) })
	registerCommand(mux, "POST /v1/move", func(ctx context.Context, c Command) (any, error) {
		return nil, s.Controller.MovePartitions(ctx, c.listPartitions(), c.Node)
	})
	registerCommand(mux, "POST /v1/merge", func(ctx context.Context, c Command) (any, error) {
		return nil, s.Controller.MergePartition(ctx, c.Partition)
	})
	registerCommand(mux, "POST /v1/split", s.split)
	s.registerMonitoring(mux)
	registerDashboard(mux)
	return metrics.Serve(ctx, listener, metrics.RequireToken(s.token, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		timeout := readTimeout
		if request.Method == http.MethodPost {
			timeout = commandTimeout
			metrics.ReleaseRequestLimit(request)
		}
		ctx, cancel := context.WithTimeout(request.Context(), timeout)
		defer cancel()
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		mux.ServeHTTP(writer, request.WithContext(ctx))
	})))
}

func registerCommand(mux *http.ServeMux, pattern string, run func(context.Context, Command) (any, error)) {
	mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		var command Command
		if request.Method == http.MethodPost {
			decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxRequestBytes))
			decoder.DisallowUnknownFields()
			if err := decoder.Decode(&command); err != nil {
				http.Error(writer, "decode request: "+err.Error(), http.StatusBadRequest)
				return
			}
		}
		result, err := run(request.Context(), command)
		writeResult(writer, request, result, err)
	})
}

func writeResult(writer http.ResponseWriter, request *http.Request, result any, err error) {
	encoded, encodingErr := json.Marshal(result)
	switch {
	case err != nil && request.Context().Err() != nil:
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
	case encodingErr != nil:
		http.Error(writer, "encode response: "+encodingErr.Error(), http.StatusInternalServerError)
	default:
		writer.Header().Set("Content-Type", "application/json")
		_, _ = writer.Write(append(encoded, '\n')) // fails only if the client has gone
	}
}

// GetStatus returns the state of the cluster.
func (s *Server) GetStatus(ctx context.Context) (*Status, error) {
	storage := s.fetchStorageHealth(ctx)
	if storage.IsBlocking() { // a controller without storage steps down
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, degradedTimeout)
		defer cancel()
	}
	source, err := s.Controller.GetStatus(ctx)
	if err != nil && storage.IsBlocking() {
		return nil, errors.New(storage.Message)
	} else if err != nil {
		return nil, err
	}
	status := s.completeStatus(source)
	status.StorageError = storage.Message
	return status, nil
}

func (s *Server) fetchStorageHealth(ctx context.Context) *cluster.StorageHealth {
	refreshCtx, cancel := context.WithTimeout(ctx, degradedTimeout)
	defer cancel()
	_, _ = s.state.Refresh(refreshCtx) // without storage, the nodes of the last view respond
	return s.state.FetchStorageHealth(ctx)
}

func (s *Server) completeStatus(source *controller.Status) *Status {
	status := convertStatus(source)
	if s.ListOtherNodes != nil {
		status.Nodes = append(status.Nodes, s.ListOtherNodes()...)
	}
	return status
}

func (s *Server) listPartitions(ctx context.Context) ([]Partition, []HotKey, error) {
	nameCtx, cancel := context.WithTimeout(ctx, tableNameTimeout)
	defer cancel()
	names, _ := s.fetchGroupNames(nameCtx) // the list is useful without names while nodes are down
	list, err := s.Controller.GetPartitionList(ctx)
	if err != nil {
		return nil, nil, err
	}
	partitions := make([]Partition, len(list.Partitions))
	for index, source := range list.Partitions {
		partitions[index] = convertPartition(source)
		partitions[index].Tables = names.listTables(source.Range)
	}
	return partitions, names.listHotKeys(list), nil
}

func (s *Server) split(ctx context.Context, command Command) (any, error) {
	if len(command.Routes) == 0 {
		return nil, s.Controller.SplitPartition(ctx, command.Partition, command.SubrangeCount)
	}
	routes := make([][]byte, len(command.Routes))
	for index, text := range command.Routes {
		var err error
		if routes[index], err = keys.ParseRoute(text); err != nil {
			return nil, err
		}
	}
	return nil, s.Controller.SplitAt(ctx, routes...)
}

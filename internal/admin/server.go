package admin

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"time"

	"spate/internal/controller"
	"spate/internal/keys"
)

const (
	readTimeout     = 5 * time.Second
	commandTimeout  = time.Minute
	maxRequestBytes = 1 << 20
)

// Command is the body of a POST request. Each path uses some of the fields.
type Command struct {
	// NodeCount 0 hands the node count back to the autoscaler.
	NodeCount  uint32   `json:"node_count,omitempty"`
	Partition  uint64   `json:"partition,omitempty"`
	Node       uint64   `json:"node,omitempty"`
	PieceCount uint32   `json:"piece_count,omitempty"`
	Routes     []string `json:"routes,omitempty"`
}

// Server answers from the active controller.
type Server struct {
	Controller *controller.Client
	// Token must be sent as a bearer token.
	Token string
	// ListOtherNodes, if set, returns the nodes that the controller does not know.
	ListOtherNodes func() []Node
}

// Serve answers requests on listener until ctx ends.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	mux := http.NewServeMux()
	s.handle(mux, "GET /v1/status", func(ctx context.Context, _ Command) (any, error) { return s.GetStatus(ctx) })
	s.handle(mux, "GET /v1/partitions", s.listPartitions)
	s.handle(mux, "POST /v1/scale", func(ctx context.Context, c Command) (any, error) { return nil, s.Controller.Scale(ctx, c.NodeCount) })
	s.handle(mux, "POST /v1/move", func(ctx context.Context, c Command) (any, error) {
		return nil, s.Controller.MovePartition(ctx, c.Partition, c.Node)
	})
	s.handle(mux, "POST /v1/merge", func(ctx context.Context, c Command) (any, error) {
		return nil, s.Controller.MergePartition(ctx, c.Partition)
	})
	s.handle(mux, "POST /v1/split", s.split)
	server := &http.Server{Handler: mux, ReadTimeout: readTimeout}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (s *Server) handle(mux *http.ServeMux, pattern string, run func(context.Context, Command) (any, error)) {
	mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+s.Token)) != 1 {
			http.Error(writer, "the admin token is missing or wrong", http.StatusUnauthorized)
			return
		}
		var command Command
		timeout := readTimeout
		if request.Method == http.MethodPost {
			timeout = commandTimeout
			if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxRequestBytes)).Decode(&command); err != nil {
				http.Error(writer, "decode request: "+err.Error(), http.StatusBadRequest)
				return
			}
		}
		ctx, cancel := context.WithTimeout(request.Context(), timeout)
		defer cancel()
		switch response, err := run(ctx, command); {
		case err != nil && ctx.Err() != nil:
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		case err != nil:
			http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
		default:
			writer.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(writer).Encode(response) // fails only if the client has gone
		}
	})
}

// GetStatus returns the state of the cluster.
func (s *Server) GetStatus(ctx context.Context) (*Status, error) {
	source, err := s.Controller.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	status := convertStatus(source)
	if s.ListOtherNodes != nil {
		status.Nodes = append(status.Nodes, s.ListOtherNodes()...)
	}
	return status, nil
}

func (s *Server) listPartitions(ctx context.Context, _ Command) (any, error) {
	sources, err := s.Controller.ListPartitions(ctx)
	partitions := make([]Partition, len(sources))
	for index, source := range sources {
		partitions[index] = convertPartition(source)
	}
	return partitions, err
}

func (s *Server) split(ctx context.Context, command Command) (any, error) {
	if len(command.Routes) == 0 {
		return nil, s.Controller.SplitPartition(ctx, command.Partition, command.PieceCount)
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

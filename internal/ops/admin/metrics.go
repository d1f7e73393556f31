package admin

import (
	"context"
	"net/http"
	"strconv"

	"spate/internal/ops/metrics"
)

// scrapeTarget is an entry of Prometheus's HTTP service discovery.
type scrapeTarget struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

func (s *Server) registerMonitoring(mux *http.ServeMux) {
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { metrics.WriteCheck(writer, nil) })
	mux.HandleFunc("GET /readyz", s.writeReadiness)
	mux.HandleFunc("GET /metrics", func(writer http.ResponseWriter, request *http.Request) {
		text, err := s.renderClusterMetrics(request.Context())
		metrics.WriteMetrics(writer, text, err)
	})
	mux.HandleFunc("GET /metrics/{node}", func(writer http.ResponseWriter, request *http.Request) {
		id, err := strconv.ParseUint(request.PathValue("node"), 10, 64)
		if err != nil {
			http.NotFound(writer, request)
			return
		}
		text, err := s.fetchNodeMetrics(request.Context(), id)
		metrics.WriteMetrics(writer, text, err)
	})
	mux.HandleFunc("GET /v1/targets", func(writer http.ResponseWriter, request *http.Request) {
		targets, err := s.listScrapeTargets(request.Context(), request.Host)
		writeResult(writer, request, targets, err)
	})
}

func (s *Server) listScrapeTargets(ctx context.Context, host string) ([]scrapeTarget, error) {
	status, err := s.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	targets := []scrapeTarget{{[]string{host}, map[string]string{"instance": "cluster"}}}
	for _, node := range status.ListNodes(RoleCompute, StateServing) {
		targets = append(targets, scrapeTarget{[]string{host}, map[string]string{"instance": "compute-" + node.ID, "__metrics_path__": "/metrics/" + node.ID}})
	}
	return targets, nil
}

func (s *Server) renderClusterMetrics(ctx context.Context) ([]byte, error) {
	status, err := s.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	return metrics.Render(metrics.Source(status.addMetrics))
}

func (s *Status) addMetrics(sink metrics.Sink) {
	for name, count := range s.Counters {
		sink.AddCounter("cluster_"+name, "The counter "+name+" of spate status --json.", count)
	}
	sink.AddGauge("cluster_partitions", "Partitions.", float64(s.PartitionCount))
	sink.AddGauge("cluster_busy_partitions", "Partitions that are being moved, split, merged or recovered.", float64(s.BusyPartitionCount))
	sink.AddGauge("cluster_max_nodes", "Upper bound of the autoscaler.", float64(s.MaxNodes))
	sink.AddGauge("cluster_starting_nodes", "Instances that have not registered yet.", float64(s.StartingNodeCount))
	s.History.addMetrics(sink)
	nodeCounts := map[[2]string]int{{RoleCompute, StateServing}: 0, {RoleController, "standby"}: 0}
	for _, node := range s.Nodes {
		nodeCounts[[2]string{node.Role, node.State}]++
		if node.Role == RoleCompute {
			sink := sink.WithLabel("node", node.ID)
			sink.AddGauge("node_load_cores", "Offered load of a compute node.", node.Load)
			sink.AddGauge("node_memory_bytes", "Memory of a compute node.", float64(node.MemoryBytes))
			sink.AddGauge("node_data_bytes", "Size of the partitions of a compute node.", float64(node.SizeBytes))
		}
	}
	for key, count := range nodeCounts {
		sink.WithLabel("role", key[0]).WithLabel("state", key[1]).AddGauge("cluster_nodes", "Processes by role and state.", float64(count))
	}
}

package admin

import (
	"context"
	"embed"
	"io/fs"
	"net/http"
	"time"

	"spate/internal/base/delay"
	"spate/internal/objstore"
)

//go:embed dashboard
var dashboardFiles embed.FS

// contentSecurityPolicy admits only the dashboard's own files, and no assignment of markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; " +
	"frame-ancestors 'none'; require-trusted-types-for 'script'"

// dollarsPerRequest holds the list prices of Amazon S3 Standard in us-east-1.
var dollarsPerRequest = [objstore.OperationCount]float64{
	objstore.OpPut: 5e-6, objstore.OpList: 5e-6, objstore.OpGet: 4e-7, objstore.OpGetRange: 4e-7, objstore.OpHead: 4e-7,
}

// Overview is what the dashboard shows.
type Overview struct {
	Health           Health  `json:"health"`
	Events           []Event `json:"events"`
	UnixMilliseconds int64   `json:"unix_ms"`
	// HotKeys and Partitions are nil if no controller has responded.
	HotKeys      []HotKey          `json:"hot_keys"`
	Partitions   []Partition       `json:"partitions"`
	SlowRequests []delay.ReportRow `json:"slow_requests"`
	// StorageMilliseconds is the duration of one read of the cluster state, or 0 if that failed.
	StorageMilliseconds float64 `json:"storage_ms"`
	// Status is the last one that a controller has given.
	Status  *Status        `json:"status"`
	History []LoadPoint    `json:"history"`
	Storage []StorageUsage `json:"storage"`
}

// LoadPoint describes one second. Latencies are 0 if no request was sampled.
type LoadPoint struct {
	UnixMilliseconds int64   `json:"unix_ms"`
	NodeCount        uint32  `json:"node_count"`
	Load             float64 `json:"load"`
	RequestRate      float64 `json:"request_rate"`
	RefusalRate      float64 `json:"refusal_rate"`
	ErrorRate        float64 `json:"error_rate"`
	SlowCount        uint64  `json:"slow_count"`
	P50Milliseconds  float64 `json:"p50_ms"`
	P99Milliseconds  float64 `json:"p99_ms"`
	StorageRate      float64 `json:"storage_rate"`
	DollarsPerHour   float64 `json:"dollars_per_hour"`
}

// StorageUsage describes the storage requests of one kind.
type StorageUsage struct {
	Operation      string  `json:"operation"`
	Count          int64   `json:"count"`
	Dollars        float64 `json:"dollars"`
	Rate           float64 `json:"rate"`
	DollarsPerHour float64 `json:"dollars_per_hour"`
}

func registerDashboard(mux *http.ServeMux) {
	files, _ := fs.Sub(dashboardFiles, "dashboard") // the name is valid
	mux.HandleFunc("GET /", func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		http.FileServerFS(files).ServeHTTP(writer, request)
	})
}

// GetStorageUsage returns the count and price of each kind of storage request.
func (s *Status) GetStorageUsage() (usage []StorageUsage) {
	for operation, price := range dollarsPerRequest {
		name := objstore.Operation(operation).String()
		count := s.Counters[storageCounterPrefix+name]
		usage = append(usage, StorageUsage{Operation: name, Count: count, Dollars: price * float64(count)})
	}
	return usage
}

func (s *Server) getOverview(ctx context.Context, _ Command) (any, error) {
	// Storage rates are averaged over about one cycle of the collector, whose requests come in bursts.
	const secondsPerHour, averagedPointCount = 3600, 15
	observed := s.observeCluster(ctx)
	source, events := s.timeline.getStatus()
	overview := &Overview{Health: observed.getHealth(), Events: events, Status: s.completeStatus(source), History: []LoadPoint{}}
	overview.UnixMilliseconds = time.Now().UnixMilli()
	slowRequests, _ := SumSlowRequests(listSlowRequests(source.LoadHistory), observed.time.Add(-slowRequestWindow))
	overview.SlowRequests = slowRequests.ListRows()
	if observed.storageErr == nil {
		overview.StorageMilliseconds = float64(observed.storageLatency) / float64(time.Millisecond)
	}
	if observed.source != nil {
		overview.Partitions, overview.HotKeys, _ = s.listPartitions(ctx) // the next observation reports a failure
	}
	overview.Storage = overview.Status.GetStorageUsage()
	recentCount := min(len(source.LoadHistory), averagedPointCount)
	for index, measured := range source.LoadHistory {
		point := LoadPoint{
			UnixMilliseconds: measured.UnixNanos / 1e6, NodeCount: measured.NodeCount, Load: measured.Load,
			RequestRate: measured.RequestRate, RefusalRate: measured.RefusalRate, ErrorRate: measured.ErrorRate, SlowCount: measured.SlowTime.GetRequestCount(),
			P50Milliseconds: float64(measured.P50Nanos) / 1e6, P99Milliseconds: float64(measured.P99Nanos) / 1e6,
		}
		for operation := range min(len(measured.StorageRequestRates), len(dollarsPerRequest)) {
			rate := float64(measured.StorageRequestRates[operation])
			dollarsPerHour := rate * dollarsPerRequest[operation] * secondsPerHour
			point.StorageRate += rate
			point.DollarsPerHour += dollarsPerHour
			if index >= len(source.LoadHistory)-recentCount {
				overview.Storage[operation].Rate += rate / float64(recentCount)
				overview.Storage[operation].DollarsPerHour += dollarsPerHour / float64(recentCount)
			}
		}
		overview.History = append(overview.History, point)
	}
	return overview, nil
}

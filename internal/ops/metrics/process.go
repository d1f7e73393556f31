// Package metrics serves the health, readiness and Prometheus metrics of a process. Metrics are read from
// the roles' own counters during a scrape, so a process that nobody scrapes does no work for them.
package metrics

import (
	"errors"
	"fmt"
	"net/http"
	"sync"

	"github.com/prometheus/client_golang/prometheus/collectors"

	"spate/internal/rpc"
)

// Process holds the state that one process exposes. The zero value is not ready and has no metrics of a role.
type Process struct {
	mu         sync.Mutex
	checkReady func() error
	sources    []Source
}

var errStarting = errors.New("the process is starting")

// SetReadinessCheck ends the start-up. check returns why the process is not ready; a nil check always passes.
func (p *Process) SetReadinessCheck(check func() error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.checkReady = check; check == nil {
		p.checkReady = func() error { return nil }
	}
}

// AddSource adds metrics.
func (p *Process) AddSource(source Source) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sources = append(p.sources, source)
}

func (p *Process) checkReadiness() error {
	p.mu.Lock()
	check := p.checkReady
	p.mu.Unlock()
	if check == nil {
		return errStarting
	}
	return check()
}

// RenderMetrics returns every metric of the process in the text format of Prometheus.
func (p *Process) RenderMetrics() ([]byte, error) {
	p.mu.Lock()
	sources := p.sources
	p.mu.Unlock()
	return Render(Source(func(sink Sink) {
		sink.AddFlag("ready", "1 if /readyz succeeds.", p.checkReadiness() == nil)
		sink.AddCounter("rpc_frames", "Messages sent to other processes.", rpc.Counters.Frames.Load())
		sink.AddCounter("rpc_writes", "Socket writes that carried those messages.", rpc.Counters.Writes.Load())
		for _, source := range sources {
			source(sink)
		}
	}), collectors.NewGoCollector(collectors.WithGoCollectorRuntimeMetrics(collectors.MetricsScheduler)), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
}

// NewHandler returns the handler of /healthz, /readyz and /metrics. It does not authenticate.
func (p *Process) NewHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { WriteCheck(writer, nil) })
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) { WriteCheck(writer, p.checkReadiness()) })
	mux.HandleFunc("GET /metrics", func(writer http.ResponseWriter, _ *http.Request) {
		text, err := p.RenderMetrics()
		WriteMetrics(writer, text, err)
	})
	return mux
}

// WriteCheck responds with "ok", or with status 503 and err.
func WriteCheck(writer http.ResponseWriter, err error) {
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ok")
}

// WriteMetrics responds with the result of Render.
func WriteMetrics(writer http.ResponseWriter, text []byte, err error) {
	if err != nil {
		WriteCheck(writer, err)
		return
	}
	writer.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
	_, _ = writer.Write(text) // fails only if the client has gone
}

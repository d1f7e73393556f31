package metrics

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/proxy"
)

func sendRequest(handler http.Handler, method, path string, edit func(*http.Request)) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(method, path, nil), httptest.NewRecorder()
	if edit != nil {
		edit(request)
	}
	handler.ServeHTTP(response, request)
	return response
}

func TestTokensPermitOnlyTheirMethods(t *testing.T) {
	accept := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
	setHeader := func(value string) func(*http.Request) {
		return func(request *http.Request) { request.Header.Set("Authorization", value) }
	}
	setPassword := func(password string) func(*http.Request) {
		return func(request *http.Request) { request.SetBasicAuth("any", password) }
	}
	for name, test := range map[string]struct {
		edit              func(*http.Request)
		canRead, canWrite bool
	}{
		"nothing":              {nil, false, false},
		"wrong token":          {setHeader("Bearer wrong"), false, false},
		"no scheme":            {setHeader("secret"), false, false},
		"wrong password":       {setPassword("wrong"), false, false},
		"admin token":          {setHeader("Bearer secret"), true, true},
		"read token":           {setHeader("Bearer " + DeriveReadToken("secret")), true, false},
		"admin token as basic": {setPassword("secret"), true, false},
		"read token as basic":  {setPassword(DeriveReadToken("secret")), true, false},
	} {
		handler := RequireToken("secret", accept)
		require.Equal(t, test.canRead, sendRequest(handler, http.MethodGet, "/", test.edit).Code == http.StatusOK, name)
		require.Equal(t, test.canWrite, sendRequest(handler, http.MethodPost, "/", test.edit).Code == http.StatusOK, name)
	}
	require.Equal(t, http.StatusUnauthorized, sendRequest(RequireToken("", accept), http.MethodGet, "/", setPassword("")).Code)
}

func TestReadinessFollowsTheCheck(t *testing.T) {
	var p Process
	handler := p.NewHandler()
	require.Equal(t, http.StatusOK, sendRequest(handler, http.MethodGet, "/healthz", nil).Code)
	require.Equal(t, http.StatusServiceUnavailable, sendRequest(handler, http.MethodGet, "/readyz", nil).Code)
	p.SetReadinessCheck(nil)
	require.Equal(t, http.StatusOK, sendRequest(handler, http.MethodGet, "/readyz", nil).Code)
	p.SetReadinessCheck(func() error { return errors.New("draining") })
	require.Equal(t, "draining\n", sendRequest(handler, http.MethodGet, "/readyz", nil).Body.String())
}

func TestProxyMetrics(t *testing.T) {
	var p Process
	var counters proxy.Counters
	p.WatchProxy(&counters)
	counters.Requests.Add(7)
	counters.Latency.Record(time.Minute)
	text := sendRequest(p.NewHandler(), http.MethodGet, "/metrics", nil).Body.String()
	for _, line := range []string{"spate_ready 0\n", "spate_proxy_requests_total 7\n", `spate_proxy_sampled_request_seconds_bucket{le="+Inf"} 1`, "go_goroutines"} {
		require.Contains(t, text, line)
	}
}

func TestConcurrentRequestsAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 2000
		var startedCount, refusedCount atomic.Int64
		handler := limitRequests(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			startedCount.Add(1)
			time.Sleep(time.Minute)
		}))
		var clients sync.WaitGroup
		for range requestCount {
			clients.Go(func() {
				if sendRequest(handler, http.MethodGet, "/", nil).Code == http.StatusServiceUnavailable {
					refusedCount.Add(1)
				}
			})
		}
		synctest.Wait()
		require.EqualValues(t, maxActiveRequests, startedCount.Load())
		time.Sleep(maxQueueDuration)
		require.Equal(t, http.StatusOK, sendRequest(handler, http.MethodGet, "/", nil).Code, "slow requests block no others")
		clients.Wait()
		require.Greater(t, refusedCount.Load(), int64(requestCount/2))
	})
}

package admin

import (
	"context"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/controller"
)

func sendCommand(body string, result any) *httptest.ResponseRecorder {
	mux, response := http.NewServeMux(), httptest.NewRecorder()
	registerCommand(mux, "POST /", func(context.Context, Command) (any, error) { return result, nil })
	mux.ServeHTTP(response, httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)))
	return response
}

func TestStatusShowsFloorBeyondYear9999(t *testing.T) {
	status := convertStatus(&controller.Status{NodeFloors: []*cluster.NodeFloor{{NodeCount: 3, From: -1 << 40, Until: 1 << 40}}})
	require.Contains(t, sendCommand("{}", status).Body.String(), `"from":"0001-01-01T00:00:00Z","until":"9999-12-31T23:59:59Z"`)
}

func TestUnknownFieldAndUnencodableResultAreErrors(t *testing.T) {
	require.Equal(t, http.StatusBadRequest, sendCommand(`{"nodes": 4}`, nil).Code)
	require.Equal(t, http.StatusInternalServerError, sendCommand("{}", math.NaN()).Code)
}

func TestUnservedPartitionFailsHealthCheck(t *testing.T) {
	source := &controller.Status{PartitionCount: 2, Nodes: []*controller.NodeStatus{{Id: 1, IsReady: true, PartitionCount: 2}}}
	require.NoError(t, convertStatus(source).CheckServing(1))
	source.UnservedPartitionCount = 1
	require.ErrorContains(t, convertStatus(source).CheckServing(1), "serve 1 of 2 partitions")
}

package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommandErrorOmitsAPIPath(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, "node count is 60", http.StatusBadRequest)
	}))
	defer server.Close()
	client := Client{URL: server.URL, HTTP: server.Client()}
	require.EqualError(t, client.Run(t.Context(), "floor", Command{}), "node count is 60")
}

package objstore

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheReplacedVersionIsDiscarded(t *testing.T) {
	deletedIDs := make(chan string, 10)
	client := openTestClient(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		w.Header().Set("ETag", "etag-"+string(body))
		w.Header().Set("X-Amz-Version-Id", string(body))
		if r.Method == http.MethodDelete {
			deletedIDs <- r.URL.Query().Get("versionId")
		}
	})
	etag := ""
	putVersion := func(id string, discardsReplaced bool) {
		var err error
		etag, err = client.Put(t.Context(), "name", []byte(id), Condition{IfMatch: etag, DiscardsReplaced: discardsReplaced})
		require.NoError(t, err)
	}
	putVersion("kept", false)
	putVersion("null", true)
	putVersion("first", true)
	putVersion("second", true)
	require.Equal(t, "first", <-deletedIDs)
	putVersion("third", true)
	require.Equal(t, "second", <-deletedIDs)
	require.Empty(t, deletedIDs)
}

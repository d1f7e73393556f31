package objstore

import (
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAllNoncurrentVersionsAndNoOthersAreDiscarded(t *testing.T) {
	type version struct {
		Key string
		ID  string `xml:"VersionId"`
	}
	deleted := make(chan []version, 1)
	client := openTestClient(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		switch key := r.URL.Query().Get("prefix"); r.Method {
		case http.MethodPut:
			w.Header().Set("ETag", "etag")
			w.Header().Set("X-Amz-Version-Id", "current")
		case http.MethodGet:
			_, _ = io.WriteString(w, `<ListVersionsResult>
				<Version><Key>`+key+`</Key><VersionId>current</VersionId><IsLatest>true</IsLatest></Version>
				<Version><Key>`+key+`</Key><VersionId>lost-response</VersionId><IsLatest>false</IsLatest></Version>
				<Version><Key>`+key+`</Key><VersionId>null</VersionId><IsLatest>false</IsLatest></Version>
				<Version><Key>`+key+`</Key><VersionId>unmarked</VersionId></Version>
				<Version><Key>`+key+`</Key><IsLatest>false</IsLatest></Version>
				<Version><Key>`+key+`-probe</Key><VersionId>other-key</VersionId><IsLatest>false</IsLatest></Version>
				<DeleteMarker><Key>`+key+`</Key><VersionId>marker</VersionId><IsLatest>false</IsLatest></DeleteMarker>
				</ListVersionsResult>`)
		case http.MethodPost:
			var document struct{ Object []version }
			assert.NoError(t, xml.Unmarshal(body, &document))
			_, _ = io.WriteString(w, "<DeleteResult/>")
			deleted <- document.Object
		}
	})
	for range putsPerVersionCleanup {
		_, err := client.Put(t.Context(), "name", []byte("data"), Condition{IfMatch: "etag", DiscardsReplaced: true})
		require.NoError(t, err)
	}
	select {
	case versions := <-deleted:
		require.Equal(t, []version{{client.prefix + "name", "lost-response"}, {client.prefix + "name", "marker"}}, versions)
	case <-time.After(time.Minute):
		require.Fail(t, "no version was deleted")
	}
}

// This test passes while its bug shows. See journal/bugs/object-storage/versioned-bucket-slows-commits-without-bound.md.
func TestKnownBugUndeletableVersionsAccumulate(t *testing.T) {
	var versionCount atomic.Int64
	client := openTestClient(t, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if r.Method != http.MethodPut {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		w.Header().Set("ETag", "etag")
		if strings.HasSuffix(r.URL.Path, "/name") {
			w.Header().Set("X-Amz-Version-Id", fmt.Sprint(versionCount.Add(1)))
		}
	})
	for putCount := int64(1); putCount <= 2*putsPerVersionCleanup || !client.hasWarnedOfVersions.Load(); putCount++ {
		_, err := client.Put(t.Context(), "name", []byte("data"), Condition{IfMatch: "etag", DiscardsReplaced: true})
		require.NoError(t, err)
		require.Equal(t, putCount, versionCount.Load())
	}
}

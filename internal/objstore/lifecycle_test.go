package objstore

import (
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLifecycleRulesThatMatchSomeObjectsAreRefused(t *testing.T) {
	const expires = "<Status>Enabled</Status><Expiration><Days>1</Days></Expiration>"
	formatTransitions := func(storageClasses ...string) string {
		rule := "<Status>Enabled</Status>"
		for _, storageClass := range storageClasses {
			rule += "<Transition><Days>0</Days><StorageClass>" + storageClass + "</StorageClass></Transition>"
		}
		return rule
	}
	for rule, isRefused := range map[string]bool{
		formatTransitions("GLACIER"):                                    true,
		formatTransitions("STANDARD_IA", "DEEP_ARCHIVE"):                true,
		formatTransitions("STANDARD_IA", "GLACIER_IR"):                  false,
		formatTransitions("GLACIER") + "<Prefix>main/backups/</Prefix>": false,

		expires + "<Filter><ObjectSizeGreaterThan>131072</ObjectSizeGreaterThan></Filter>":                             true,
		expires + "<Filter><Prefix>main/2</Prefix></Filter>":                                                           true,
		expires + "<Prefix>main/cluster/state</Prefix>":                                                                true,
		expires + "<Filter><And><Prefix>main/backups/</Prefix></And></Filter>":                                         false,
		expires + "<Filter><Prefix>main2/</Prefix></Filter>":                                                           false,
		expires + "<Filter><Tag><Key>temporary</Key><Value>yes</Value></Tag></Filter>":                                 false,
		"<Status>Disabled</Status><Expiration><Days>1</Days></Expiration>":                                             false,
		"<Status>Enabled</Status><Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>": false,
	} {
		client := openTestClient(t, func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(w, "<LifecycleConfiguration><Rule>"+rule+"</Rule></LifecycleConfiguration>")
		})
		client.prefix = "main/"
		require.Equal(t, isRefused, errors.Is(client.checkLifecycle(t.Context()), ErrUnsupportedStore), rule)
	}
}

func TestLifecycleRequestIsRetriedUnlessRejected(t *testing.T) {
	for status, isRetried := range map[int]bool{
		http.StatusServiceUnavailable: true, http.StatusInternalServerError: true, http.StatusTooManyRequests: true,
		http.StatusForbidden: false, http.StatusNotImplemented: false, http.StatusNotFound: false,
	} {
		var requestCount atomic.Int32
		client := openTestClient(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Has("lifecycle") && requestCount.Add(1) <= 2 {
				w.WriteHeader(status)
				return
			}
			fmt.Fprint(w, "<LifecycleConfiguration><Rule><Status>Enabled</Status><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>")
		})
		if err := client.checkLifecycle(t.Context()); isRetried {
			require.ErrorIs(t, err, ErrUnsupportedStore, status)
		} else {
			require.NoError(t, err, status)
		}
	}
}

func TestFailedHealthCheckOfMinIOIsNoEvidence(t *testing.T) {
	for status, isTransient := range map[int]bool{http.StatusServiceUnavailable: true, http.StatusBadGateway: true, http.StatusForbidden: false, http.StatusOK: false} {
		client := openTestClient(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) })
		isSingleDrive, err := client.isSingleDriveMinIO(t.Context())
		require.False(t, isSingleDrive)
		require.Equal(t, isTransient, IsTransient(err), status)
	}
}

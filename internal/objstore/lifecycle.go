package objstore

import (
	"cmp"
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"spate/internal/objstore/layout"
)

type lifecycleRule struct {
	ID, Status, Prefix string
	FilterPrefix       string   `xml:"Filter>Prefix"`
	CombinedPrefix     string   `xml:"Filter>And>Prefix"`
	TagKey             string   `xml:"Filter>Tag>Key"`
	CombinedTagKeys    []string `xml:"Filter>And>Tag>Key"`
	ExpirationDays     int      `xml:"Expiration>Days"`
	ExpirationDate     string   `xml:"Expiration>Date"`
}

// mayExpire reports whether the rule deletes objects of a cluster in storePrefix. Those have any size, and no tag.
func (r *lifecycleRule) mayExpire(storePrefix string) bool {
	if r.Status != "Enabled" || r.ExpirationDays == 0 && r.ExpirationDate == "" || r.TagKey != "" || len(r.CombinedTagKeys) > 0 {
		return false
	}
	prefix := cmp.Or(r.Prefix, r.FilterPrefix, r.CombinedPrefix)
	rest, isWithin := strings.CutPrefix(prefix, storePrefix)
	return strings.HasPrefix(storePrefix, prefix) || isWithin && layout.MayStartName(rest)
}

// checkLifecycle finds the expiry rules whose size or prefix filter spares the objects of Probe.
func (s *S3) checkLifecycle(ctx context.Context) error {
	for _, rule := range s.listLifecycleRules(ctx) {
		if rule.mayExpire(s.prefix) {
			return fmt.Errorf("%w: the lifecycle rule %q of bucket %q will delete objects; remove the rule", ErrUnsupportedStore, rule.ID, s.bucket)
		}
	}
	return nil
}

// listLifecycleRules returns none after an error: the request needs a permission of its own, and not every store has it.
func (s *S3) listLifecycleRules(ctx context.Context) []lifecycleRule {
	ctx, cancel := context.WithTimeout(ctx, unsizedAttemptTimeout)
	defer cancel()
	var configuration struct{ Rule []lifecycleRule }
	reply, err := s.send(ctx, request{method: http.MethodGet, query: url.Values{"lifecycle": {""}}})
	if err != nil || xml.Unmarshal(reply.body, &configuration) != nil {
		return nil
	}
	return configuration.Rule
}

package objstore

import (
	"cmp"
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"slices"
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
	StorageClasses     []string `xml:"Transition>StorageClass"`
}

// isArchiveClass reports whether an object in storageClass must be restored before a GET.
func isArchiveClass(storageClass string) bool {
	return storageClass == "GLACIER" || strings.Contains(strings.ToUpper(storageClass), "ARCHIVE")
}

// mayApply reports whether the rule selects objects of a cluster in storePrefix. Those have any size, and no tag.
func (r *lifecycleRule) mayApply(storePrefix string) bool {
	if r.Status != "Enabled" || r.TagKey != "" || len(r.CombinedTagKeys) > 0 {
		return false
	}
	prefix := cmp.Or(r.Prefix, r.FilterPrefix, r.CombinedPrefix)
	rest, isWithin := strings.CutPrefix(prefix, storePrefix)
	return strings.HasPrefix(storePrefix, prefix) || isWithin && layout.MayStartName(rest)
}

// checkLifecycle finds the expiry rules whose size or prefix filter spares the objects of Probe, and the rules that archive objects.
func (s *S3) checkLifecycle(ctx context.Context) error {
	rules, err := runWithRetries(ctx, NewReliable(s), OpGet, 0, s.listLifecycleRules)
	if err != nil {
		return err
	}
	for _, rule := range rules {
		switch {
		case !rule.mayApply(s.prefix):
		case slices.ContainsFunc(rule.StorageClasses, isArchiveClass):
			return fmt.Errorf("%w: the lifecycle rule %q of bucket %q will move objects to an archive class, where they cannot be read; remove the rule",
				ErrUnsupportedStore, rule.ID, s.bucket)
		case rule.ExpirationDays > 0 || rule.ExpirationDate != "":
			return fmt.Errorf("%w: the lifecycle rule %q of bucket %q will delete objects; remove the rule", ErrUnsupportedStore, rule.ID, s.bucket)
		}
	}
	return nil
}

// listLifecycleRules makes one attempt. A rejection means no rules: the request needs a permission of its own, and not every store has it.
func (s *S3) listLifecycleRules(ctx context.Context) ([]lifecycleRule, error) {
	reply, err := s.send(ctx, request{method: http.MethodGet, query: url.Values{"lifecycle": {""}}})
	if IsTransient(err) {
		return nil, err
	}
	var configuration struct{ Rule []lifecycleRule }
	if err == nil {
		_ = xml.Unmarshal(reply.body, &configuration) // A store that ignores the query returns another document.
	}
	return configuration.Rule, nil
}

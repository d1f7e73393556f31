package datadir

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"spate/internal/cluster"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

// OverlapsClusterObjects reports whether url is clusterURL, contains it, or has a prefix under which that cluster stores objects.
func OverlapsClusterObjects(url, clusterURL string) bool {
	bucket, prefix := objstore.SplitURL(url)
	clusterBucket, clusterPrefix := objstore.SplitURL(clusterURL)
	relativePrefix, isNested := strings.CutPrefix(prefix, clusterPrefix)
	return bucket == clusterBucket && (strings.HasPrefix(clusterPrefix, prefix) ||
		isNested && (layout.MayStartName(relativePrefix) || strings.HasPrefix(relativePrefix, objstore.ProbePrefix)))
}

// listEnclosingURLs returns the URLs of the proper prefixes of url.
func listEnclosingURLs(url string) (urls []string) {
	bucket, prefix := objstore.SplitURL(url)
	enclosing := "s3://" + bucket
	for segment := range strings.FieldsFuncSeq(prefix, func(character rune) bool { return character == '/' }) {
		urls = append(urls, enclosing)
		enclosing += "/" + segment
	}
	return urls
}

// CheckNoOverlap returns an error if url overlaps the objects of a cluster in one of clusterURLs, or in a prefix that encloses url. The
// deletion of either would then destroy the other. openStore opens a URL on the servers of url.
func CheckNoOverlap(ctx context.Context, url string, clusterURLs []string, openStore func(context.Context, string) (objstore.Store, error)) error {
	for _, clusterURL := range append(listEnclosingURLs(url), clusterURLs...) {
		if !OverlapsClusterObjects(url, clusterURL) {
			continue
		}
		// Other servers can have a bucket of the same name, and the same servers can have other addresses.
		store, err := openStore(ctx, clusterURL)
		if err == nil {
			_, err = store.Head(ctx, cluster.RootName)
		}
		if err == nil {
			return fmt.Errorf("%s overlaps the objects of the cluster in %s: use another prefix or bucket", url, clusterURL)
		} else if !errors.Is(err, objstore.ErrNotFound) && !errors.Is(err, objstore.ErrRejected) {
			return fmt.Errorf("%s may overlap a cluster in %s: %w", url, clusterURL, err)
		}
	}
	return nil
}

// isBranchURL reports whether a cluster at url reads the files of a parent.
func isBranchURL(url string) bool {
	_, prefix := objstore.SplitURL(url)
	return layout.NewLocation(prefix).IsBranch()
}

func newBranchURLError(url string) error {
	return fmt.Errorf("%s is the location of a branch, which was deleted or not completed; run `spate branch create`, or use another prefix", url)
}

// checkNotNested is CheckNoOverlap for a new cluster in store.
func (d Directory) checkNotNested(ctx context.Context, store Store) error {
	if isBranchURL(store.URL) {
		return newBranchURLError(store.URL)
	}
	return CheckNoOverlap(ctx, store.URL, nil, func(ctx context.Context, url string) (objstore.Store, error) {
		enclosing := store
		enclosing.URL = url
		client, err := d.OpenStore(ctx, enclosing)
		if err != nil {
			return nil, err
		}
		return objstore.NewReliable(client), nil
	})
}

// AdoptStore is AdoptCluster for client, which has opened store. It refuses a copy among the objects of another cluster.
func (d Directory) AdoptStore(ctx context.Context, client objstore.Store, store Store) error {
	checkCtx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	m, err := d.newMembership(client, store.URL)
	if err != nil {
		return err
	}
	root, err := cluster.ReadRoot(checkCtx, objstore.NewReliable(client))
	if err == nil && root.Identity.GetLocation() != m.expected.Location && !isBranchURL(store.URL) {
		err = d.checkNotNested(checkCtx, store)
	}
	if err != nil {
		return err
	}
	return d.AdoptCluster(ctx, client, store.URL)
}

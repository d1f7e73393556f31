package objstore

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"
)

const defaultRegion = "us-east-1"

var (
	defaultPorts  = map[string]string{"http": "80", "https": "443"}
	regionPattern = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9_-]{0,62}$`)
	// Other hosts under amazonaws.com, such as a load balancer in front of MinIO, have no bucket subdomains.
	amazonHostPattern = regexp.MustCompile(`^s3[.-]([a-z0-9.-]+\.)?amazonaws\.(com|com\.cn|eu)$`)
	// A bucket name with a dot does not match Amazon's wildcard certificate, and a legacy name is no DNS label.
	bucketLabelPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{1,61}[a-z0-9]$`)
)

// bucketLocation is the region for which requests are signed, and the servers that receive them.
type bucketLocation struct {
	region    string
	endpoints *endpointSet
}

// followRegion moves later requests to the region that failure names, and reports whether the request that
// was sent to previous can succeed there. Explicit endpoints are kept, so a redirect from one is final.
func (s *S3) followRegion(previous *bucketLocation, failure *ResponseError) bool {
	isRedirect := failure.StatusCode == http.StatusMovedPermanently || failure.StatusCode == http.StatusTemporaryRedirect
	canFollow := failure.StatusCode == http.StatusBadRequest || (isRedirect && !s.hasExplicitEndpoints)
	if !canFollow || failure.BucketRegion == previous.region || !regionPattern.MatchString(failure.BucketRegion) {
		return false
	}
	next := &bucketLocation{region: failure.BucketRegion, endpoints: previous.endpoints}
	if !s.hasExplicitEndpoints {
		endpoints, err := parseEndpoints(nil, s.addressing, s.bucket, next.region)
		if err != nil {
			return false
		}
		next.endpoints = newEndpointSet(endpoints, s.probeEndpoint)
	}
	s.location.CompareAndSwap(previous, next)
	return true
}

// SetEndpoints replaces Config.Endpoints for later requests.
func (s *S3) SetEndpoints(addresses []string) error {
	for {
		previous := s.location.Load()
		endpoints, err := parseEndpoints(addresses, s.addressing, s.bucket, previous.region)
		if err != nil || s.location.CompareAndSwap(previous, &bucketLocation{previous.region, newEndpointSet(endpoints, s.probeEndpoint)}) {
			return err
		}
	}
}

// findRedirectTarget returns the host of Amazon S3 to which reply sends its request, or nil. S3 redirects until a
// new bucket's DNS record has propagated. That holds only for one request.
func (s *S3) findRedirectTarget(reply response) *endpoint {
	if reply.status != http.StatusTemporaryRedirect || s.hasExplicitEndpoints {
		return nil
	}
	target, err := url.Parse(reply.header.Get("Location"))
	if err != nil {
		return nil
	}
	host, hasBucket := strings.CutPrefix(target.Host, s.bucket+".")
	addressing := AddressingPath
	if hasBucket {
		addressing = AddressingVirtualHost
	}
	endpoints, err := parseEndpoints([]string{"https://" + host}, addressing, s.bucket, "")
	if err != nil || !amazonHostPattern.MatchString(host) {
		return nil
	}
	stored, _ := s.redirectTargets.LoadOrStore(target.Host, endpoints[0])
	return stored.(*endpoint)
}

func getAmazonEndpoint(region string) string {
	domain := "amazonaws.com"
	switch {
	case strings.HasPrefix(region, "cn-"):
		domain = "amazonaws.com.cn"
	case strings.HasPrefix(region, "eusc-"):
		domain = "amazonaws.eu"
	}
	return "https://s3." + region + "." + domain
}

func parseEndpoints(addresses []string, addressing Addressing, bucket, region string) ([]*endpoint, error) {
	if len(addresses) == 0 {
		addresses = []string{getAmazonEndpoint(region)}
	}
	endpoints := make([]*endpoint, len(addresses))
	for i, address := range addresses {
		parsed, err := url.Parse(address)
		if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" ||
			strings.Trim(parsed.Path, "/") != "" || parsed.User != nil {
			return nil, fmt.Errorf("store endpoint %d must have the form http://host:port or https://host:port", i+1)
		}
		parsed.Host = strings.TrimSuffix(parsed.Host, ":"+defaultPorts[parsed.Scheme])
		prefersHost := amazonHostPattern.MatchString(parsed.Hostname()) && bucketLabelPattern.MatchString(bucket)
		if addressing == AddressingVirtualHost || (addressing == AddressingAuto && prefersHost) {
			endpoints[i] = &endpoint{scheme: parsed.Scheme, host: bucket + "." + parsed.Host}
		} else {
			endpoints[i] = &endpoint{scheme: parsed.Scheme, host: parsed.Host, bucketPath: "/" + bucket}
		}
		endpoints[i].tlsSessions = tls.NewLRUClientSessionCache(1)
		endpoints[i].maxDialCount = max(maxDialCount/len(addresses), minEndpointDialCount)
	}
	return endpoints, nil
}

package objstore

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awsconfig "github.com/aws/aws-sdk-go-v2/config"

	"spate/internal/socket"
)

const defaultRegion = "us-east-1"

// Addressing selects where a request names its bucket.
type Addressing int

const (
	// AddressingAuto uses the host name on Amazon S3, unless the bucket name has a dot, and the path elsewhere.
	AddressingAuto Addressing = iota
	// AddressingPath sends endpoint/bucket/key.
	AddressingPath
	// AddressingVirtualHost sends bucket.endpoint/key.
	AddressingVirtualHost
)

// Config locates a bucket and says how to authenticate.
type Config struct {
	// URL is s3://bucket or s3://bucket/prefix.
	URL string
	// Endpoints are interchangeable servers, each http://host:port or https://host:port. Without any,
	// the client uses Amazon S3 in Region.
	Endpoints []string
	// Region defaults to the AWS environment's when the credentials come from there, else to us-east-1.
	Region     string
	Addressing Addressing
	// Without AccessKeyID the client uses the standard AWS credential chain.
	AccessKeyID, SecretAccessKey, SessionToken string
	// RootCAs replaces the system's roots for https endpoints.
	RootCAs *x509.CertPool
}

// Open returns a client without sending a request to the store. Each of its calls makes one attempt,
// so most callers wrap it with NewReliable.
func Open(ctx context.Context, config Config) (*S3, error) {
	location, isS3URL := strings.CutPrefix(config.URL, "s3://")
	bucket, prefix, _ := strings.Cut(location, "/")
	if !isS3URL || bucket == "" || escapePath(bucket) != bucket {
		return nil, fmt.Errorf("store URL %q must have the form s3://bucket/prefix", config.URL)
	}
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	credentials, region, err := loadCredentials(ctx, config)
	if err != nil {
		return nil, err
	}
	endpoints, err := parseEndpoints(config, bucket, region)
	if err != nil {
		return nil, err
	}
	s := &S3{
		bucket: bucket, prefix: prefix, region: region, credentials: credentials,
		signer: v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true }),
		transport: &http.Transport{
			DialContext:         socket.NewDialer(5 * time.Second),
			TLSClientConfig:     &tls.Config{RootCAs: config.RootCAs, MinVersion: tls.VersionTLS12},
			TLSHandshakeTimeout: 10 * time.Second,
			MaxIdleConnsPerHost: 512,
			// Amazon S3 closes a connection that has been idle for about 20 s.
			IdleConnTimeout:    15 * time.Second,
			DisableCompression: true,
			// Most requests and responses then take one system call.
			WriteBufferSize: 32 << 10,
			ReadBufferSize:  20 << 10,
		},
	}
	if len(config.Endpoints) == 0 {
		s.transport.Proxy = http.ProxyFromEnvironment
	}
	s.endpoints = newEndpointSet(endpoints, s.probeEndpoint)
	return s, nil
}

func loadCredentials(ctx context.Context, config Config) (aws.CredentialsProvider, string, error) {
	if (config.AccessKeyID == "") != (config.SecretAccessKey == "") {
		return nil, "", fmt.Errorf("store %s: set both the access key ID and the secret access key, or neither", config.URL)
	}
	if config.AccessKeyID != "" {
		static := aws.Credentials{
			AccessKeyID: config.AccessKeyID, SecretAccessKey: config.SecretAccessKey, SessionToken: config.SessionToken,
		}
		if config.Region == "" {
			config.Region = defaultRegion
		}
		provider := func(context.Context) (aws.Credentials, error) { return static, nil }
		return aws.CredentialsProviderFunc(provider), config.Region, nil
	}
	loaded, err := awsconfig.LoadDefaultConfig(ctx, awsconfig.WithRegion(config.Region),
		awsconfig.WithDefaultRegion(defaultRegion),
		// Without a margin, a request signed just before expiry arrives with an expired token.
		awsconfig.WithCredentialsCacheOptions(func(options *aws.CredentialsCacheOptions) {
			options.ExpiryWindow = time.Minute
		}))
	if err != nil {
		return nil, "", fmt.Errorf("load the AWS configuration: %w", err)
	}
	return loaded.Credentials, loaded.Region, nil
}

func parseEndpoints(config Config, bucket, region string) ([]*endpoint, error) {
	addresses := config.Endpoints
	if len(addresses) == 0 {
		address := "https://s3." + region + ".amazonaws.com"
		if strings.HasPrefix(region, "cn-") {
			address += ".cn"
		}
		addresses = []string{address}
	}
	endpoints := make([]*endpoint, len(addresses))
	for i, address := range addresses {
		parsed, err := url.Parse(address)
		if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" ||
			strings.Trim(parsed.Path, "/") != "" || parsed.User != nil {
			return nil, fmt.Errorf("store endpoint %d must have the form http://host:port or https://host:port", i+1)
		}
		// Amazon's wildcard certificate does not match a bucket name that has a dot.
		prefersHost := strings.Contains(parsed.Host, ".amazonaws.com") && !strings.Contains(bucket, ".")
		if config.Addressing == AddressingVirtualHost || (config.Addressing == AddressingAuto && prefersHost) {
			endpoints[i] = &endpoint{scheme: parsed.Scheme, host: bucket + "." + parsed.Host}
		} else {
			endpoints[i] = &endpoint{scheme: parsed.Scheme, host: parsed.Host, bucketPath: "/" + bucket}
		}
	}
	return endpoints, nil
}

package objstore

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	awsconfig "github.com/aws/aws-sdk-go-v2/config"

	"spate/internal/objstore/layout"
)

// Addressing selects where a request names its bucket.
type Addressing int

const (
	// AddressingAuto uses the host name on Amazon S3, if the bucket name is one DNS label, and the path elsewhere.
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
	// The client changes to the region that the store names for the bucket.
	Region     string
	Addressing Addressing
	// Without AccessKeyID the client uses the standard AWS credential chain.
	AccessKeyID, SecretAccessKey, SessionToken string
	// RootCAs replaces the system's roots for https endpoints. With the AWS credential chain it defaults to AWS_CA_BUNDLE.
	RootCAs *x509.CertPool
	// ServerName, if set, is the name that the certificate of every https endpoint must have, in place of its host name.
	ServerName string
}

// SplitURL returns the parts of a Config.URL, which it does not validate. prefix is empty or ends with a slash.
func SplitURL(storeURL string) (bucket, prefix string) {
	bucket, prefix, _ = strings.Cut(strings.TrimPrefix(storeURL, "s3://"), "/")
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	return bucket, prefix
}

// Open returns a client without sending a request to the store. Each of its calls makes one attempt,
// so most callers wrap it with NewReliable.
func Open(ctx context.Context, config Config) (*S3, error) {
	bucket, prefix := SplitURL(config.URL)
	if !strings.HasPrefix(config.URL, "s3://") || bucket == "" || url.QueryEscape(bucket) != bucket {
		return nil, fmt.Errorf("store URL %q must have the form s3://bucket/prefix", config.URL)
	}
	retrieveCredentials, err := loadEnvironment(ctx, &config)
	if err != nil {
		return nil, err
	}
	endpoints, err := parseEndpoints(config.Endpoints, config.Addressing, bucket, config.Region)
	if err != nil {
		return nil, err
	}
	var proxy *url.URL
	if len(config.Endpoints) == 0 {
		proxy, err = http.ProxyFromEnvironment(&http.Request{URL: &url.URL{Scheme: endpoints[0].scheme, Host: endpoints[0].host}})
		if err != nil {
			return nil, err
		}
	}
	s := &S3{
		bucket: bucket, prefix: prefix, keys: layout.NewLocation(prefix), addressing: config.Addressing, hasExplicitEndpoints: len(config.Endpoints) > 0,
		credentials: &credentialCache{retrieve: retrieveCredentials},
		transport: newTransport(&tls.Config{
			RootCAs: config.RootCAs, ServerName: config.ServerName, MinVersion: tls.VersionTLS12, DynamicRecordSizingDisabled: true,
			// Every TLS 1.3 server has P-256. A resumed handshake costs 0.4 ms with it, and 0.7 ms with the default, X25519MLKEM768.
			CurvePreferences: []tls.CurveID{tls.CurveP256, tls.CurveP384, tls.CurveP521},
		}, proxy),
	}
	s.location.Store(&bucketLocation{config.Region, newEndpointSet(endpoints, s.probeEndpoint)})
	return s, nil
}

// loadEnvironment returns the source of credentials, and fills in config.Region and config.RootCAs.
func loadEnvironment(ctx context.Context, config *Config) (func(context.Context) (aws.Credentials, error), error) {
	if (config.AccessKeyID == "") != (config.SecretAccessKey == "") {
		return nil, fmt.Errorf("store %s: set both the access key ID and the secret access key, or neither", config.URL)
	}
	if config.AccessKeyID != "" {
		static := aws.Credentials{
			AccessKeyID: config.AccessKeyID, SecretAccessKey: config.SecretAccessKey, SessionToken: config.SessionToken,
		}
		config.Region = cmp.Or(config.Region, defaultRegion)
		return func(context.Context) (aws.Credentials, error) { return static, nil }, nil
	}
	options := []func(*awsconfig.LoadOptions) error{awsconfig.WithRegion(config.Region), awsconfig.WithDefaultRegion(defaultRegion)}
	loaded, err := awsconfig.LoadDefaultConfig(ctx, options...)
	if err != nil {
		return nil, fmt.Errorf("load the AWS configuration: %w", err)
	}
	config.Region = loaded.Region
	if client, ok := loaded.HTTPClient.(*awshttp.BuildableClient); ok && config.RootCAs == nil {
		if clientTLS := client.GetTransport().TLSClientConfig; clientTLS != nil {
			config.RootCAs = clientTLS.RootCAs // AWS_CA_BUNDLE
		}
	}
	return func(ctx context.Context) (aws.Credentials, error) {
		// A new configuration has an empty cache, and reads the shared credentials file again.
		reloaded, err := awsconfig.LoadDefaultConfig(ctx, options...)
		if err != nil {
			return aws.Credentials{}, err
		}
		return reloaded.Credentials.Retrieve(ctx)
	}, nil
}

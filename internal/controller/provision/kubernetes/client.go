package kubernetes

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// DefaultAccountDirectory is where Kubernetes mounts a pod's service account.
const DefaultAccountDirectory = "/var/run/secrets/kubernetes.io/serviceaccount"

const (
	maxErrorBytes = 64 << 10
	pingInterval  = 10 * time.Second
	// acceptMetadata asks for lists without the specifications, which are most of their size.
	acceptMetadata = "application/json;as=PartialObjectMetadataList;g=meta.k8s.io;v=v1,application/json"
)

// client calls the API of one namespace.
type client struct {
	namespaceURL, tokenPath string
	http                    *http.Client
}

func newClient(serverURL, accountDirectory string) (*client, error) {
	if !strings.HasPrefix(serverURL, "https://") {
		return nil, fmt.Errorf("the Kubernetes API URL is %q: expected https://host:port", serverURL)
	}
	namespace, err := os.ReadFile(filepath.Join(accountDirectory, "namespace"))
	if err != nil {
		return nil, fmt.Errorf("read the service account: %w", err)
	}
	authorityPath, roots := filepath.Join(accountDirectory, "ca.crt"), x509.NewCertPool()
	if authority, err := os.ReadFile(authorityPath); err != nil {
		return nil, fmt.Errorf("read the service account: %w", err)
	} else if !roots.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("%s holds no certificate", authorityPath)
	}
	return &client{
		namespaceURL: strings.TrimSuffix(serverURL, "/") + "/api/v1/namespaces/" + string(bytes.TrimSpace(namespace)) + "/",
		tokenPath:    filepath.Join(accountDirectory, "token"),
		http: &http.Client{Transport: &http.Transport{
			TLSClientConfig: &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12}, ForceAttemptHTTP2: true,
			// Without pings, every request would keep using a connection to a server that has died.
			HTTP2: &http.HTTP2Config{SendPingTimeout: pingInterval},
		}},
	}, nil
}

// call sends body and decodes the response into result. Either may be nil.
func (c *client) call(ctx context.Context, method, path string, body, result any) error {
	var encoded bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&encoded).Encode(body); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, c.namespaceURL+path, &encoded)
	if err != nil {
		return err
	}
	token, err := os.ReadFile(c.tokenPath) // the kubelet rotates it
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+string(bytes.TrimSpace(token)))
	request.Header.Set("Content-Type", "application/json")
	if _, isList := result.(*podList); isList {
		request.Header.Set("Accept", acceptMetadata)
	}
	response, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		var status struct{ Message string }
		_ = json.NewDecoder(io.LimitReader(response.Body, maxErrorBytes)).Decode(&status) // the HTTP status may be all there is
		return fmt.Errorf("%s %s: %s: %s", method, request.URL.Path, response.Status, status.Message)
	}
	if result == nil {
		_, err = io.Copy(io.Discard, response.Body)
		return err
	}
	return json.NewDecoder(response.Body).Decode(result)
}

package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// Client calls a Server.
type Client struct {
	// URL is the server's base URL.
	URL, Token string
	HTTP       *http.Client
}

// GetStatus returns the state of the cluster.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	status := &Status{}
	return status, c.call(ctx, http.MethodGet, "status", nil, status)
}

// ListPartitions returns every partition in route order.
func (c *Client) ListPartitions(ctx context.Context) (partitions []Partition, err error) {
	err = c.call(ctx, http.MethodGet, "partitions", nil, &partitions)
	return partitions, err
}

// Run sends the command called name: scale, floor, move, split or merge.
func (c *Client) Run(ctx context.Context, name string, command Command) error {
	body, err := json.Marshal(command)
	if err != nil {
		return err
	}
	return c.call(ctx, http.MethodPost, name, body, new(any))
}

func (c *Client) call(ctx context.Context, method, name string, body []byte, result any) error {
	return c.Send(ctx, method, "/v1/"+name, body, func(response io.Reader) error { return json.NewDecoder(response).Decode(result) })
}

// Send sends an authenticated request, and passes the body of a successful response to read.
func (c *Client) Send(ctx context.Context, method, path string, body []byte, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(c.URL, "/")+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.Token)
	response, err := c.HTTP.Do(request)
	if err != nil {
		return fmt.Errorf("%w; check that the cluster is running", err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxRequestBytes))
		if method == http.MethodPost { // The path of a command can differ from its name in the CLI.
			return errors.New(string(bytes.TrimSpace(message)))
		}
		return fmt.Errorf("%s: %s", strings.TrimPrefix(path, "/v1/"), bytes.TrimSpace(message))
	}
	return read(response.Body)
}

package objstore

import (
	"context"
	"net/http"
	"net/url"
)

// PutLifecycle replaces the bucket's lifecycle configuration.
func (s *S3) PutLifecycle(ctx context.Context, document string) error {
	_, err := s.send(ctx, request{method: http.MethodPut, query: url.Values{"lifecycle": {""}}, body: []byte(document), hasContentMD5: true})
	return err
}

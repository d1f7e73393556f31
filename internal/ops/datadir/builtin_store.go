package datadir

import (
	"errors"
	"fmt"
	"net/url"

	"spate/internal/base/socket"
	"spate/internal/objstore"
)

// configureBuiltInStore adds the key and the certificate authority of the built-in store to config. The built-in store serves
// plain HTTP only on loopback, so every other endpoint uses TLS, whatever its scheme says.
func (d Directory) configureBuiltInStore(config *objstore.Config) error {
	key, keyErr := d.ReadStoreKey()
	clientTLS, tlsErr := d.readClientTLS(d.getStoreAuthorityFile())
	if err := errors.Join(keyErr, tlsErr); err != nil {
		return err
	}
	if len(config.Endpoints) == 0 {
		return errors.New("the built-in store needs --store-endpoint")
	}
	config.AccessKeyID, config.SecretAccessKey = key.AccessKeyID, key.SecretAccessKey
	config.RootCAs, config.ServerName = clientTLS.RootCAs, clientTLS.ServerName
	var endpoints []string
	for _, text := range config.Endpoints {
		endpoint, err := url.Parse(text)
		if err != nil {
			return fmt.Errorf("--store-endpoint must have the form https://host:port: %w", err)
		}
		if endpoint.Scheme == "http" && !socket.IsLoopbackHost(endpoint.Hostname()) {
			endpoint.Scheme = "https"
		}
		endpoints = append(endpoints, endpoint.String())
	}
	config.Endpoints = endpoints
	return nil
}

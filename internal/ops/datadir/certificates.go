package datadir

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

const (
	authorityFile = "ca.pem"
	nodeFile      = "node.pem"
	// The built-in store has these in place of the two above if the nodes have other ones, as in a branch or after a rotation.
	storeAuthorityFile = "storage-ca.pem"
	storeNodeFile      = "storage-node.pem"
	// nodeName is the name in the certificate that all nodes share. They verify it whatever address they dial.
	nodeName = "spate-node"
)

// writeCertificates creates an authority, signs one node certificate and discards the authority's key.
func writeCertificates(directory string) error {
	authorityKey, authorityErr := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	nodeKey, nodeErr := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err := errors.Join(authorityErr, nodeErr); err != nil {
		return err
	}
	// The start lies in the past, so that a machine with a slow clock can join.
	notBefore, notAfter := time.Now().AddDate(-1, 0, 0), time.Now().AddDate(30, 0, 0)
	authority := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Spate cluster authority"}, NotBefore: notBefore, NotAfter: notAfter,
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	node := &x509.Certificate{
		Subject: pkix.Name{CommonName: nodeName}, DNSNames: []string{nodeName, "localhost"}, NotBefore: notBefore, NotAfter: notAfter,
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	authorityDER, authorityErr := x509.CreateCertificate(rand.Reader, authority, authority, &authorityKey.PublicKey, authorityKey)
	nodeDER, nodeErr := x509.CreateCertificate(rand.Reader, node, authority, &nodeKey.PublicKey, authorityKey)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(nodeKey)
	if err := errors.Join(authorityErr, nodeErr, keyErr); err != nil {
		return err
	}
	encode := func(kind string, der []byte) []byte { return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}) }
	return errors.Join(
		WriteFile(filepath.Join(directory, authorityFile), encode("CERTIFICATE", authorityDER)),
		WriteFile(filepath.Join(directory, nodeFile), append(encode("CERTIFICATE", nodeDER), encode("PRIVATE KEY", keyDER)...)),
	)
}

// ReadClientTLS returns a configuration that trusts only the cluster's nodes and presents no certificate.
func (d Directory) ReadClientTLS() (*tls.Config, error) { return d.readClientTLS(authorityFile) }

func (d Directory) readClientTLS(fileName string) (*tls.Config, error) {
	path, roots := d.Join(credentialsDirectory, fileName), x509.NewCertPool()
	authority, err := readFile(path)
	if err != nil {
		return nil, err
	} else if !roots.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("%s holds no certificate", path)
	}
	return &tls.Config{RootCAs: roots, ServerName: nodeName, MinVersion: tls.VersionTLS13}, nil
}

// ReadServerTLS returns a configuration that presents the node certificate and asks clients for none.
func (d Directory) ReadServerTLS() (*tls.Config, error) { return d.readServerTLS(nodeFile) }

func (d Directory) readServerTLS(fileName string) (*tls.Config, error) {
	path := d.Join(credentialsDirectory, fileName)
	data, err := readFile(path)
	if err != nil {
		return nil, err
	}
	certificate, err := tls.X509KeyPair(data, data)
	if err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	return &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12}, nil
}

// ReadNodeTLS returns the configuration for mutual TLS between nodes, in both directions.
func (d Directory) ReadNodeTLS() (*tls.Config, error) {
	return d.readMutualTLS(authorityFile, nodeFile)
}

// ReadStorageTLS is ReadNodeTLS and ReadServerTLS for a node of the built-in store.
func (d Directory) ReadStorageTLS() (peer, server *tls.Config, err error) {
	if peer, err = d.readMutualTLS(d.getStoreAuthorityFile(), d.getStoreNodeFile()); err == nil {
		server, err = d.readServerTLS(d.getStoreNodeFile())
	}
	return peer, server, err
}

func (d Directory) getStoreAuthorityFile() string {
	return d.chooseCredential(storeAuthorityFile, authorityFile)
}

func (d Directory) getStoreNodeFile() string { return d.chooseCredential(storeNodeFile, nodeFile) }

func (d Directory) chooseCredential(preferredName, defaultName string) string {
	if _, err := os.Stat(d.Join(credentialsDirectory, preferredName)); errors.Is(err, fs.ErrNotExist) {
		return defaultName
	}
	return preferredName
}

func (d Directory) readMutualTLS(authorityName, nodeName string) (*tls.Config, error) {
	config, err := d.readClientTLS(authorityName)
	if err != nil {
		return nil, err
	}
	server, err := d.readServerTLS(nodeName)
	if err != nil {
		return nil, err
	}
	config.Certificates, config.ClientCAs, config.ClientAuth = server.Certificates, config.RootCAs, tls.RequireAndVerifyClientCert
	config.DynamicRecordSizingDisabled = true
	return config, nil
}

package certs_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"testing"
)

func runServerHandshake(serverConfig, clientConfig *tls.Config) error {
	serverEnd, clientEnd := net.Pipe()
	isClientDone := make(chan struct{})
	go func() {
		defer close(isClientDone)
		_, _ = io.Copy(io.Discard, tls.Client(clientEnd, clientConfig))
	}()
	err := tls.Server(serverEnd, serverConfig).Handshake()
	checkError(serverEnd.Close())
	<-isClientDone
	return err
}

func TestServerOnACloneCallsTheHooksOfTheCloneAndTheOriginal(t *testing.T) {
	directory, _ := writeCluster(t)
	clientConfig, errRevoked := loadConfig(directory, "client"), errors.New("the certificate is revoked")
	clientConfig.ServerName = "localhost"
	for name, setHook := range map[string]func(*tls.Config, error){
		"VerifyConnection": func(config *tls.Config, err error) {
			config.VerifyConnection = func(tls.ConnectionState) error { return err }
		},
		"VerifyPeerCertificate": func(config *tls.Config, err error) {
			config.VerifyPeerCertificate = func([][]byte, [][]*x509.Certificate) error { return err }
		},
	} {
		original := loadConfig(directory, "host")
		clone := original.Clone()
		expectResult := func(description string, expected error) {
			if err := runServerHandshake(clone, clientConfig); !errors.Is(err, expected) {
				t.Errorf("%s %s: the handshake has the error %v, expected %v", name, description, err, expected)
			}
		}
		setHook(clone, errRevoked)
		expectResult("refuses on the clone", errRevoked)
		setHook(original, nil)
		expectResult("refuses on the clone and accepts on the original", errRevoked)
		setHook(clone, nil)
		expectResult("accepts on both", nil)
		setHook(original, errRevoked)
		expectResult("refuses on the original", errRevoked)
	}
}

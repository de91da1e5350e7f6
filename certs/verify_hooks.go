package certs

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"reflect"
	"runtime"
)

// getServerConfig returns the configuration with which the server began the handshake of info, or nil if info is not from a
// handshake. The result of GetConfigForClient replaces that configuration with its hooks, and crypto/tls exports no way to
// read it. Without the field, the handshake fails, because it could otherwise accept a revoked certificate.
func getServerConfig(info *tls.ClientHelloInfo) (*tls.Config, error) {
	field := reflect.ValueOf(info).Elem().FieldByName("config")
	if !field.IsValid() || field.Type() != reflect.TypeFor[*tls.Config]() {
		return nil, fmt.Errorf("certs: tls.ClientHelloInfo of %s has no field config: build with the Go version of termraft's go.mod", runtime.Version())
	}
	return (*tls.Config)(field.UnsafePointer()), nil
}

// addVerifyHooks makes target call the verification hooks of source after its own.
func addVerifyHooks(target, source *tls.Config) {
	if first, second := target.VerifyConnection, source.VerifyConnection; second != nil {
		target.VerifyConnection = func(state tls.ConnectionState) error {
			if first != nil {
				if err := first(state); err != nil {
					return err
				}
			}
			return second(state)
		}
	}
	if first, second := target.VerifyPeerCertificate, source.VerifyPeerCertificate; second != nil {
		target.VerifyPeerCertificate = func(rawChain [][]byte, chains [][]*x509.Certificate) error {
			if first != nil {
				if err := first(rawChain, chains); err != nil {
					return err
				}
			}
			return second(rawChain, chains)
		}
	}
}

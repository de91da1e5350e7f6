package certs

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
)

// MaxFileBytes is the size limit of a certificate, key or CA bundle file.
const MaxFileBytes = 1 << 20

// ReadCertificates returns the certificates in a PEM file. It is an error if there is none, or if one is malformed.
func ReadCertificates(path string) ([]*x509.Certificate, error) {
	content, err := readPEMFile(path)
	if err != nil {
		return nil, err
	}
	return parseCertificates(path, content)
}

func parseCertificates(path string, content []byte) ([]*x509.Certificate, error) {
	var certificates []*x509.Certificate
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "CERTIFICATE" {
			continue
		}
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("parse certificate %d of %s: %w", len(certificates)+1, path, err)
		}
		certificates = append(certificates, certificate)
	}
	// pem.Decode skips a malformed block without an error.
	switch blockCount := bytes.Count(content, []byte("-----BEGIN CERTIFICATE-----")); {
	case blockCount == 0:
		return nil, fmt.Errorf("%s holds no PEM certificate in ASCII or UTF-8", path)
	case blockCount != len(certificates):
		return nil, fmt.Errorf("%d of the %d PEM certificates in %s are truncated, indented or otherwise malformed",
			blockCount-len(certificates), blockCount, path)
	}
	return certificates, nil
}

func readPEMFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.LimitReader(file, MaxFileBytes+1))
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	if len(content) > MaxFileBytes {
		return nil, fmt.Errorf("%s exceeds the limit of %d bytes for a PEM file", path, MaxFileBytes)
	}
	// A bundle that was concatenated from several files can have a byte-order mark before each block.
	return bytes.ReplaceAll(content, []byte("\uFEFF"), nil), nil
}

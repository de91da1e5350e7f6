package certs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// AuthorityName is the base name of an authority's files in a certificate directory.
const AuthorityName = "ca"

// Files holds the paths of the PEM files from which LoadTLSConfig reads.
type Files struct {
	CA          string // one or more trusted CA certificates
	Certificate string // the leaf, then any intermediates
	Key         string
}

// FormatHostName returns the conventional base name of a host's files, such as "host-3".
func FormatHostName(hostID uint64) string { return fmt.Sprintf("host-%d", hostID) }

// LocateFiles returns the paths ca.crt, NAME.crt and NAME.key in directory.
func LocateFiles(directory, name string) Files {
	base := filepath.Join(directory, name)
	return Files{CA: filepath.Join(directory, AuthorityName+".crt"), Certificate: base + ".crt", Key: base + ".key"}
}

// WriteFiles writes ca.crt and ca.key to directory, as KeyPair.WriteFiles does.
func (a *Authority) WriteFiles(directory string) error {
	return a.keyPair.WriteFiles(directory, AuthorityName)
}

// LoadAuthority reads ca.crt and ca.key from directory. If ca.crt is a bundle, the authority's certificate comes first.
func LoadAuthority(directory string) (*Authority, error) {
	keyPair, err := readKeyPair(LocateFiles(directory, AuthorityName))
	if err != nil {
		return nil, err
	}
	authority, err := ParseAuthority(keyPair)
	if err != nil {
		return nil, fmt.Errorf("load authority from %s: %w", directory, err)
	}
	return authority, nil
}

// WriteFiles writes NAME.crt (mode 0644) and NAME.key (mode 0600) to directory, which it creates with mode 0700 if
// necessary. If either file exists, it changes nothing and returns an error that matches fs.ErrExist.
func (k KeyPair) WriteFiles(directory, name string) error {
	if name == "" || strings.ContainsAny(name, `/\`) {
		return fmt.Errorf("file name %q is empty or contains a path separator", name)
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	files := LocateFiles(directory, name)
	if err := createFile(files.Key, k.KeyPEM, 0o600); err != nil {
		return err
	}
	if err := createFile(files.Certificate, k.CertificatePEM, 0o644); err != nil {
		return errors.Join(err, os.Remove(files.Key))
	}
	directoryFile, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(directoryFile.Sync(), directoryFile.Close())
}

// createFile writes and syncs a new file, and removes it on failure.
func createFile(path string, content []byte, mode os.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

func readKeyPair(files Files) (KeyPair, error) {
	certificatePEM, certificateErr := readPEMFile(files.Certificate)
	keyPEM, keyErr := readPEMFile(files.Key)
	return KeyPair{CertificatePEM: certificatePEM, KeyPEM: keyPEM}, errors.Join(certificateErr, keyErr)
}

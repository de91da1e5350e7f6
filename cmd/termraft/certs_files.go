package main

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/transport/trust"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// certificateSubject describes the certificate in NAME.crt. The fields after DNSNames are set only when it is read.
type certificateSubject struct {
	Name string `json:"name"`
	// HostID is nil for a client and for the authority.
	HostID *uint64 `json:"host_id,omitempty"`
	// Roles is empty for the authority.
	Roles []certs.Role `json:"roles,omitempty"`
	// IsFrontend says that a certificate with the role worker, and not operator, names no worker.
	IsFrontend bool `json:"frontend,omitempty"`
	// DNSNames also holds IP addresses, and omits the loopback names that every host certificate has.
	DNSNames  []string `json:"names,omitempty"`
	Path      string   `json:"path"`
	ClusterID string   `json:"cluster_id"`
	// ExpiresAt is the earliest expiry in the file, which may hold a chain or a bundle.
	ExpiresAt time.Time `json:"expires_at"`
	// IsUntrusted says that the directory has an authority's key, and that no certificate of its ca.crt has signed this one.
	IsUntrusted bool `json:"untrusted,omitempty"`
	// clientName is the name in the certificate, which may differ from that of its file.
	clientName string
	uris       []*url.URL
}

func newHostSubject(hostID uint64, dnsNames []string) certificateSubject {
	return certificateSubject{Name: certs.FormatHostName(hostID), HostID: &hostID, DNSNames: dnsNames}
}

func newClientSubject(name string, role certs.Role) certificateSubject {
	return certificateSubject{Name: name, Roles: []certs.Role{role}}
}

type namedKeyPair struct {
	name string
	certs.KeyPair
}

// temporaryNamePrefix marks the files of a renewal in progress.
const temporaryNamePrefix = ".new-"

var (
	clientNamePattern   = regexp.MustCompile(`^\w[\w.@-]*$`)
	reservedNamePattern = regexp.MustCompile(`^(ca|host-\d+)$`)
)

func issueKeyPairs(
	authority *certs.Authority, subjects []certificateSubject, validity time.Duration,
) ([]namedKeyPair, error) {
	isIssued := map[string]bool{}
	keyPairs := make([]namedKeyPair, len(subjects))
	for i, subject := range subjects {
		var err error
		clientName := cmp.Or(subject.clientName, subject.Name)
		switch keyPairs[i].name = subject.Name; {
		case isIssued[subject.Name]:
			err = errors.New("it is listed twice")
		case subject.HostID != nil:
			options := certs.Options{Validity: validity, Names: subject.DNSNames}
			keyPairs[i].KeyPair, err = authority.IssueHost(*subject.HostID, options)
		case !clientNamePattern.MatchString(subject.Name) || reservedNamePattern.MatchString(subject.Name):
			err = errors.New(`expected a client name of letters, digits and _.@-, other than "ca" and "host-ID"`)
		case len(subject.Roles) == 0:
			err = errors.New("it has no role, and so no rights: remove its two files, and issue a new one with " +
				"`termraft certs add-operator`, `add-worker` or `add-monitor`")
		case subject.IsFrontend:
			keyPairs[i].KeyPair, err = authority.IssueFrontend(clientName, validity, subject.Roles...)
		default:
			keyPairs[i].KeyPair, err = authority.IssueClientWithRoles(clientName, validity, subject.Roles...)
		}
		if err != nil {
			return nil, fmt.Errorf("certificate %q: %w", subject.Name, err)
		}
		isIssued[subject.Name] = true
	}
	return keyPairs, nil
}

// writeKeyPairs writes new files and returns their base names. A failure removes them, and directory if it is new.
func writeKeyPairs(directory string, keyPairs []namedKeyPair) (names []string, err error) {
	_, statErr := os.Stat(directory)
	for _, keyPair := range keyPairs {
		if err := keyPair.WriteFiles(directory, keyPair.name); err != nil {
			for _, name := range names {
				err = errors.Join(err, removeKeyPair(directory, name))
			}
			if errors.Is(statErr, fs.ErrNotExist) {
				_ = os.Remove(directory) // fails if it was never created, or if another process has written to it
			}
			return nil, err
		}
		names = append(names, keyPair.name)
	}
	return names, nil
}

// readSubjects reads the named certificates in directory, or all if names is empty.
func readSubjects(directory string, names []string) ([]certificateSubject, error) {
	if len(names) == 0 {
		entries, err := os.ReadDir(directory)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			name, found := strings.CutSuffix(entry.Name(), ".crt")
			if found && !strings.HasPrefix(name, temporaryNamePrefix) {
				names = append(names, name)
			}
		}
	}
	authorities, err := readAuthorities(directory)
	if err != nil {
		return nil, err
	}
	subjects := make([]certificateSubject, len(names))
	for i, name := range names {
		subjects[i] = certificateSubject{Name: name, Path: certs.LocateFiles(directory, name).Certificate}
		if err := subjects[i].readCertificate(authorities); err != nil {
			return nil, fmt.Errorf("certificate %q: %w", name, err)
		}
	}
	return subjects, nil
}

// readAuthorities returns the certificates of ca.crt, or nil without ca.key: a client's ca.crt need not have its own issuer.
func readAuthorities(directory string) ([]*x509.Certificate, error) {
	files := certs.LocateFiles(directory, certs.AuthorityName)
	if _, err := os.Stat(files.Key); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return certs.ReadCertificates(files.Certificate)
}

// checkTrust returns an attentionError that names the untrusted ones among subjects, or nil.
func checkTrust(subjects []certificateSubject) error {
	var names []string
	for _, subject := range subjects {
		if subject.IsUntrusted {
			names = append(names, subject.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return attentionError{fmt.Errorf("no authority in ca.crt has signed the certificates %s, so they are not renewed by default; "+
		"remove the files of a revoked one, and run `termraft certs renew NAME` for one that keeps its rights", strings.Join(names, ", "))}
}

func (s *certificateSubject) readCertificate(authorities []*x509.Certificate) error {
	certificates, err := certs.ReadCertificates(s.Path)
	if err != nil {
		return err
	}
	certificate := certificates[0]
	s.ExpiresAt = slices.MinFunc(certificates, func(a, b *x509.Certificate) int {
		return a.NotAfter.Compare(b.NotAfter)
	}).NotAfter
	isIssuer := func(authority *x509.Certificate) bool {
		return slices.ContainsFunc(certificates, func(c *x509.Certificate) bool {
			return c.Equal(authority) || c.CheckSignatureFrom(authority) == nil
		})
	}
	s.IsUntrusted = len(authorities) > 0 && !slices.ContainsFunc(authorities, isIssuer)
	s.readIdentities(certificate)
	s.IsFrontend = slices.Contains(s.Roles, certs.RoleWorker) && !slices.Contains(s.Roles, certs.RoleOperator) &&
		certs.FindWorkerID(certificate, s.ClusterID) == ""
	s.DNSNames = certificate.DNSNames
	for _, address := range certificate.IPAddresses {
		s.DNSNames = append(s.DNSNames, address.String())
	}
	s.DNSNames = slices.DeleteFunc(s.DNSNames, func(name string) bool {
		return name == "localhost" || name == "127.0.0.1" || name == "::1"
	})
	return nil
}

// readIdentities reads the URI names, as a host does. The subject names the cluster only where those do not.
func (s *certificateSubject) readIdentities(certificate *x509.Certificate) {
	s.uris = certificate.URIs
	var clusterIDs []string
	for _, identity := range trust.ListIdentities(certificate) {
		if identity.ClusterID != "" && !slices.Contains(clusterIDs, identity.ClusterID) {
			clusterIDs = append(clusterIDs, identity.ClusterID)
			s.clientName = identity.Name
			s.Roles = append(s.Roles, certs.ListRoles(certificate, identity.ClusterID)...)
		}
	}
	s.ClusterID = cmp.Or(strings.Join(clusterIDs, ","), strings.Join(certificate.Subject.OrganizationalUnit, ","))
	if hostIDs := (trust.Cluster{ID: s.ClusterID}).ListHosts(certificate); len(hostIDs) == 1 {
		s.HostID = &hostIDs[0]
	}
}

// checkRenewal returns an error if renewed lacks a URI name of s. That happens to forms that only another PKI issues.
func (s *certificateSubject) checkRenewal(renewed certs.KeyPair) error {
	parsed, err := tls.X509KeyPair(renewed.CertificatePEM, renewed.KeyPEM)
	if err != nil {
		return err
	}
	for _, uri := range s.uris {
		if !slices.ContainsFunc(parsed.Leaf.URIs, func(other *url.URL) bool { return other.String() == uri.String() }) {
			return fmt.Errorf("%s has the URI name %s, which its renewal would lose; renew it with its own PKI", s.Path, uri)
		}
	}
	return nil
}

// renewCertificates replaces the named certificates, or all trusted ones but the authority's, and returns their names.
func renewCertificates(directory string, names []string, validity time.Duration) (renewedNames []string, err error) {
	authority, err := certs.LoadAuthority(directory)
	if err != nil {
		return nil, err
	}
	if slices.Contains(names, certs.AuthorityName) {
		return nil, errors.New("the authority cannot be renewed; create a new one, and trust both in ca.crt meanwhile")
	}
	subjects, err := readSubjects(directory, names)
	if err != nil {
		return nil, err
	}
	subjects = slices.DeleteFunc(subjects, func(s certificateSubject) bool { return s.Name == certs.AuthorityName })
	for _, subject := range subjects {
		if subject.ClusterID != authority.ClusterID() {
			return nil, fmt.Errorf("%s is of cluster %q, expected %q", subject.Path, subject.ClusterID, authority.ClusterID())
		}
	}
	if len(names) == 0 { // the authority may have been replaced to revoke them
		subjects = slices.DeleteFunc(subjects, func(s certificateSubject) bool { return s.IsUntrusted })
	}
	keyPairs, err := issueKeyPairs(authority, subjects, validity)
	if err != nil {
		return nil, err
	}
	for i, subject := range subjects {
		if err := subject.checkRenewal(keyPairs[i].KeyPair); err != nil {
			return nil, err
		}
	}
	for _, keyPair := range keyPairs {
		if err := replaceKeyPair(directory, keyPair); err != nil {
			return nil, err
		}
		renewedNames = append(renewedNames, keyPair.name)
	}
	return renewedNames, vfs.OS().SyncDirectory(directory)
}

// replaceKeyPair renames two complete files. A host that reads between the renames keeps its previous key pair.
func replaceKeyPair(directory string, keyPair namedKeyPair) error {
	temporaryName := temporaryNamePrefix + keyPair.name
	if err := removeKeyPair(directory, temporaryName); err != nil {
		return err
	}
	if err := keyPair.WriteFiles(directory, temporaryName); err != nil {
		return err
	}
	source, target := certs.LocateFiles(directory, temporaryName), certs.LocateFiles(directory, keyPair.name)
	if err := os.Rename(source.Key, target.Key); err != nil {
		return err
	}
	return os.Rename(source.Certificate, target.Certificate)
}

// removeKeyPair removes NAME.crt and NAME.key, if they exist.
func removeKeyPair(directory, name string) error {
	files := certs.LocateFiles(directory, name)
	for _, filePath := range []string{files.Certificate, files.Key} {
		if err := os.Remove(filePath); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

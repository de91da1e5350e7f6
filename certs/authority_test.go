package certs_test

import (
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/certs"
)

func TestCertificateNamesItsWorkerUnlessItIsAFrontendOrAnOperator(t *testing.T) {
	authority := requireValue(certs.NewAuthority("test", 0))
	worker, monitor, operator := certs.RoleWorker, certs.RoleMonitor, certs.RoleOperator
	for i, test := range []struct {
		keyPair       certs.KeyPair
		expectedID    string
		expectedRoles []certs.Role
	}{
		{requireValue(authority.IssueClient("w1", 0)), "w1", []certs.Role{worker, monitor}},
		{requireValue(authority.IssueClientWithRoles("w1", 0, monitor, worker)), "w1", []certs.Role{monitor, worker}},
		{requireValue(authority.IssueClientWithRoles("w1", 0, worker, operator)), "", []certs.Role{worker, operator}},
		{requireValue(authority.IssueClient("operator", 0)), "", []certs.Role{operator}},
		{requireValue(authority.IssueFrontend("w1", 0, monitor, worker)), "", []certs.Role{worker, monitor}},
	} {
		leaf := requireValue(authority.NewTLSConfig(test.keyPair)).Certificates[0].Leaf
		if id, roles := certs.FindWorkerID(leaf, "test"), certs.ListRoles(leaf, "test"); id != test.expectedID || !slices.Equal(roles, test.expectedRoles) {
			t.Errorf("certificate %d has the worker ID %q and the roles %v, expected %q and %v", i, id, roles, test.expectedID, test.expectedRoles)
		}
	}
}

func TestAuthoritySharesNoBufferWithItsCaller(t *testing.T) {
	keyPair := requireValue(certs.NewAuthority("test", 0)).KeyPair()
	authority := requireValue(certs.ParseAuthority(keyPair))
	clear(keyPair.KeyPEM)
	clear(authority.KeyPair().CertificatePEM)
	if _, err := certs.ParseAuthority(authority.KeyPair()); err != nil {
		t.Errorf("the authority's key pair has changed with the caller's buffers: %v", err)
	}
}

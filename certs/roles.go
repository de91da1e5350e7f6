package certs

import (
	"crypto/x509"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/transport/trust"
)

// Role is a set of rights in one cluster. The URI name termraft://ROLE/CLUSTER/NAME in a certificate grants it.
type Role string

const (
	// RoleOperator may change the cluster and download backups, and has the rights of every other role.
	RoleOperator Role = "operator"
	// RoleWorker may call the service that runs on the cluster, such as the scheduler.
	RoleWorker Role = "worker"
	// RoleMonitor may read the status and the metrics.
	RoleMonitor Role = "monitor"
)

var validRoles = []Role{RoleOperator, RoleWorker, RoleMonitor}

// ListRoles returns the roles that certificate names in a cluster. It does not verify the certificate's chain.
//
// A host is an operator. The URI name termraft://client/CLUSTER/NAME grants no role.
func ListRoles(certificate *x509.Certificate, clusterID string) []Role {
	var roles []Role
	for _, identity := range trust.ListIdentities(certificate) {
		role := Role(identity.Kind)
		if identity.Kind == trust.KindHost {
			role = RoleOperator
		}
		if identity.ClusterID == clusterID && slices.Contains(validRoles, role) {
			roles = append(roles, role)
		}
	}
	return roles
}

// kindWorkerID is apart from the role, because the name in a role's URI is a label that several clients may share.
const kindWorkerID = "worker-id"

// FindWorkerID returns the ID in the certificate's URI name termraft://worker-id/CLUSTER/ID, or "" if it has none. The
// holder may act only as that worker. It does not verify the certificate's chain.
func FindWorkerID(certificate *x509.Certificate, clusterID string) string {
	for _, identity := range trust.ListIdentities(certificate) {
		if identity.Kind == kindWorkerID && identity.ClusterID == clusterID {
			return identity.Name
		}
	}
	return ""
}

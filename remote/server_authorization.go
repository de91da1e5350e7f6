package remote

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/listen"
)

// Caller is the client of a connection that [ServerOptions].Authorize has accepted.
type Caller struct {
	Address net.Addr
	// Certificate is the client's verified certificate, or nil.
	Certificate *x509.Certificate
	// WorkerID is the one worker that Certificate names, or empty. See [certs.FindWorkerID].
	WorkerID string
}

func (s *Server) identifyCaller(conn net.Conn) Caller {
	caller := Caller{Address: conn.RemoteAddr()}
	if tlsConn, _ := listen.FindTLS(conn); tlsConn != nil {
		if chains := tlsConn.ConnectionState().VerifiedChains; len(chains) > 0 {
			caller.Certificate = chains[0][0]
			caller.WorkerID = certs.FindWorkerID(caller.Certificate, s.clusterID)
		}
	}
	return caller
}

// mayNameHost reports whether certificate, which may be nil, can be a host's. Those have the role of an operator.
func (s *Server) mayNameHost(certificate *x509.Certificate) bool {
	if certificate == nil {
		return false
	}
	roles, err := s.host.ListCertificateRoles(certificate)
	return err != nil || slices.Contains(roles, certs.RoleOperator)
}

// checkDecommission refuses a caller whose host has been decommissioned since its handshake.
func (c *serverConnection) checkDecommission() error {
	if !c.mayBeHost {
		return nil
	}
	if _, err := c.server.host.ListCertificateRoles(c.caller.Certificate); err != nil {
		return fmt.Errorf("%w: certificate %q: %w", access.ErrForbidden, c.caller.Certificate.Subject, err)
	}
	return nil
}

// checkRequest returns why request is refused, or nil. Probes and lookups need no right: they reveal no group's data.
func (s *Server) checkRequest(caller *Caller, request *wireRequest) error {
	checked := Request{Group: request.group, Data: request.data}
	switch {
	case request.opcode == opcodeProposeIdempotent, request.opcode == opcodeProposeOnce, request.opcode.isRead():
		checked.Operation = request.opcode.getOperation()
	case request.opcode == opcodeRegisterSession:
		return s.authorizeRequest(caller, Request{Group: request.group, Operation: OperationRegisterSession})
	case request.opcode == opcodeWatch:
		watch, err := decodeWatchRequest(request.data)
		if err != nil {
			return err
		}
		return s.authorizeRequest(caller, Request{Group: request.group, Operation: OperationWatch, Keys: watch.keys})
	case request.opcode == opcodeAddCredit, request.opcode == opcodeCancel, request.opcode.isLookup(),
		(request.opcode == opcodeProbe || request.opcode == opcodeReportProgress) && len(request.data) == 0:
		return nil
	default:
		return fmt.Errorf("%w: unknown operation %d with a body of %d bytes",
			ErrInvalidRequest, request.opcode, len(request.data))
	}
	if err := validateRequestSize(request.data); err != nil {
		return err
	}
	if err := s.validateRequest(&checked); errors.Is(err, ErrInvalidRequest) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	return s.authorizeRequest(caller, checked)
}

func (s *Server) validateRequest(request *Request) (err error) {
	if s.options.Validate == nil {
		return nil
	}
	defer s.recoverPanic(&err)
	return s.options.Validate(request.Operation, request.Data)
}

func (s *Server) authorizeRequest(caller *Caller, request Request) (err error) {
	if s.options.AuthorizeRequest == nil {
		return nil
	}
	defer func() {
		if err != nil {
			err = &requestError{outcome: termraft.NotLeader, cause: errRequestForbidden, message: err.Error()}
		}
	}()
	defer s.recoverPanic(&err)
	return s.options.AuthorizeRequest(caller, request)
}

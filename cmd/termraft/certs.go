package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/transport/trust"
)

type certsFlags struct {
	outputFlags
	directory string
	validity  time.Duration
}

func newCertsCommand() *cobra.Command {
	f := certsFlags{validity: certs.DefaultValidity}
	command := &cobra.Command{
		Use:   "certs",
		Short: "Create and renew a cluster's certificates",
		Long: `Create and renew the certificates for a cluster's mutual TLS.

The directory holds ca.crt and ca.key, host-ID.crt and host-ID.key for each host, and NAME.crt and
NAME.key for each client. Give a host or a client ca.crt and its own two files. Keep ca.key
off the hosts. A running host uses replaced files for its next connection.

An operator may do everything, a worker may only call the scheduler or a server of package remote,
and a monitor may only read the status and the metrics.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	f.addTo(command)
	command.PersistentFlags().StringVar(&f.directory, "dir", "termraft-certs", "certificate directory")
	issuers := []*cobra.Command{
		newCertsCreateCommand(&f), newCertsAddHostCommand(&f), newCertsRenewCommand(&f),
		newCertsAddClientCommand(&f, certs.RoleOperator, "on-call", "change the cluster and download its backups"),
		newCertsAddClientCommand(&f, certs.RoleWorker, "worker-17", "only call the service, as the worker NAME"),
		newCertsAddClientCommand(&f, certs.RoleMonitor, "prometheus", "only read the status and the metrics"),
	}
	for _, issuer := range issuers {
		issuer.Flags().Var((*validityValue)(&f.validity), "validity", "lifetime of host and client certificates")
	}
	command.AddCommand(append(issuers, newCertsListCommand(&f))...)
	return command
}

const certificateNamesUsage = "DNS `name` or IP address of the HTTPS ports, besides localhost; may be repeated"

func newCertsCreateCommand(flags *certsFlags) *cobra.Command {
	var clusterID string
	var hostIDs []uint64
	var operators, dnsNames []string
	command := &cobra.Command{
		Use:     "create --cluster-id NAME --hosts ID,...",
		Short:   "Create an authority, and certificates for hosts and operators",
		Long:    "Create an authority that lasts ten years, and certificates for hosts and operators. No file is replaced.",
		Example: "  termraft certs create --cluster-id termraft-scheduler --hosts 1,2,3 --name '*.scheduler.example.com'",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			authority, err := certs.NewAuthority(clusterID, 0)
			if err != nil {
				return err
			}
			var subjects []certificateSubject
			for _, id := range hostIDs {
				subjects = append(subjects, newHostSubject(id, dnsNames))
			}
			for _, name := range operators {
				subjects = append(subjects, newClientSubject(name, certs.RoleOperator))
			}
			keyPairs, err := issueKeyPairs(authority, subjects, flags.validity)
			if err != nil {
				return err
			}
			keyPairs = slices.Insert(keyPairs, 0, namedKeyPair{certs.AuthorityName, authority.KeyPair()})
			return flags.addKeyPairs(command, keyPairs)
		},
	}
	command.Flags().StringVar(&clusterID, "cluster-id", "", "cluster name, as the hosts are given it (required)")
	command.Flags().Var(newDecimalListValue(&hostIDs), "hosts", "host `IDs`, comma-separated (required)")
	command.Flags().Var(newStringListValue(&operators, "operator"), "operators", "operator `names`, comma-separated")
	command.Flags().Var(newStringListValue(&dnsNames), "name", certificateNamesUsage)
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("cluster-id"), command.MarkFlagRequired("hosts")))
	return command
}

func newCertsAddHostCommand(flags *certsFlags) *cobra.Command {
	var hostID uint64
	var dnsNames []string
	command := &cobra.Command{
		Use:     "add-host --id ID",
		Short:   "Issue a certificate for another host",
		Example: "  termraft certs add-host --id 4 --name host-4.example.com --name 10.0.0.4",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.addSubject(command, newHostSubject(hostID, dnsNames))
		},
	}
	command.Flags().Var(newDecimalValue(&hostID, 0), "id", "the host's ID (required)")
	command.Flags().Var(newStringListValue(&dnsNames), "name", certificateNamesUsage)
	cobra.CheckErr(command.MarkFlagRequired("id"))
	return command
}

func newCertsAddClientCommand(flags *certsFlags, role certs.Role, exampleName, rights string) *cobra.Command {
	subject := newClientSubject("", role)
	command := &cobra.Command{
		Use:     fmt.Sprintf("add-%s NAME", role),
		Short:   "Issue a client certificate that can " + rights,
		Example: fmt.Sprintf("  termraft certs add-%s %s --validity 90d", role, exampleName),
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			subject.Name = names[0]
			return flags.addSubject(command, subject)
		},
	}
	if role == certs.RoleWorker {
		command.Flags().BoolVar(&subject.IsFrontend, "frontend", false, "allow acting as any worker, not only as NAME")
	}
	return command
}

func newCertsRenewCommand(flags *certsFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "renew [NAME...]",
		Short: "Replace certificates and their keys, keeping their identities and names",
		Long: `Replace the named certificates, or all but the authority's, with new ones that have new keys and the
same identities, roles and names. The old ones stay valid until they expire. If interrupted, run it
again. A certificate that no authority in ca.crt has signed may have been revoked, so it is replaced
only if it is named. Without names, the exit code is 3 if one remains.`,
		Example: "  termraft certs renew\n  termraft certs renew host-2 operator",
		RunE: func(command *cobra.Command, names []string) error {
			renewedNames, err := renewCertificates(flags.directory, names, flags.validity)
			if err != nil {
				return err
			}
			if len(renewedNames) > 0 {
				if _, err = flags.printCertificates(command, renewedNames); err != nil {
					return err
				}
			}
			subjects, err := readSubjects(flags.directory, names)
			return cmp.Or(err, checkTrust(subjects))
		},
	}
}

func newCertsListCommand(flags *certsFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the certificates; exit with code 3 if one is untrusted or expires within 30 days",
		Example: "  termraft certs list --dir /etc/termraft",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			subjects, err := flags.printCertificates(command, nil)
			if i := slices.IndexFunc(subjects, func(subject certificateSubject) bool {
				return time.Until(subject.ExpiresAt) < trust.RenewalPeriod
			}); err == nil && i >= 0 {
				return attentionError{fmt.Errorf("%s expires at %v", subjects[i].Name, subjects[i].ExpiresAt)}
			}
			return cmp.Or(err, checkTrust(subjects))
		},
	}
}

func (f *certsFlags) addSubject(command *cobra.Command, subject certificateSubject) error {
	authority, err := certs.LoadAuthority(f.directory)
	if err != nil {
		return err
	}
	keyPairs, err := issueKeyPairs(authority, []certificateSubject{subject}, f.validity)
	if err != nil {
		return err
	}
	return f.addKeyPairs(command, keyPairs)
}

func (f *certsFlags) addKeyPairs(command *cobra.Command, keyPairs []namedKeyPair) error {
	names, err := writeKeyPairs(f.directory, keyPairs)
	if err == nil {
		_, err = f.printCertificates(command, names)
	}
	return err
}

// printCertificates prints and returns the named certificates, or all if names is empty.
func (f *certsFlags) printCertificates(command *cobra.Command, names []string) ([]certificateSubject, error) {
	subjects, err := readSubjects(f.directory, names)
	if err != nil {
		return nil, err
	}
	return subjects, f.printResult(command, subjects, func(output *strings.Builder) {
		fmt.Fprintln(output, "CERTIFICATE\tCLUSTER\tEXPIRES\tROLES\tNAMES")
		for _, subject := range subjects {
			fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\n", subject.Path, subject.ClusterID,
				subject.ExpiresAt.Format(time.RFC3339), joinValues(subject.Roles, ","),
				strings.Join(subject.DNSNames, ","))
		}
	})
}

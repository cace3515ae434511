package ca

import (
	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/provision"
)

func newUpdateAuthorityCommand(flags *issuerFlags) *cobra.Command {
	command := flags.newChangeCommand("update-ca FILE [CERTIFICATE...]",
		"Bring a ca/ up to date with the cluster's signed configuration and certificates, after a restore or the changes of other keys",
		cobra.MinimumNArgs(1), func(issuer *provision.Issuer, arguments []string) error {
			signed, current, err := provision.ReadSignedConfig(arguments[0])
			if err != nil {
				return err
			}
			if err := issuer.AdoptSignedConfig(signed, current); err != nil {
				return err
			}
			for _, path := range arguments[1:] {
				if err := issuer.AdoptCertificate(path); err != nil {
					return err
				}
			}
			return issuer.AdoptPublished(arguments[0] + provision.PublishedSuffix)
		})
	command.Long = `Bring a ca/ that was restored from a copy up to date with FILE, from 'coset admin fetch-config'. The result has the
cluster's groups and timing, and the revocations of both. Repeat any other change that was signed but never applied.
A lab from which both sides have withdrawn a grant is revoked, and must be enrolled again; any earlier revocation of it
can count as a withdrawal. The published certificates are restored from FILE.certificates. Give any others as CERTIFICATE.
A copy from before 'rotate-ca begin' lacks the new CA's key.

The root key also adopts the revocations and labs of limited keys. A limited key's ca/ gets its present scope and the labs in it.`
	return command
}

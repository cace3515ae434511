package admin

import (
	"cmp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
)

func newQuotaCommand(flags *base.Flags) *cobra.Command {
	var isForced bool
	command := &cobra.Command{
		Use:   "quota LAB SIZE|none",
		Short: "Limit the file bytes of a lab's objects and unfinished uploads",
		Args:  cobra.ExactArgs(2),
		RunE: base.RunWithSessionAndTimeout(flags, func(command *cobra.Command, cluster *session.Session, arguments []string) error {
			var quota config.ByteSize
			if !strings.EqualFold(arguments[1], "none") {
				if err := quota.Set(arguments[1]); err != nil {
					return errcode.New(errcode.Invalid, "the quota must be a size or none: %w", err)
				}
				if quota == 0 {
					return errcode.New(errcode.Invalid, "quota %q is not positive; none removes a quota", arguments[1])
				}
			}
			lab := strings.ToLower(arguments[0])
			if !isForced && quota != 0 {
				if err := checkLabIsKnown(command, cluster, lab); err != nil {
					return err
				}
			}
			return cluster.Catalog.SetQuota(command.Context(), lab, int64(quota))
		}),
	}
	command.Flags().BoolVar(&isForced, "force", false, "accept a lab that the cluster does not know")
	return command
}

// checkLabIsKnown catches a misspelt name. The cluster knows the labs that have a published certificate, a quota or a write.
func checkLabIsKnown(command *cobra.Command, cluster *session.Session, lab string) error {
	if err := identity.ValidateClientName(lab); err != nil {
		return err
	}
	peer := identity.NewClientPeer(lab, nil)
	published, err := cluster.Catalog.GetCertificate(command.Context(), peer.GetSubject())
	if err != nil || published.Subject != "" {
		return err
	}
	usages, err := cluster.Catalog.ListUsage(command.Context())
	if err != nil || slices.ContainsFunc(usages, func(usage catalog.Usage) bool { return usage.Lab == lab }) {
		return err
	}
	const advice = "check the name, and publish a new lab's certificate with 'coset admin publish-certificates'"
	if clusterMap, err := cluster.Catalog.GetMap(command.Context()); err != nil || clusterMap.CertificateEpoch > 0 {
		return cmp.Or(err, errcode.New(errcode.NotFound, "the cluster knows no lab %q; %s, or pass --force", lab, advice))
	}
	// Until the first publication, the cluster cannot tell a new lab from a wrong name.
	command.PrintErrf("coset: warning: lab %q is unknown to the cluster; %s\n", lab, advice)
	return nil
}

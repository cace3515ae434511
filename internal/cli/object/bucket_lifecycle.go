package object

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"
	"github.com/xhit/go-str2duration/v2"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/objectpath"
)

func newBucketLifecycleCommand(flags *base.Flags) *cobra.Command {
	var ageText string
	var isForced bool
	command := &cobra.Command{
		Use:   "lifecycle NAME[/DIRECTORY] [--expire-after DURATION]",
		Short: "Delete the keys below a directory at an age, or show the bucket's rules",
		Long: "The cluster deletes each key whose version has been current for DURATION, also those that exist already. A versioned bucket\n" +
			"keeps the version. A change needs the bucket's admin grant. For expiry by tag, see coset expire.",
		Args: cobra.ExactArgs(1),
		RunE: flags.RunWithClient(func(command *cobra.Command, client *coset.Client, arguments []string) error {
			path := objectpath.Parse(arguments[0])
			var lifecycle coset.Lifecycle
			var err error
			if command.Flags().Changed("expire-after") {
				lifecycle.ExpiryRules, err = client.UpdateExpiryRules(command.Context(), path.Bucket, func(rules []coset.ExpiryRule) ([]coset.ExpiryRule, error) {
					return replaceExpiryRule(rules, path, ageText, isForced)
				})
			} else {
				lifecycle, err = client.GetLifecycle(command.Context(), path.Bucket)
			}
			if err != nil {
				return err
			}
			text := ""
			for _, rule := range lifecycle.ExpiryRules {
				text += fmt.Sprintf("expire after %s: %s\n", str2duration.String(rule.Age), objectpath.Path{Bucket: path.Bucket, Key: rule.Prefix})
			}
			_, err = io.WriteString(command.OutOrStdout(), text)
			return err
		}),
	}
	command.Flags().StringVar(&ageText, "expire-after", "", "the age as a `DURATION` such as 30d, or never to remove the rule")
	command.Flags().BoolVar(&isForced, "force", false, "allow a rule for the whole bucket")
	return command
}

// replaceExpiryRule also replaces a rule for the prefix without its slash, which an S3 client may have set.
func replaceExpiryRule(rules []coset.ExpiryRule, path objectpath.Path, ageText string, isForced bool) ([]coset.ExpiryRule, error) {
	age, err := parseExpiry(ageText)
	prefix := path.GetDirectoryPrefix()
	others := slices.DeleteFunc(slices.Clone(rules), func(rule coset.ExpiryRule) bool { return rule.Prefix == prefix || rule.Prefix == path.Key })
	switch {
	case err != nil:
		return nil, err
	case age == 0 && len(others) == len(rules):
		return nil, errcode.New(errcode.NotFound, "no rule has the prefix %s; coset bucket lifecycle %s lists the rules", path, path.Bucket)
	case age == 0:
		return others, nil
	case prefix == "" && !isForced:
		return nil, errcode.New(errcode.Invalid, "the rule would delete every old key of bucket %q; name a directory, or add --force", path.Bucket)
	default:
		return append(others, coset.ExpiryRule{Prefix: prefix, Age: age}), nil
	}
}

package gateway

import (
	"io"
	"log/slog"
	"strings"
	"text/template"

	"github.com/tinmoor/coset/internal/gateway/accesslog"
)

// ClientSettings describes a running gateway to its users.
type ClientSettings struct {
	Address   string // HOST:PORT
	UsesTLS   bool
	AccessKey string // empty if each user has their own
}

// settingsTemplate is a POSIX shell script. It names the variable that holds the secret key
// instead of printing the key, because a service's output goes to its log.
var settingsTemplate = template.Must(template.New("settings").Funcs(template.FuncMap{"quote": quoteShellWord}).Parse(
	`{{$url := quote (print (or (and .UsesTLS "https") "http") "://" .Address) -}}
# Coset S3 gateway at {{$url}}. Set {{if not .AccessKey}}COSET_S3_ACCESS_KEY and {{end}}COSET_S3_SECRET_KEY in your shell, then paste this into it.
export AWS_ACCESS_KEY_ID={{or (and .AccessKey (quote .AccessKey)) "\"$COSET_S3_ACCESS_KEY\""}} AWS_SECRET_ACCESS_KEY="$COSET_S3_SECRET_KEY"
export AWS_DEFAULT_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true

# samtools, bcftools, tabix: write URLs as {{if .UsesTLS}}s3{{else}}s3+http{{end}}://BUCKET/KEY
export HTS_S3_HOST={{quote .Address}} HTS_S3_ADDRESS_STYLE=path

# AWS CLI and boto3. Older versions ignore the variable and contact Amazon, so always pass the endpoint:
#   aws --endpoint-url "$AWS_ENDPOINT_URL" s3 ls
#   boto3.client("s3", endpoint_url=os.environ["AWS_ENDPOINT_URL"], config=Config(signature_version="s3v4"))
export AWS_ENDPOINT_URL={{$url}}

# rclone: the remote is "coset:". Version 1.60 does not start while AWS_CA_BUNDLE is set.
export RCLONE_CONFIG_COSET_TYPE=s3 RCLONE_CONFIG_COSET_PROVIDER=Other RCLONE_CONFIG_COSET_ENDPOINT={{$url}}
export RCLONE_CONFIG_COSET_ACCESS_KEY_ID="$AWS_ACCESS_KEY_ID" RCLONE_CONFIG_COSET_SECRET_ACCESS_KEY="$AWS_SECRET_ACCESS_KEY"

# s3cmd
s3cmd() { command s3cmd --host={{quote .Address}} --host-bucket={{quote .Address}} {{if .UsesTLS}}--ssl{{else}}--no-ssl{{end}} "$@"; }

# s5cmd
export S3_ENDPOINT_URL={{$url}}
`))

// WriteScript writes shell commands that point each supported client at the gateway.
func (s ClientSettings) WriteScript(writer io.Writer) error {
	return settingsTemplate.Execute(writer, s)
}

func quoteShellWord(word string) string { return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'" }

// OpenLogFile opens the file for Options.AccessLogFile.
func OpenLogFile(path string, logger *slog.Logger) (*accesslog.File, error) {
	return accesslog.OpenFile(path, logger)
}

{{$url := quote .Source.Endpoint -}}
# Client settings for the Coset S3 gateway at {{$url}}. Load them with the shell's "." command.
# Keys in the environment would take precedence over credential_process, which gives each process its own session token.
unset AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY AWS_ACCESS_KEY AWS_SECRET_KEY AWS_SESSION_TOKEN AWS_SECURITY_TOKEN
unset AWS_PROFILE AWS_DEFAULT_PROFILE AWS_ROLE_ARN AWS_WEB_IDENTITY_TOKEN_FILE AWS_ENDPOINT_URL_S3
export COSET_S3_SETTINGS={{quote (print .Directory "/source.json")}}
export AWS_CONFIG_FILE={{quote (print .Directory "/aws-config")}}
export AWS_SHARED_CREDENTIALS_FILE="$AWS_CONFIG_FILE" AWS_REGION=us-east-1 AWS_DEFAULT_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true

# AWS CLI, boto3 and Arrow. Older versions of the first two ignore AWS_ENDPOINT_URL, and take the endpoint from AWS_DATA_PATH.
export AWS_ENDPOINT_URL={{$url}} AWS_DATA_PATH={{quote (print .Directory "/botocore")}}

# samtools, bcftools, tabix: write URLs as {{if .UsesTLS}}s3{{else}}s3+http{{end}}://BUCKET/KEY
export HTS_S3_HOST={{quote .Address}} HTS_S3_ADDRESS_STYLE=path HTS_S3_S3CFG={{quote (print .Directory "/htslib.s3cfg")}}
{{- if .Source.Role}}
# htslib has no credential_process, and a role has no static keys.
{{- range htslibPrograms}}
{{.}}() (eval "$({{quote $.Executable}} gateway credentials --shell)" && exec {{.}} "$@")
{{- end}}
{{- end}}

# rclone: the remote is "coset:". Version 1.60 does not start while AWS_CA_BUNDLE is set.
unset RCLONE_CONFIG_COSET_ACCESS_KEY_ID RCLONE_CONFIG_COSET_SECRET_ACCESS_KEY
export RCLONE_CONFIG_COSET_TYPE=s3 RCLONE_CONFIG_COSET_PROVIDER=Other RCLONE_CONFIG_COSET_ENV_AUTH=true RCLONE_CONFIG_COSET_ENDPOINT={{$url}}

# s3cmd, which has no credential_process, and s5cmd
s3cmd() (eval "$({{quote .Executable}} gateway credentials --shell)" && exec s3cmd --access_token="$AWS_SESSION_TOKEN" "$@")
export S3CMD_CONFIG={{quote (print .Directory "/s3cmd.s3cfg")}} S3_ENDPOINT_URL={{$url}}

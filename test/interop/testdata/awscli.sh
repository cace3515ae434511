run_aws s3 mb s3://awscli
create_tree source
run_aws s3 sync --quiet source s3://awscli/run
test -z "$(run_aws s3 sync source s3://awscli/run)"
# Copies use CopyObject below 8 MiB and UploadPartCopy from there.
run_aws s3 cp --quiet --recursive s3://awscli/run s3://awscli/copy
run_aws s3 sync --quiet --page-size 2 s3://awscli/copy downloaded
diff -r source downloaded

run_aws s3 cp --metadata sample=NA12878 --content-type text/x-test - s3://awscli/stream <source/large.bin
run_aws s3 cp s3://awscli/stream - | cmp - source/large.bin
test "$(run_aws s3api head-object --bucket awscli --key stream --query '[Metadata.sample, ContentType]' --output text)" = $'NA12878\ttext/x-test'

run_aws s3api put-object-tagging --bucket awscli --key stream --tagging 'TagSet=[{Key=a,Value=b}]'
test "$(run_aws s3api get-object-tagging --bucket awscli --key stream --query 'TagSet[].[Key, Value]' --output text | xargs)" = "a b"
expect_failure NotImplemented run_aws s3api put-bucket-tagging --bucket awscli --tagging 'TagSet=[{Key=a,Value=b}]'
run_aws s3 rb --force s3://awscli
expect_failure NoSuchBucket run_aws s3 ls s3://awscli

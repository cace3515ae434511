# A grant's recipient uses its own gateway.
coset bucket create sharing
coset put "$FIXTURES/large.bin" sharing/A/large.bin
coset put "$FIXTURES/sample.bam" sharing/A/sample.bam
coset put "$FIXTURES/sample.bam.bai" sharing/A/sample.bam.bai
coset put "$FIXTURES/large.bin" sharing/AB/large.bin
grant_id=$(coset grant create sharing/A --to visitor --actions read,list,write --expires 1h | awk '{ print $NF }')
start_gateway gateway --config "$CLUSTER/clients/visitor/client.toml" --env-file visitor.sh
. ./visitor.sh

run_aws s3 ls | grep sharing
run_aws s3 sync --quiet s3://sharing/A copy
cmp copy/large.bin "$FIXTURES/large.bin"
test "$(samtools view -c s3+http://sharing/A/sample.bam chr1:1-100000)" = "$(samtools view -c "$FIXTURES/sample.bam" chr1:1-100000)"
create_tree results
run_aws s3 sync --quiet results s3://sharing/A/aws
rclone copy results coset:sharing/A/rclone --s3-upload-cutoff 5M
for program in aws rclone; do
	rclone check --download results coset:sharing/A/$program
	coset get -r sharing/A/$program $program
	diff -r results $program
done
run_aws s3 mv --quiet s3://sharing/A/aws/large.bin s3://sharing/A/moved.bin
coset get sharing/A/moved.bin - | cmp - "$FIXTURES/large.bin"
run_aws s3 rm --quiet --recursive s3://sharing/A/aws/
expect_failure Forbidden run_aws s3 cp s3://sharing/AB/large.bin -
expect_failure AccessDenied run_aws s3 ls s3://sharing/
expect_failure AccessDenied run_aws s3 cp results/empty s3://sharing/AB/empty
expect_failure AccessDenied run_aws s3api copy-object --copy-source sharing/AB/large.bin --bucket sharing --key A/copied.bin

coset grant revoke sharing "$grant_id"
expect_failure Forbidden run_aws s3 cp s3://sharing/A/sample.bam.bai -

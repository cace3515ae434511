# The settings alone point each client at the gateway. Signing a URL sends no request.
aws s3 presign s3://genomes/sample.bam | grep "^$AWS_ENDPOINT_URL/genomes/sample.bam?X-Amz-Algorithm"
python3 -c 'import boto3
print(boto3.client("s3").generate_presigned_url("get_object", Params={"Bucket": "genomes", "Key": "a b"}))' |
	grep "^$AWS_ENDPOINT_URL/genomes/a%20b?X-Amz-Algorithm"

# Without a client configuration, the token comes from the gateway.
(
	eval "$(COSET_CONFIG='' COSET_S3_ACCESS_KEY=test-access-key coset gateway settings --endpoint "$AWS_ENDPOINT_URL/" --env-file own.sh)"
	test "$COSET_S3_SETTINGS" = "$PWD/own.sh.d/source.json"
	test -z "$(coset gateway credentials 2>&1 >/dev/null)"
)

# With static keys, only the ranges of an overwritten key are refused.
coset bucket create static
coset put "$FIXTURES/large.bin" static/file
use_static_keys() { AWS_ACCESS_KEY_ID=test-access-key AWS_SECRET_ACCESS_KEY=$COSET_S3_SECRET_KEY "$@"; }
use_static_keys s5cmd cp s3://static/file first
coset put "$FIXTURES/large.bin" static/file
expect_failure 'env-file.*coset bucket ranges static unpinned' use_static_keys s5cmd cp s3://static/file refused
(eval "$(coset gateway credentials --shell)" && AWS_CONFIG_FILE=absent AWS_SHARED_CREDENTIALS_FILE=absent s5cmd cp s3://static/file second)
test "$(coset bucket ranges static)" = pinned
coset bucket ranges static unpinned
test "$(coset bucket ranges static)" = unpinned
use_static_keys s5cmd cp s3://static/file third
for path in first second third; do cmp "$FIXTURES/large.bin" $path; done

coset bucket ranges static pinned
for _ in 1 2; do coset put "$FIXTURES/sample.bam" static/sample.bam; done
coset put "$FIXTURES/sample.bam.bai" static/sample.bam.bai
samtools view "$FIXTURES/sample.bam" chr2:250000-260000 >expected.sam
use_static_keys samtools view s3+http://static/sample.bam chr2:250000-260000 | cmp - expected.sam
url=$(use_static_keys run_aws s3 presign s3://static/sample.bam)
samtools view -X "$url" "$FIXTURES/sample.bam.bai" chr2:250000-260000 | cmp - expected.sam

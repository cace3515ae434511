# Over TLS, the AWS CLI sends aws-chunked bodies with the checksum in a trailer.
export AWS_CA_BUNDLE=$FIXTURES/tls.crt CURL_CA_BUNDLE=$FIXTURES/tls.crt
run_aws s3 mb s3://tls
run_aws s3api put-object --bucket tls --key single --body "$FIXTURES/large.bin" --checksum-algorithm CRC32
run_aws s3 cp --quiet "$FIXTURES/large.bin" s3://tls/multipart
run_aws s3api get-object --bucket tls --key single --checksum-mode ENABLED single | grep ChecksumCRC32
cmp single "$FIXTURES/large.bin"
run_aws s3 cp s3://tls/multipart - | cmp - "$FIXTURES/large.bin"

samtools view "$FIXTURES/sample.bam" chr1:300000-301000 >expected.txt
samtools view s3://genomes/sample.bam chr1:300000-301000 | cmp - expected.txt

# Over TLS, a mutation's status line starts before its commit. Each HTTP library must accept that.
s3cmd --ca-certs="$FIXTURES/tls.crt" put expected.txt s3://tls/s3cmd
s3cmd --ca-certs="$FIXTURES/tls.crt" mv s3://tls/s3cmd s3://tls/moved
env -u AWS_CA_BUNDLE rclone --ca-cert "$FIXTURES/tls.crt" --retries 1 --low-level-retries 1 moveto coset:tls/moved coset:tls/rclone
arrow-python - <<'END'
import os
import pyarrow.fs

filesystem = pyarrow.fs.S3FileSystem(endpoint_override=os.environ["AWS_ENDPOINT_URL"], region="us-east-1", tls_ca_file_path=os.environ["AWS_CA_BUNDLE"])
filesystem.move("tls/rclone", "tls/arrow")
END
NODE_EXTRA_CA_CERTS=$FIXTURES/tls.crt aws-node - <<'END'
const { S3 } = require("@aws-sdk/client-s3");
new S3({ endpoint: process.env.AWS_ENDPOINT_URL, region: "us-east-1", forcePathStyle: true, maxAttempts: 1 })
  .copyObject({ Bucket: "tls", Key: "javascript", CopySource: "tls/arrow" });
END
coset get tls/javascript - | cmp - expected.txt

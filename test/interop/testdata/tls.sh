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

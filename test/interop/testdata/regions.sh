compare_regions
compare_query sample.bam samtools view -c {}

# Presigned URLs need no credentials.
bam_url=$(run_aws s3 presign s3://genomes/sample.bam)
index_url=$(run_aws s3 presign s3://genomes/sample.bam.bai)
samtools view "$FIXTURES/sample.bam" chr2:700000-701000 >expected.txt
mkdir presigned
(cd presigned && env -u AWS_ACCESS_KEY_ID -u AWS_SECRET_ACCESS_KEY samtools view -X "$bam_url" "$index_url" chr2:700000-701000) | cmp - expected.txt

# htslib writes every object as a multipart upload.
run_aws s3 mb s3://htslib
samtools view --no-PG -1 -o s3+http://htslib/written.bam "$FIXTURES/sample.bam"
samtools view --no-PG -1 -o expected.bam "$FIXTURES/sample.bam"
coset get htslib/written.bam actual.bam
cmp expected.bam actual.bam

samtools view --no-PG -b -o s3+http://htslib/region.bam "$FIXTURES/sample.bam" chr1:1-5000
cmp <(samtools view s3+http://htslib/region.bam) <(samtools view "$FIXTURES/sample.bam" chr1:1-5000)

bcftools view --no-version -Oz -o s3+http://htslib/written.vcf.gz "$FIXTURES/cohort.vcf.gz"
cmp <(bcftools view -H s3+http://htslib/written.vcf.gz) <(bcftools view -H "$FIXTURES/cohort.vcf.gz")

# A refused upload must fail the program and leave the old version.
coset bucket create --write-once htslib-once
echo first | coset put - htslib-once/early
expect_failure 'Failed to open' bcftools view -Oz -o s3+http://htslib-once/early "$FIXTURES/cohort.vcf.gz"

# The key is taken after the upload has started, so only its completion is refused.
take_key_during_input() {
	head -n 5000 "$FIXTURES/sample.sam"
	for _ in $(seq 60); do
		run_aws s3api list-multipart-uploads --bucket htslib-once | grep late >/dev/null && break
	done
	echo first | coset put - htslib-once/late
}
expect_failure 'error closing' samtools view -b -o s3+http://htslib-once/late - < <(take_key_during_input)
test "$(coset get htslib-once/late -)" = first

expect_failure 'No such file' samtools view s3+http://htslib/absent.bam

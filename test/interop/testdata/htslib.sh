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

# A refused completion must fail the program and leave the old version.
coset bucket create --write-once htslib-once
samtools view --no-PG -b -o s3+http://htslib-once/region.bam "$FIXTURES/sample.bam" chr1:1-5000
expect_failure '' samtools view --no-PG -b -o s3+http://htslib-once/region.bam "$FIXTURES/sample.bam" chr2:1-5000
cmp <(samtools view s3+http://htslib-once/region.bam) <(samtools view "$FIXTURES/sample.bam" chr1:1-5000)

expect_failure 'No such file' samtools view s3+http://htslib/absent.bam

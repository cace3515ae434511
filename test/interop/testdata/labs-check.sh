# Checks the result of the commands of docs/labs.md. Their review selects two keys.
test "$(coset ls runs/run-0412/patient-17 | awk '{ print $3 }' | xargs)" = \
	"run-0412/patient-17-2.bam run-0412/patient-170.bam run-0412/patient-17_S1_L001_R1_001.fastq.gz run-0412/patient-17a.bam"
test "$(coset ls results | wc -l)" = 9
test "$(grep -c '^erasure: confirmed by all 75 servers' withdrawal-17.txt)" = 2

diff -r cohort shared-cohort
cmp cohort/calls.vcf.gz calls.vcf.gz
expect_failure 'no read grant' coset get --config neurology/client.toml cohorts/2027/calls.vcf.gz -

test "$(cat counts.txt)" = "$(samtools view -c "$FIXTURES/sample.bam" chr2:1-50000)"
test "$(coset tag get work/inbox/region.bam | xargs)" = "consent=GRU patient=17"
test "$(coset tag get migrated/calls.vcf.gz | xargs)" = "consent=GRU site=A 1"
test "$(coset tag get migrated/parts.bin)" = consent=HMB
coset get migrated/parts.bin - | cmp - parts.bin
test "$(run_aws s3api get-bucket-lifecycle-configuration --bucket work --query 'Rules[].[Filter.Prefix, Expiration.Days]' --output text | xargs)" = "tmp/ 7"

# A complete review of the same candidates leaves only the other patients. Two of them have the patient only in a tag or in metadata.
sed -i -E 's,^# (.*/[Pp]atient-17[._/].*|work/.*|migrated/.*),\1,' withdrawal-17.keys
coset rm --purge --keys-from withdrawal-17.keys >> withdrawal-17.txt
test "$(coset ls runs | awk '{ print $3 }' | xargs)" = \
	"run-0412/patient-17-2.bam run-0412/patient-170.bam run-0412/patient-17a.bam run-0412/patient-18.bam run-0412/patient-18.bam.bai"
test "$(aws --endpoint-url "$AWS_ENDPOINT_URL" s3api list-multipart-uploads --bucket incoming --query Uploads)" = null
test "$(coset ls --versions results | awk '{ print $5 }' | uniq | xargs)" = "$(coset ls runs | awk '{ print $3 }' | xargs)"
test "$(coset ls results | wc -l)" = 5
test -z "$(coset ls --versions archive)$(coset ls work)"
test "$(coset ls migrated | awk '{ print $3 }')" = parts.bin
test "$(grep -c '^erasure: confirmed by all 75 servers' withdrawal-17.txt)" = "$(grep -c '^purge of' withdrawal-17.txt)"
grep -q '^purge of incoming/patient-17_S1.cram' withdrawal-17.txt

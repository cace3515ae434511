# Creates the files that the commands of docs/labs.md name.
mkdir -p run-0412 cohort
for patient in patient-17 patient-18; do
	cp "$FIXTURES/sample.bam" run-0412/$patient.bam
	cp "$FIXTURES/sample.bam.bai" run-0412/$patient.bam.bai
done
cp "$FIXTURES/cohort.vcf.gz" cohort/calls.vcf.gz
cp "$FIXTURES/cohort.vcf.gz.tbi" cohort/calls.vcf.gz.tbi
mkdir run-0412/Patient-17
small_files="run-0412/patient-17_S1_L001_R1_001.fastq.gz run-0412/Patient-17/calls.vcf run-0412/patient-170.bam"
small_files="$small_files run-0412/patient-17a.bam run-0412/patient-17-2.bam"
for name in $small_files; do echo ACGT > "$name"; done
coset bucket create incoming
aws --endpoint-url "$AWS_ENDPOINT_URL" s3api create-multipart-upload --bucket incoming --key patient-17_S1.cram
(cd run-0412 && find . -type f -exec md5sum {} +) > run-0412.md5
coset bucket create archive
coset bucket versioning archive on
echo ACGT | coset put - archive/patient-17.vcf
coset rm archive/patient-17.vcf
coset cluster enrol --dir "$CLUSTER" neurology --grants neurology:admin
ln -s "$CLUSTER/clients/neurology" neurology
start_provider issuer
sign_in "$(cat issuer)" coset alice >token.jwt
printf '%s\n' '[[role]]' 'name = "oncology"' "issuer = \"$(cat issuer)\"" 'audience = "coset"' 'claims = {}' 'buckets = ["cohorts"]' 'actions = ["read"]' >roles.toml
start_gateway gateway-url --keys roles.toml
GATEWAY_URL=$(cat gateway-url)
start_minio
mc cp --tags 'consent=GRU&site=A 1' --attr sample=P17 cohort/calls.vcf.gz old/genomes/calls.vcf.gz
head -c 70000000 /dev/zero >parts.bin
mc cp --tags consent=HMB parts.bin old/genomes/parts.bin

# Builds the indexed genome files and a TLS certificate, and uploads the genome files.
cd "$FIXTURES"
samtools faidx reference.fa
samtools view -1 -o sample.bam sample.sam
samtools index sample.bam
samtools view -C -T reference.fa -o sample.cram sample.bam
samtools index sample.cram
bgzip cohort.vcf
tabix -p vcf cohort.vcf.gz
bcftools view -Ob -o cohort.bcf cohort.vcf.gz
bcftools index cohort.bcf
openssl req -x509 -newkey rsa:2048 -nodes -days 1 -subj /CN=127.0.0.1 -addext subjectAltName=IP:127.0.0.1 -keyout tls.key -out tls.crt
run_aws s3 cp --quiet --recursive --exclude '*' --include 'sample.bam*' --include 'sample.cram*' --include 'cohort.*' . s3://genomes/
coset cluster enrol --dir "$CLUSTER" visitor --grants visitor:admin

# Creates the files that the commands of docs/labs.md name.
mkdir -p run-0412 cohort
for patient in patient-17 patient-18; do
	cp "$FIXTURES/sample.bam" run-0412/$patient.bam
	cp "$FIXTURES/sample.bam.bai" run-0412/$patient.bam.bai
done
cp "$FIXTURES/cohort.vcf.gz" cohort/calls.vcf.gz
cp "$FIXTURES/cohort.vcf.gz.tbi" cohort/calls.vcf.gz.tbi

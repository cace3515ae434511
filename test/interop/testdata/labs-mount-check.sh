# Checks the result of the workflow of docs/labs.md, and that a new mount shows it as up to date.
test "$(coset get cohorts/2027/counts/calls.txt -)" = "$(bcftools view -H "$FIXTURES/cohort.vcf.gz" | wc -l)"
start_mount cohorts/2027 mounted
snakemake --cores 1 --directory mounted 2>&1 | grep 'Nothing to be done'

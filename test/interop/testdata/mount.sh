# Programs that need paths give the same results in a mount as on a local disk, while another client overwrites their inputs.
bucket=mounted
coset bucket create $bucket
mkdir inputs mounted
samtools view --no-PG -b -o inputs/sample.bam "$FIXTURES/sample.bam" chr1:1-200000
samtools view --no-PG -b -o other.bam "$FIXTURES/sample.bam" chr2:1-100000
cp "$FIXTURES/cohort.vcf.gz" inputs/
cat >Snakefile <<'END'
rule merge:
    input: expand("counts/{contig}.txt", contig=["chr1", "chr2"])
    output: "merged.txt"
    shell: "cat {input} > {output}"

rule count:
    input: bam="results/sorted.bam", calls="inputs/cohort.vcf.gz"
    output: temp("counts/{contig}.txt")
    log: "logs/{contig}.log"
    shell: "samtools view -c {input.bam} {wildcards.contig} > {output} 2> {log}; bcftools view -H -t {wildcards.contig} {input.calls} | wc -l >> {output}"
END

# run_programs DIRECTORY
run_programs() (
	cd "$1"
	mkdir results
	samtools view --no-PG -h inputs/sample.bam >results/sample.sam
	samtools sort --no-PG -n -m 1M --threads 2 -o results/names.bam inputs/sample.bam
	samtools sort --no-PG -o results/sorted.bam results/names.bam
	samtools index results/sorted.bam
	samtools view results/sorted.bam chr1:100000-101000 >results/region.sam
	bcftools view --no-version -Oz -i 'QUAL>50' -o results/calls.vcf.gz inputs/cohort.vcf.gz
	bcftools index results/calls.vcf.gz
	bcftools view --no-version -r chr2:1000-9000 -o results/region.vcf results/calls.vcf.gz
	tabix -f -p vcf results/calls.vcf.gz
	tabix results/calls.vcf.gz chr1:1000-9000 >results/region.txt
	cp -r inputs copied
	rsync -a --whole-file inputs/ synced
	snakemake --cores 2 --snakefile "$HOME/Snakefile"
	snakemake --cores 2 --snakefile "$HOME/Snakefile" --forceall
	# A second rsync and a second make find nothing to do, also after a rename.
	rsync -a --whole-file "$HOME/inputs/" archived
	rsync -a --whole-file --itemize-changes "$HOME/inputs/" archived | grep '^>' >results/changes.txt || true
	printf 'count.txt: region.sam\n\twc -l <$< >$@.tmp && mv $@.tmp $@\n' >results/Makefile
	make -C results
	mv results final
	make -C final --question
	touch final/region.sam
	make -C final --question || echo outdated >final/state.txt
)

mkdir local
cp -r inputs local/
run_programs local

coset put -r --min-age 0 inputs $bucket/inputs
coset put other.bam $bucket/alternating.bam
start_mount $bucket mounted
# The inputs get new versions with the same contents. Those of alternating.bam differ.
until test -e finished; do
	coset put -r --min-age 0 inputs $bucket/inputs
	coset put inputs/sample.bam $bucket/alternating.bam
	sleep 0.2
	coset put other.bam $bucket/alternating.bam
	sleep 0.2
done >/dev/null &
overwriter=$!
run_programs mounted
{ samtools view inputs/sample.bam | md5sum && samtools view other.bam | md5sum; } >expected.md5
for _ in 1 2 3 4 5 6; do
	samtools view mounted/alternating.bam | md5sum | grep -Ff expected.md5
done
touch finished
wait $overwriter
diff -r --exclude .snakemake --exclude alternating.bam local mounted

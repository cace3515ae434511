# Region queries run before, during and after the loss of a group and 2 more servers.
compare_regions
(sleep 0.3 && coset dev kill --dir "$CLUSTER" g01 g02s03 g04s11 && touch killed) &
killer=$!
until test -e killed || ! kill -0 $killer; do
	compare_regions
done
wait $killer
compare_regions
compare_query sample.bam samtools view -c {}

samtools view --no-PG -b -o s3+http://genomes/degraded.bam "$FIXTURES/sample.bam" chr1:1-50000
cmp <(samtools view s3+http://genomes/degraded.bam) <(samtools view "$FIXTURES/sample.bam" chr1:1-50000)

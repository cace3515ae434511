# Each client reads a key at once after it was overwritten, also if it has read the earlier version.
coset bucket create overwrite
for round in 1 2; do
	{ seq $round; cat "$FIXTURES/large.bin"; } >file
	run_aws s3 cp --quiet file s3://overwrite/aws/file
	run_aws s3 sync --quiet s3://overwrite/aws synced-$round
	run_aws s3 cp --quiet s3://overwrite/aws/file s3://overwrite/copy
	run_aws s3 cp --quiet s3://overwrite/copy copied
	rclone --retries 1 copy file coset:overwrite/rclone
	rclone --retries 1 copy --multi-thread-cutoff 5M coset:overwrite/rclone rclone-$round
	s5cmd cp file s3://overwrite/s5cmd
	s5cmd cp --part-size 5 s3://overwrite/s5cmd s5cmd-$round
	for path in synced-$round/file copied rclone-$round/file s5cmd-$round; do
		cmp file $path
	done

	coset put "$FIXTURES/sample.bam" overwrite/sample.bam
	coset put "$FIXTURES/sample.bam.bai" overwrite/sample.bam.bai
	samtools view s3+http://overwrite/sample.bam chr2:250000-260000 >actual.sam
	samtools view "$FIXTURES/sample.bam" chr2:250000-260000 | cmp - actual.sam
done

python3 - <<'END'
import io, os
import boto3

s3 = boto3.client("s3", endpoint_url=os.environ["AWS_ENDPOINT_URL"])
for size in (20_000_000, 30_000_000, 25_000_000):
    contents, output = os.urandom(size), io.BytesIO()
    s3.upload_fileobj(io.BytesIO(contents), "overwrite", "boto3")
    s3.download_fileobj("overwrite", "boto3", output)
    assert output.getvalue() == contents
END

arrow-python - <<'END'
import os
import pyarrow, pyarrow.dataset, pyarrow.fs

filesystem = pyarrow.fs.S3FileSystem(endpoint_override=os.environ["AWS_ENDPOINT_URL"], region="us-east-1")
for row_count in (100_000, 120_000, 110_000):
    table = pyarrow.table({"position": range(3 * row_count), "chrom": ["chr1", "chr2", "chr3"] * row_count})
    pyarrow.dataset.write_dataset(table, "overwrite/calls", filesystem=filesystem, format="parquet", partitioning=["chrom"],
                                  partitioning_flavor="hive", existing_data_behavior="overwrite_or_ignore")
    assert pyarrow.dataset.dataset("overwrite/calls", filesystem=filesystem, partitioning="hive").to_table().sort_by("position").equals(table)
END

# One Arrow process reads a column again with a new filesystem after another client's overwrite, while the open file of a second one gets 412.
arrow-python - <<'END'
import os, subprocess, sys
import pyarrow, pyarrow.fs, pyarrow.parquet

OTHER_PROCESS = """
import os, pyarrow.fs
file = pyarrow.fs.S3FileSystem(endpoint_override=os.environ["AWS_ENDPOINT_URL"], region="us-east-1").open_input_file("overwrite/columns/0.parquet")
print(len(file.read()), flush=True)
input()
file.read_at(1000, 0)
"""
os.mkdir("columns")
other = None
for row_count in (100_000, 120_000, 110_000):
    for index in range(6):
        pyarrow.parquet.write_table(pyarrow.table(dict.fromkeys("abc", range(row_count))), f"columns/{index}.parquet")
    subprocess.run(["coset", "put", "-r", "--min-age", "0", "columns", "overwrite/columns"], check=True)
    filesystem = pyarrow.fs.S3FileSystem(endpoint_override=os.environ["AWS_ENDPOINT_URL"], region="us-east-1")
    assert pyarrow.parquet.read_table("overwrite/columns", filesystem=filesystem, columns=["a"]).num_rows == 6 * row_count
    if other is None:
        other = subprocess.Popen([sys.executable, "-c", OTHER_PROCESS], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        assert other.stdout.readline()
errors = other.communicate("\n")[1]
assert "overwritten" in errors, errors
END

# Arrow parses an error together with the rest of its destination buffer, which MALLOC_PERTURB_ fills with nonzero bytes.
expect_failure overwritten env MALLOC_PERTURB_=165 arrow-python - <<'END'
import os, subprocess
import pyarrow.fs

file = pyarrow.fs.S3FileSystem(endpoint_override=os.environ["AWS_ENDPOINT_URL"], region="us-east-1").open_input_file("overwrite/columns/0.parquet")
file.read_at(4, 0)
subprocess.run(["coset", "put", "columns/1.parquet", "overwrite/columns/0.parquet"], check=True)
file.read_at(1000, 0)
END

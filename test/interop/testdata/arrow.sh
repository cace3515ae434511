# Arrow with its default settings, in a write-once bucket.
coset bucket create --write-once arrow
arrow-python - <<'END'
import os
import pyarrow, pyarrow.dataset, pyarrow.fs

filesystem = pyarrow.fs.S3FileSystem(endpoint_override=os.environ["AWS_ENDPOINT_URL"], region="us-east-1")
table = pyarrow.table({"position": range(300_000), "chrom": ["chr1", "chr2", "chr 3"] * 100_000})
pyarrow.dataset.write_dataset(table, "arrow/calls", filesystem=filesystem, format="parquet", partitioning=["chrom"], partitioning_flavor="hive")
stored = pyarrow.dataset.dataset("arrow/calls", filesystem=filesystem, partitioning="hive")
assert stored.to_table().sort_by("position").equals(table)
assert stored.count_rows(filter=pyarrow.dataset.field("chrom") == "chr 3") == 100_000

large = open(os.environ["FIXTURES"] + "/large.bin", "rb").read()
with filesystem.open_output_stream("arrow/large.bin") as output:
    output.write(large)
filesystem.copy_file("arrow/large.bin", "arrow/copy of large.bin")
with filesystem.open_input_file("arrow/copy of large.bin") as copy:
    assert copy.read_at(1000, 15_000_000) == large[15_000_000:15_001_000]
    assert copy.read() == large
END

run_rclone() { rclone --retries 1 --low-level-retries 1 "$@"; }

create_tree source
run_rclone sync source coset:rclone/single
run_rclone sync --s3-upload-cutoff 5M source coset:rclone/multipart
run_rclone check source coset:rclone/single
run_rclone check --download source coset:rclone/multipart
run_rclone copy coset:rclone/multipart coset:rclone/copy
run_rclone copy --multi-thread-cutoff 5M coset:rclone/copy downloaded
diff -r source downloaded

# A new modification time is a copy onto itself.
touch -d '2020-01-02 03:04:05' source/large.bin
run_rclone sync source coset:rclone/single
run_rclone lsl coset:rclone/single/large.bin | grep '2020-01-02 03:04:05'

# The sealed MD5 reveals a changed file of equal size, also if another client uploaded it.
run_aws s3 cp "source/lane 1/a b+c.txt" "s3://rclone/single/lane 1/"
run_rclone check source coset:rclone/single
echo six >"source/lane 1/a b+c.txt"
expect_failure '1 differences found' run_rclone check source coset:rclone/single

run_rclone purge coset:rclone
expect_failure NoSuchBucket run_aws s3 ls s3://rclone

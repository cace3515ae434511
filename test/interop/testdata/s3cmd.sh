s3cmd mb s3://s3cmd
create_tree source
s3cmd sync source/ s3://s3cmd/run/
test -z "$(s3cmd sync source/ s3://s3cmd/run/)"
s3cmd cp --recursive s3://s3cmd/run/ s3://s3cmd/copy/
s3cmd info s3://s3cmd/copy/large.bin | grep "$(md5sum <source/large.bin | cut -c1-32)"
mkdir downloaded
s3cmd get --recursive s3://s3cmd/copy/ downloaded/
diff -r source downloaded

# The sealed MD5 reveals a changed file of equal size, also if another client uploaded it.
run_aws s3 cp "source/lane 1/a b+c.txt" "s3://s3cmd/run/lane 1/"
test -z "$(s3cmd sync source/ s3://s3cmd/run/)"
run_aws s3 cp "source/lane 1/a b+c.txt" "s3://s3cmd/run/lane 1/"
echo six >"source/lane 1/a b+c.txt"
s3cmd sync source/ s3://s3cmd/run/
test "$(coset get "s3cmd/run/lane 1/a b+c.txt" -)" = six

# A copy in parts of an overwritten key needs a session token.
s3cmd put source/large.bin s3://s3cmd/run/
sed '$a multipart_copy_chunk_size_mb = 5' "$S3CMD_CONFIG" >parts.s3cfg
s3cmd --config parts.s3cfg cp s3://s3cmd/run/large.bin s3://s3cmd/parts
coset get s3cmd/parts - | cmp - source/large.bin

s3cmd del --recursive --force s3://s3cmd
s3cmd rb s3://s3cmd

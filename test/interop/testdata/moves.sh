# No program's move of a key onto itself deletes it, and an update of its metadata succeeds.
run_aws s3 mb s3://moves
echo small >small
for file in small "$FIXTURES/large.bin"; do
	coset put "$file" moves/run/key
	expect_failure 'copied onto itself' s5cmd mv --metadata run=7 s3://moves/run/key s3://moves/run/
	expect_failure 'copied onto itself' run_aws s3 mv --recursive --metadata run=8 s3://moves/run s3://moves/run/
	expect_failure 'copied onto itself' s3cmd mv --mime-type=text/plain s3://moves/run/key s3://moves/run/
	s5cmd cp --metadata run=9 s3://moves/run/key s3://moves/run/key
	coset get moves/run/key - | cmp - "$file"
	expect_failure 'repeat the command' s5cmd rm s3://moves/run/key
	s5cmd rm s3://moves/run/key
done
run_aws s3 rb s3://moves

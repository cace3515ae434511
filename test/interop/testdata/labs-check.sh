# Checks the result of the commands of docs/labs.md.
test "$(coset ls runs | awk '{ print $3 }' | xargs)" = "run-0412/patient-170.bam run-0412/patient-18.bam run-0412/patient-18.bam.bai"
test "$(aws --endpoint-url "$AWS_ENDPOINT_URL" s3api list-multipart-uploads --bucket incoming --query Uploads)" = null
test "$(coset ls --versions results | awk '{ print $5 }' | uniq | xargs)" = "$(coset ls runs | awk '{ print $3 }' | xargs)"
test "$(coset ls results | wc -l)" = 3
test -z "$(coset ls --versions archive)"
test "$(grep -c '^erasure: confirmed by all 75 servers' withdrawal-17.txt)" = "$(grep -c '^purge of' withdrawal-17.txt)"
grep -q '^purge of incoming/patient-17_S1.cram' withdrawal-17.txt

# Checks the result of the commands of docs/labs.md.
test "$(coset ls runs | awk '{ print $3 }' | xargs)" = "run-0412/patient-170.bam run-0412/patient-18.bam run-0412/patient-18.bam.bai"
test "$(aws --endpoint-url "$AWS_ENDPOINT_URL" s3api list-multipart-uploads --bucket incoming --query Uploads)" = null

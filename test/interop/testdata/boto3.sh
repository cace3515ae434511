python3 "$TESTDATA/check_boto3.py"

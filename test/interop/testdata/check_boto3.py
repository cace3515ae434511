"""Checks boto3 against the gateway at AWS_ENDPOINT_URL."""
import io
import os
import urllib.error
import urllib.request

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

BUCKET = "boto3"


def create_client(signature_version):
    return boto3.client("s3", endpoint_url=os.environ["AWS_ENDPOINT_URL"], config=Config(signature_version=signature_version))


def get_error_code(operation, **arguments):
    try:
        operation(Bucket=BUCKET, **arguments)
    except ClientError as error:
        return error.response["Error"]["Code"]
    return None


s3 = create_client("s3v4")
s3.create_bucket(Bucket=BUCKET)
with open(os.path.join(os.environ["FIXTURES"], "large.bin"), "rb") as file:
    data = file.read()

s3.upload_fileobj(io.BytesIO(data), BUCKET, "large", ExtraArgs={"Metadata": {"sample": "NA12878"}})
downloaded = io.BytesIO()
s3.download_fileobj(BUCKET, "large", downloaded)
assert downloaded.getvalue() == data
head = s3.head_object(Bucket=BUCKET, Key="large")
assert head["Metadata"] == {"sample": "NA12878"}, head["Metadata"]
response = s3.get_object(Bucket=BUCKET, Key="large", Range="bytes=8388600-8388700", IfMatch=head["ETag"])
assert response["Body"].read() == data[8388600:8388701]

keys = ["/a", "50%", "a b", "a+b", "a/", "a//b", "control\x01"]
for key in keys:
    s3.put_object(Bucket=BUCKET, Key=key, Body=key.encode(), ChecksumAlgorithm="SHA256")
    assert s3.get_object(Bucket=BUCKET, Key=key, ChecksumMode="ENABLED")["Body"].read() == key.encode()
for operation_name in ("list_objects", "list_objects_v2"):
    pages = s3.get_paginator(operation_name).paginate(Bucket=BUCKET, PaginationConfig={"PageSize": 2})
    assert [entry["Key"] for page in pages for entry in page["Contents"]] == keys + ["large"]

assert get_error_code(s3.get_object, Key="large", IfMatch='"other"') == "PreconditionFailed"
assert get_error_code(s3.get_object, Key="absent") == "NoSuchKey"

location = {"Bucket": BUCKET, "Key": "presigned"}
upload_url = s3.generate_presigned_url("put_object", Params=location)
urllib.request.urlopen(urllib.request.Request(upload_url, data=b"0123456789", method="PUT"))
download_url = s3.generate_presigned_url("get_object", Params=location)
assert urllib.request.urlopen(urllib.request.Request(download_url, headers={"Range": "bytes=7-"})).read() == b"789"
try:
    urllib.request.urlopen(create_client("s3").generate_presigned_url("get_object", Params=location))
    raise AssertionError("a Signature Version 2 URL was accepted")
except urllib.error.HTTPError as error:
    assert b"s3v4" in error.read()

s3.delete_object(Bucket=BUCKET, Key=keys.pop())
s3.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": key} for key in keys + ["large", "presigned"]]})
s3.delete_bucket(Bucket=BUCKET)

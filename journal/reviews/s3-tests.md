# The gateway against ceph/s3-tests

`test_s3.py` and `test_headers.py` at commit `8f0ae7b` have 259 tests that use no ACL, policy, versioning, lifecycle, tag,
server-side encryption, lock, CORS, form post, logging, second user, Signature Version 2 or Ceph extension. **244 pass.**

| The other 15 | Tests | Reason |
|---|---|---|
| 5 need equal contents to give equal ETags | `object_write_check_etag`, `put_object_if_match`, `multipart_upload_resend_part`, `multipart_get_part`, `multipart_reupload_checksum_and_etag` | ETags are random. |
| 5 cannot send the request that they test | `object_create_bad_contentlength_none`, `{object,bucket}_create_bad_authorization_{empty,none}` | boto3 restores the header. The suite marks them as failing on Ceph too. |
| 2 expect other handling of non-ASCII text | `object_set_get_unicode_metadata`, `object_read_unreadable` | The gateway returns such metadata in RFC 2047 encoding, and accepts every UTF-8 key. Also marked as failing on Ceph. |
| 2 expect `Expect: 200` to be ignored | `{object,bucket}_create_bad_expect_mismatch` | Go's HTTP server answers 417 before the gateway sees the request. |
| 1 is skipped | `bucket_get_location` | Buckets have no region. |

At commit `5b39871`, 60 tests cover versioning, delete markers and CORS without lifecycle, locks, logging, policies or encryption. **45 pass.**
The other 15 need an ACL, and 4 of them also Signature Version 2. They include all CORS tests but `set_cors`, because those create a public
bucket. With a private one, the 7 that send only preflight requests under Version 4 pass.

At that commit, all 39 tests of Object Lock [pass](../decisions/locks.md#checks).

To repeat the run, give the suite the gateway's key pair for every user and an empty `api_name`, set
`BOTO_DISABLE_CRT=true` if `awscrt` is installed, and start from a cluster without buckets.

## Release 0.5.0

The same commit of the suite, with boto3 1.43 and static keys. The selection, by markers and names, had 272 tests. **244 pass**, and 247 with the gateway of 0.4.0 on the same cluster.
The rule for ranges fails none. The 60 tests of versioning and CORS were not repeated.

| The other 28 | Tests | Reason |
|---|---|---|
| 15 | As above | |
| 3, only in 0.5.0 | `atomic_dual_write_{1,4,8}mb` | During every attempt of a PUT, the test writes the key again. Each attempt is therefore [late](../decisions/late-writes.md), and gets 503. |
| 1, also in 0.4.0 | `multipart_resend_first_finishes_last` | Its completion lists part 1 twice. |
| 8 that the first selection had left out | `100_continue`, `bucket_create_special_key_names`, `object_copy_not_owned_{bucket,object_bucket}`, `object_delete_key_bucket_gone`, `object_raw_authenticated{,_bucket_gone,_object_gone}` | ACLs, a second user or an unsigned request |
| 1 | `list_buckets_paginated` | The cluster already had a bucket. |

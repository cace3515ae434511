# A multipart copy stored a mix or a prefix of its source

**Found by** the gateway tester (a model).

**How it showed.** `aws s3 cp` between keys stored parts of two versions. `aws s3 mv` stored a prefix of a longer new version, and deleted the source.

**Cause.** Each UploadPartCopy looked up the source again, and nothing compared the parts.

**Fix.** A copy range passes the guard of downloads. Each copied part also seals its source's version and range, so the completion refuses a mix on any
gateway and after any pause. It refuses a proper prefix of a recently replaced source too.

**Cost.** Every completion lists its parts once more, and reads the metadata of those that another gateway stored. A gateway that may not read the
destination checks only the last 20,000 parts that it has stored.

**Tests.** `TestGateway/overwrite-during-copy`.

# `get` to a descriptor link replaced the redirected file

**Found by** the command-line tester (a model).

**Symptom.** With a link like `/dev/stdout` as the destination and a regular file behind it, the file's other contents were lost. A second `get`
replaced the link itself.

**Cause.** The link was resolved to a name, and a temporary file was renamed over that.

**Fix.** Links are resolved one at a time. A descriptor of the process is duplicated and written directly. Opening it again was rejected, because that
does not share the offset.

**Cost.** A regular file behind a descriptor of another process is refused.

**Tests.** `TestGetWritesToDescriptorLink`.

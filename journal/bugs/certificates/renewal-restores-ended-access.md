# The yearly renewal restored access that had ended

**Found by** a model that followed the manual as an operator.

**Symptom.** A guest was enrolled with `--lifetime 10s`. After `renew --all` and `publish-certificates`, it fetched a certificate for another year.
`set-grants` and a rotation of the CA did the same. `set-grants LAB --add cohorts:read --lifetime 10s` ended the lab's access to its own bucket too.

**Cause.** A certificate had one time, which meant both "renew me by then" and "the access ends then", and covered all its grants.

**Fix.** `enrol --lifetime` sets the claim `temporary`. Every later certificate keeps that expiry, unless the lab is named with `--lifetime` or `--permanent`.
`renew --all` also leaves expired labs alone, since not renewing is how many sites end an access, and lists both kinds. `set-grants` never changes the expiry. Its `--lifetime`
puts the gained grants into the claim `timed-grant`, which every check of a grant compares with the clock. An earlier end is a withdrawal, and revokes the earlier certificates.

| Option | Why not |
|---|---|
| Skip every short-lived certificate | A site with 90-day certificates could never use `--all`. It remains the rule for certificates of earlier releases, which lack the claim: any lifetime but a year counts as temporary. |
| Skip temporary labs altogether | They would block `rotate-ca finish`. They get a certificate with the same expiry. |
| Keep the end in a file of `ca/` | `update-ca` rebuilds that directory from the published certificates, and would lose it. |
| Refuse `--add --lifetime`, and enrol a second client | The lab needs two configurations and two gateways to share for a month. |
| Put the end into the `grants` claim | Earlier releases refuse the whole certificate. They ignore a new claim, and so only deny the timed grant. |

`*:admin` cannot be timed, because its signature of a recovery must stay valid.

**Tests.** `TestRenewalExtendsNoAccessThatWasMeantToEnd`, `TestAddedGrantEndsAndTheOthersStay`, `TestClaimsOfEarlierReleases`, `TestCertificatesNeedNoDelivery`

# Check of the main job, grants, purges and audit records

This is a model's review of 5cbea42. The model wrote none of the code, and ran the unchanged programs as 75 server processes.

## Finds

| Class | Symptom | Cause |
|---|---|---|
| Leak | An unchanged, scheduled `sync --ignore-purges-until` uploads a patient who is withdrawn later. | The flag accepts an age or a future date. |
| Lost audit record | A completed `get --version` has no record if 2 servers lose their disks within about 250 ms. It showed in 3 of 4 runs. | A lookup by ReadIndex syncs 2 copies. The journal says so, but the changelog promises a quorum. |
| Leak, rare | An unrelated `set-grants` makes a timed grant permanent. It needs a loop. | The command reads the clock twice, and a grant that ends in between counts as gained. |
| Leak, minor | `sync` uploads a purged prefix into a recreated bucket. | After the retention, a purge in a deleted bucket exits with 3 and stores no tombstone. |
| Availability | Adding `admin` for 3 s removes a `read` grant of 30 days. The command prints the loss. | `ChangeGrants` subtracts the gained grants from earlier timed ones, whatever their ends. |

## What held

The command line and boto3 made 2,507 acknowledged writes and 8,165 reads, also through a write-only gateway. Meanwhile a group and 2 servers were killed and wiped, leaders were killed and paused, a zone was partitioned, and all servers were killed. One write was refused. No read failed or returned old or wrong bytes, and every key had at least as many audit records as successful reads.

- `retired-disks` counted all 40 wiped disks.
- rclone and s3cmd got the right MD5 after write-only uploads, false metadata, copies and interrupted requests.
- Temporary labs and grants ended on running gateways, and `renew --all` extended none.
- A withdrawal held across a partition, a restart and an outdated copy of `ca/`.
- An operator's limit kept its remaining time across elections and a restart.
- No key survived a prefix purge that raced with `sync` and a leader's failure.

## Not covered

Grace periods and moves, which need a sixth group; the end of a 24-hour budget; unsynced writes; blocked disks; `replace-server`; secrecy; files above 60 MB.

## Outcome

The finds in `sync`, the purge and `set-grants` are fixed, each with a test. A read by version ID still has its audit record on only 2 voters at first; the known issues list it.

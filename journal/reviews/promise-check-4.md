# Reads and writes under faults, at 19bc9a52

This is a check by a model that did not write the code. Its recorder and checker are not in the repository.
No lost write, wrong answer or leak was found in one run of 13 minutes.

## Method

The cluster had 5 groups: 75 server processes and 10 spares. Eight clients used the CLI and two gateways, with boto3 and the printed settings.
They overwrote five shared keys and wrote new ones, of 100 bytes to 10.6 MB. Each write had unique contents, and every byte read was compared.
Each key's history was checked for linearizability; a refused write must have no effect. The checker detected an injected stale read.

## Operations

14,579 were recorded on 953 keys.

| Operation | Answered | Refused |
|---|---|---|
| CLI put | 1,093 | 7 |
| S3 put | 2,187 | 119 |
| Multipart upload, 3 parallel parts | 230 | 4 |
| CLI get | 1,305 | 6 |
| S3 get | 5,539 | 10 |
| Pinned session (2,510 ranges) | 515 | 67 |
| Read after losing a group plus 2 | 3,497 | 0 |

303 sessions ended with 412. For 200 s, `coset bench` added 24,053 checked operations, without a failure or mismatch.

## Faults

- 19 kills, 3 of them of all servers
- 8 wipes of a group plus 2, one with 5 spares serving
- 16 partitions
- 45 pauses of servers or voters, and 2 of a gateway
- Takeovers by all 10 spares
- Repeated `admin renew-shares`

## Promises

| Promise | Result |
|---|---|
| P1: an acknowledged write survives a group plus 2 | Held in 6 reads of all keys |
| P1: it survives restarts | Held |
| P2: the latest version or a refusal, never an older one | Held |
| No mixed or corrupted bytes, also during repair and renewal | Held |
| Pinned ranges come from one version | Held |
| A refused write has no effect | Held |
| P4: partitions cause no wrong completion | Held |
| Repair needs no command | Held whenever every slot had a running server |
| P3: 6 servers plus 6 links learn nothing | Not tested. No plaintext marker was on a disk, and no key name in a server log |
| P5: only sets of rank k rebuild a file | Not tested |

## Renewal

The first round finished in 28 s, across a pause and two partitions. After the first wipe, none finished: seven commands exited with 4, and 270 segments remained.
The logs name too few verified shares. The manual documents that wait, of one scrub interval. The wipes recurred within that interval, so completion was not observed.
The command's error listed other causes, and omitted unverified shares. It now names them.

## Not covered

Deletes, versioned buckets, moves between groups, loss of unsynced writes, slow disks, and admission queues at their size limits.

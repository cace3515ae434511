
Since the [arbiter groups](../../decisions/arbiter-groups.md), the command sends the configuration only with `--fenced`.

# Functions for every script.

run_aws() { aws --endpoint-url "$AWS_ENDPOINT_URL" "$@"; }

# expect_failure TEXT COMMAND...: the command must fail and print TEXT.
expect_failure() {
	local expected=$1 output
	shift
	if output=$("$@" 2>&1); then
		echo "expected a failure of: $*"
		return 1
	fi
	grep -q -- "$expected" <<<"$output"
}

# compare_query FILE COMMAND...: the command must print the same records for the local and the stored FILE, named by "{}".
compare_query() {
	local file=$1
	shift
	"${@/\{\}/$FIXTURES/$file}" >expected.txt
	"${@/\{\}/s3+http://genomes/$file}" >actual.txt
	test -s expected.txt
	cmp expected.txt actual.txt
}

compare_regions() {
	local region
	for region in chr1:1-100 chr1:500000-500100 chr2:250000-420000 chr2:999900-1000000; do
		compare_query sample.bam samtools view {} $region
		compare_query sample.cram samtools view -T "$FIXTURES/reference.fa" {} $region
		compare_query cohort.vcf.gz tabix {} $region
		compare_query cohort.bcf bcftools view -H {} -r $region
	done
}

# create_tree DIRECTORY: files whose names need encoding, an empty one and a multipart one.
create_tree() {
	mkdir -p "$1/lane 1"
	echo one >"$1/lane 1/a b+c.txt"
	echo two >"$1/50% é&<x>.txt"
	: >"$1/empty"
	cp "$FIXTURES/large.bin" "$1/large.bin"
	# S3 lists whole seconds, so a file with a fraction would be newer than an upload in the same second.
	find "$1" -type f -exec touch -d "@$(date +%s)" {} +
}

# wait_for_file FILE: waits up to a minute until FILE exists.
wait_for_file() { timeout 60 sh -c 'until [ -s "$0" ]; do sleep 0.1; done' "$1"; }

# stop_jobs ends the script's background processes.
stop_jobs() { jobs -p | xargs -r kill; }

# start_provider FILE: starts an OpenID provider for the rest of the script, and stores its URL in FILE.
start_provider() {
	trap stop_jobs EXIT
	oidc-node "$TESTDATA/provider.js" "$1" >"$1.log" 2>&1 &
	wait_for_file "$1"
}

# start_gateway FILE ARGUMENT...: starts another gateway for the rest of the script, and stores its URL in FILE.
start_gateway() {
	local file=$1
	shift
	trap stop_jobs EXIT
	COSET_S3_ACCESS_KEY='' COSET_S3_SECRET_KEY='' coset gateway --listen 127.0.0.1:0 "$@" >"$file.out" 2>"$file.log" &
	wait_for_file "$file.out"
	sed -n 's/^export S3_ENDPOINT_URL=//p' "$file.out" >"$file"
}

# sign_in ISSUER CLIENT_ID PERSON: prints an ID token.
sign_in() { python3 "$TESTDATA/sign_in.py" "$@"; }

# start_minio: starts a MinIO server for the rest of the script, under the alias old of mc.
start_minio() {
	local address
	address=127.0.0.1:$(python3 -c 'import socket; print(socket.create_server(("127.0.0.1", 0)).getsockname()[1])')
	trap stop_jobs EXIT
	MINIO_UPDATE=off MINIO_BROWSER=off MINIO_ROOT_USER=operator MINIO_ROOT_PASSWORD=operator minio server --address "$address" minio-data >minio.log 2>&1 &
	export MC_HOST_old=http://operator:operator@$address
	timeout 120 sh -c 'until mc mb old/genomes; do sleep 0.2; done'
}

# unmount_at_exit DIRECTORY
unmount_at_exit() { trap "fusermount3 -uqz '$PWD/$1' || true; stop_jobs" EXIT; }

# start_mount PATH DIRECTORY: mounts PATH for the rest of the script.
start_mount() {
	unmount_at_exit "$2"
	read -r < <(coset mount "$1" "$2")
}

# People sign in at a real OpenID provider, and the AWS CLI exchanges their tokens.
start_provider issuer
start_provider other-issuer
issuer=$(cat issuer)
cat >keys.toml <<END
[[role]]
name = "oncology"
issuer = "$issuer"
audience = "coset"
claims = { groups = "oncology" }
buckets = ["people"]
prefixes = ["A", "home/\${sub}"]
actions = ["read", "list", "write"]
END
coset bucket create people
coset put "$FIXTURES/large.bin" people/A/patient.bin
echo other | coset put - people/AB/patient.bin
start_gateway gateway --keys keys.toml
export AWS_ENDPOINT_URL=$(cat gateway)

assume_role() {
	run_aws sts assume-role-with-web-identity --role-arn arn:aws:iam::000000000000:role/oncology --role-session-name test \
		--web-identity-token "$1" --query 'Credentials.[AccessKeyId,SecretAccessKey,SessionToken]' --output text
}
alice_token=$(sign_in "$issuer" coset alice)
expect_failure AccessDenied assume_role "$(sign_in "$issuer" coset bob)"
expect_failure 'expected audience' assume_role "$(sign_in "$issuer" other-program alice)"
expect_failure InvalidIdentityToken assume_role "$(sign_in "$(cat other-issuer)" coset alice)"
expect_failure InvalidIdentityToken assume_role "$(printf '{"alg":"none"}' | base64 | tr -d =).$(cut -d. -f2 <<<"$alice_token")."

assume_role "$alice_token" >alice.keys
(
	read -r AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY AWS_SESSION_TOKEN <alice.keys
	export AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY AWS_SESSION_TOKEN
	run_aws s3 cp --quiet s3://people/A/patient.bin copy.bin
	cmp copy.bin "$FIXTURES/large.bin"
	run_aws s3 cp --quiet copy.bin s3://people/home/alice/copy.bin
	run_aws s3 ls s3://people/A/ | grep patient.bin
	expect_failure 403 run_aws s3 cp s3://people/AB/patient.bin -
	expect_failure AccessDenied run_aws s3 ls s3://people/A
	expect_failure AccessDenied run_aws s3 cp keys.toml s3://people/home/carol/x
	python3 -c 'import sys, urllib.request; assert len(urllib.request.urlopen(sys.argv[1]).read()) > 1000' "$(run_aws s3 presign s3://people/A/patient.bin)"
)

# With Coset's settings, each process also pins its ranges, so it can read a key that was overwritten.
coset put "$FIXTURES/large.bin" people/A/patient.bin
sign_in "$issuer" coset carol >carol.jwt
eval "$(coset gateway settings --endpoint "$AWS_ENDPOINT_URL" --role oncology --token-file carol.jwt --env-file carol.sh)"
run_aws s3 cp --quiet s3://people/A/patient.bin copy.bin
cmp copy.bin "$FIXTURES/large.bin"

printf '[[revoked]]\nperson = "%s#carol"\n' "$issuer" >>keys.toml
sleep 1 # The gateway reloads the file.
expect_failure revoked run_aws s3 ls s3://people/A/
list_readers() { coset admin audit-log --action read people/A/patient.bin | awk '{ print $3 }' | cut -d: -f2- | sort -u | xargs; }
for _ in $(seq 60); do list_readers | grep -q carol && break || sleep 1; done # The voters commit their records after they have answered.
test "$(list_readers)" = "$issuer#alice $issuer#carol"
coset admin audit-log --action write --person "$issuer#alice" people | grep home/alice/copy.bin
grep -q "\"person\":\"$issuer#alice\"" gateway.log

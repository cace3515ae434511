# The AWS SDK for JavaScript with its default settings, which are virtual-hosted under a host name.
aws-node - <<'END'
const assert = require("node:assert/strict"), dns = require("node:dns"), fs = require("node:fs");
const s3 = require("@aws-sdk/client-s3"), { Upload } = require("@aws-sdk/lib-storage"), { getSignedUrl } = require("@aws-sdk/s3-request-presigner");

// Not every resolver maps NAME.localhost to the loopback address.
const { lookup } = dns;
dns.lookup = (name, ...rest) => lookup("127.0.0.1", ...rest);

async function runChecks() {
  const client = new s3.S3Client({ region: "us-east-1", endpoint: process.env.AWS_ENDPOINT_URL.replace("127.0.0.1", "localhost") });
  const send = (name, input) => client.send(new s3[`${name}Command`]({ Bucket: "javascript", ...input }));
  const readObject = async (input) => Buffer.from(await (await send("GetObject", input)).Body.transformToByteArray());
  const path = `${process.env.FIXTURES}/large.bin`, large = fs.readFileSync(path);
  await send("CreateBucket");
  await send("PutObject", { Key: "genomes/a b+é", Body: Buffer.from("ACGT"), Metadata: { site: "Zürich" } });
  await send("PutObject", { Key: "stream", Body: fs.createReadStream(path) });
  await new Upload({ client, params: { Bucket: "javascript", Key: "parts", Body: fs.createReadStream(path) } }).done();
  await send("CopyObject", { Key: "copy", CopySource: "javascript/parts" });
  for (const Key of ["stream", "parts", "copy"]) assert.ok(large.equals(await readObject({ Key })), Key);
  assert.equal(String(await readObject({ Key: "genomes/a b+é", Range: "bytes=1-2" })), "CG");

  const url = await getSignedUrl(client, new s3.PutObjectCommand({ Bucket: "javascript", Key: "presigned" }));
  assert.equal(new URL(url).hostname, "javascript.localhost");
  assert.equal((await fetch(url, { method: "PUT", body: "TTTT" })).status, 200);
  assert.equal(String(await readObject({ Key: "presigned" })), "TTTT");

  const keys = (await send("ListObjectsV2")).Contents.map(({ Key }) => Key);
  assert.deepEqual(keys, ["copy", "genomes/a b+é", "parts", "presigned", "stream"]);
  await send("DeleteObjects", { Delete: { Objects: keys.map((Key) => ({ Key })) } });
  await send("DeleteBucket");
}
runChecks();
END

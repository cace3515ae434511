// An OpenID provider on a free loopback port. It writes its URL to the file in the first argument.
// Its development login accepts any password. A person's groups follow from the table below.
const { generateKeyPairSync } = require("node:crypto");
const { writeFileSync, renameSync } = require("node:fs");
const { createServer } = require("node:http");

const groups = { alice: ["oncology", "staff"], bob: ["staff"], carol: ["oncology"] };
const server = createServer().listen(0, "127.0.0.1", async () => {
  const { default: Provider } = await import(require.resolve("oidc-provider"));
  const issuer = `http://127.0.0.1:${server.address().port}`;
  const key = generateKeyPairSync("rsa", { modulusLength: 2048 }).privateKey.export({ format: "jwk" });
  const provider = new Provider(issuer, {
    clients: ["coset", "other-program"].map((id) => ({ client_id: id, client_secret: "secret", redirect_uris: [`${issuer}/done`] })),
    jwks: { keys: [key] },
    cookies: { keys: ["test"] },
    pkce: { required: () => false },
    claims: { openid: ["sub", "groups"] },
    conformIdTokenClaims: false,
    ttl: { IdToken: 3600 },
    findAccount: (_, id) => ({ accountId: id, claims: () => ({ sub: id, groups: groups[id] }) }),
  });
  server.on("request", provider.callback());
  writeFileSync(process.argv[2] + ".partial", issuer);
  renameSync(process.argv[2] + ".partial", process.argv[2]);
});

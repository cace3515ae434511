# A logout token signed in

**Found by** a tester (a model).

**Symptom.** A back-channel logout token, which a provider sends to every client, gave temporary keys for 8 hours.

**Cause.** go-oidc's `Verify` checks the signature, the issuer, the audience and the times, and nothing that tells one kind of JWT from another. It also leaves `azp` to its caller.

**Fix.** `checkIDToken` refuses a header `typ` other than JWT, the claim `events`, a claim `typ` or `token_use` that names another kind, and a missing `sub`. A token with several audiences needs `azp` (OpenID Connect Core, section 3.1.3.7). The label of the session keys changed, which ends the sessions that earlier gateways issued.

**Cost and what remains.** People sign in again after the upgrade. An access token that has the audience of the role and no mark of its kind equals an ID token.

**Tests.** `checkRefusedTokens` in `TestGateway`.

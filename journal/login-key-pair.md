# A key pair for viewer tokens

## Problem

Without a login service's keys, `fogrelay configure` copied `viewer_token_secret` to every site. With HS256 the key that
verifies also signs, and no rotation replaces it. A removed site could issue tokens for any account, for ever.

## Options

| Option | Verdict |
|---|---|
| Replace the secret in `rotate` | The login service has it too, and every token would end in the middle of a match |
| Let `keygen` write a private key to `viewer_token_secret` | Breaks each configuration that was written by hand, and each script that signs for `fogrelay up` |
| Accept both keys after the upgrade | The sites would keep the secret |
| `configure` generates an ES256 pair | Chosen. Servers already verified ES256 |

Switching an existing cluster silently would refuse all tokens of its login service at the next restart, so `configure`
fails until `viewer_tokens.algorithm` is set. `keys/machines.txt` tells such a cluster from new keys, also after a restore.

`fogrelay token viewer` signs with the private key while the public key's file exists, and `configure` removes that file when
the sites do not use it. Otherwise a return to HS256 would have produced tokens that no server accepts.

The cost is that of an [ES256 verification](viewer-token-verification.md) for each token, which every cluster with a login
service already has. `fogrelay up` runs on one machine, and keeps HS256.

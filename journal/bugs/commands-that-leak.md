# Five defaults of the commands gave away data or tokens

Status: fixed, but for what each row leaves

Found by: [rereading every caveat of the documents](../defaults.md), and trying each on bca937f. Each has a test in `access/commands.rs`, which failed before.

| how it showed | fix | what is left |
| --- | --- | --- |
| With `http_proxy` set, the token and the update for 127.0.0.1 went to the proxy. | `main` adds loopback to `NO_PROXY`, which covers commands, `SERVICE`, `LOAD` and contexts alike. reqwest's `no_proxy()` holds for a whole client, and a node's serves local and remote places. | A cluster on other machines is reached through the proxy, as asked. Two tests put their mock between a loader and its nodes in this way, and now say so with `NO_PROXY=<-loopback>`. |
| With `http://` in place of `https://`, the token crossed the network in clear before the request failed. | Beyond loopback, a command first asks `/health` without it. That costs one request, and only over plain HTTP. | Any answer counts, since a reverse proxy may hide `/health`. So does a proxy's error page. |
| New dumps had the mode 0644 and backups 0755, beside nodes' folders of 0700. | 0600 and 0700. | A file or folder that exists keeps its mode, which is the way to share one. |
| A protected cluster's backup was restored into one that anybody could read. | The manifest says whether reading took a token, and a public cluster then needs `--allow-public`. One on loopback without tokens does not count as public, or every drill would need the flag. We first read the policy from the layout, but clients get that without it; the node is now asked. | Older backups do not say. The field is outside the checksum, so that older versions can still restore. |
| A token that was revoked after a recovery worked again after `recover --undo`, which asked for no flag, since a revocation is no write. | The command compares the rights in each recovered folder with those that it puts back. It names them, and asks for `--roll-back`. | The operator must revoke them again. |

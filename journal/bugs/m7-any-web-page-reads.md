# M7: any web page could read a local cluster

Status: fixed

Found by: the review of bca937f that drew up the list of bugs.

**How it showed.** A cluster on loopback has no tokens, and answered every origin with `Access-Control-Allow-Origin: *`.

**Why narrowing that header is not enough.** CORS hides an answer, but the query still runs. A page can send one that is slow only if a guess is right, and time it. So the request is refused before it is parsed, unless its origin is in `http.allowed_origins`.

| a page's way in | what stops it |
| --- | --- |
| `fetch`, a form, a WebSocket | `Origin` is not ours. Another port of the same host, and `null`, are foreign too. |
| a script, an image, a frame, `fetch` with `no-cors` | These have no `Origin`, but `Sec-Fetch-Site`. |
| a window that it opens, or a link | The same. We first meant to allow links that a user clicks, but the opener can time the window, and one click lets it navigate several times. The workbench itself may be linked to, and runs no linked text. |
| `http://0.0.0.0:7878`, `http://[::ffff:127.0.0.1]:7878` | They reach loopback, but browsers send `Sec-Fetch-*` only to addresses that they count as local, and to HTTPS. A node on loopback now refuses these as a `Host`. |
| a name of its own that it points at us | `Host` was already checked without tokens. It now also is where tokens exist but `anonymous_role` lets everybody write. |
| an answer that is embedded, or opened as a page | Every response forbids that, by `Cross-Origin-Resource-Policy`, `Cross-Origin-Opener-Policy`, a content policy and `nosniff`. That is about 180 bytes; its cost was not timed. |

**A wrong turn.** The first version asked for the list wherever there was no token. That broke `anonymous_role = "read"`, whose documented purpose is a public endpoint. It stays open to every page.

**What remains.** A browser that sends no `Sec-Fetch-Site` can still have a page's `GET` run, and time it, though not see its answer. That is an old browser, or any browser towards a node that has been told to listen beyond loopback without TLS (`insecure = true`).

**Tests.** access: `origins::*`. `tests/clients/foreign_page.cjs` tries six ways from two origins in Chromium, and counts the refusals at the node.

**Attempts to break it.** On six processes, with curl: a foreign `Origin`, `Origin: null` and `Sec-Fetch-Site: same-site` each got a 403 from `/sparql`, `/store`, `/.well-known/void` and `/metrics`. `/health`, `/ready` and `/` answer, without a header that would let the page read them. Nothing was found.

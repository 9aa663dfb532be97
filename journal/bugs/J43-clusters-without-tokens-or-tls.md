# J43: what a cluster without tokens or TLS gives away

**Open.** Found by reading. Nothing was changed.

| part | state |
| --- | --- |
| A foreign page can run and time a query, from a browser without `Sec-Fetch-Site`. | Shown with such a browser's headers: `tests/known_bugs/J43-page-in-an-old-browser.py` is expected to fail. A page can drop its `Referer`, and a window that it opens sends just what the address bar does. So no header tells it from a sound request. Tokens close it. |
| Every local user is the administrator of a cluster on loopback without tokens. | That is what having no tokens means, and the manual says so. |
| `backup --files` sends the `AWS_` variables with or without TLS. | True by reading. They take the way of the admin's token. A node is reached in clear beyond loopback only with `insecure = true`, or through the operator's own proxy. |

# J43: what a cluster without tokens or TLS gives away

Found by reading. The first part is fixed.

| part | state |
| --- | --- |
| A foreign page can run and time a query, from a browser without `Sec-Fetch-Site`. | Fixed, as below. |
| Every local user is the administrator of a cluster on loopback without tokens. | That is what having no tokens means, and the manual says so. |
| `backup --files` sends the `AWS_` variables with or without TLS. | True by reading. They take the way of the admin's token. A node is reached in clear beyond loopback only with `insecure = true`, or through the operator's own proxy. |

## The foreign page

- **Cause.** A request with neither `Origin` nor `Sec-Fetch-Site` counted as a program's. A page can drop its `Referer`, and a window that it opens sends just what the address bar does.
- **Fix.** A page cannot hide that it runs in a browser, nor forge our `Referer`. So such a browser's request needs that header. A window gets a page with a link to its own URL, which may not be framed. A redirect would let the opener time the query again.
- **Tests.** access: `a_browser_without_sec_fetch_site_must_name_a_known_page`, and `fixed/J43-page-in-an-old-browser.py`. Chromium was also run against a name that it does not count as local. Four ways of a foreign page ran before, and now get a 403. The link and the workbench work.
- **Cost.** One click for a typed address, and a header for programs that pose as a browser in full.
- **Not covered.** The rule is only for requests without a token. It does not see a browser that has been set to hide its name or its languages.
- **Its independent test** found that Qt's programs got a 403, since they send `Mozilla/5.0` and a language by default. A language now counts only beside a name with a platform in brackets, which browsers have. The test is `a_program_with_the_default_headers_of_qt_is_no_browser`. The first test had used the bare name, and now has Firefox's.

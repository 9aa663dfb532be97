// A page from another origin, in a real browser, gets no request run by a cluster that has no tokens.

const assert = require("node:assert/strict");
const { once } = require("node:events");
const { createServer } = require("node:http");
const { launch } = require("./browser.cjs");

const WAYS = {
  fetch: (url) => void fetch(url).catch(() => {}),
  blindFetch: (url) => void fetch(url, { mode: "no-cors", referrerPolicy: "no-referrer" }).catch(() => {}),
  script: (src) => globalThis.add("script", { src }),
  image: (src) => globalThis.add("img", { src }),
  frame: (src) => globalThis.add("iframe", { src }),
  window: (url) => void globalThis.open(url),
};
const PAGE = "<body><script>add = (tag, it) => document.body.append(Object.assign(document.createElement(tag), it))</script>";

async function main(url) {
  const site = createServer((_, response) => response.setHeader("Content-Type", "text/html").end(PAGE));
  await once(site.listen(0, "127.0.0.1"), "listening");
  const browser = await launch();
  const page = await browser.newPage();
  // The page is not shown these statuses, so they are counted at the node.
  const refusals = async () => Number((await (await fetch(`${url}/metrics`)).text()).match(/"403"\} (\d+)/)?.[1] ?? 0);
  // The first is another site, and the second only another port.
  for (const host of ["localhost", "127.0.0.1"]) {
    await page.goto(`http://${host}:${site.address().port}`);
    for (const [name, send] of Object.entries(WAYS)) {
      const [before, deadline] = [await refusals(), Date.now() + 20_000];
      await page.evaluate(send, `${url}/sparql?query=ASK%7B%7D`);
      while ((await refusals()) === before) assert(Date.now() < deadline, `${name} from ${host} was not refused`);
    }
  }
  await browser.close();
  site.close();
}

main(process.argv[2]);

// What every part of the page uses: making elements, writing numbers, and asking the node.

export const byId = (id) => document.getElementById(id);

/** Children that are strings become text, never markup: they come from the store. */
export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children.flat(Infinity).filter((child) => child != null));
  return made;
}

export const span = (className, text) => element("span", { className }, text);

export function table(className, headings, rows) {
  const row = (tag, cells) => element("tr", {}, cells.map((cell) => element(tag, {}, cell)));
  return element("table", { className: `listing ${className}` }, row("th", headings), rows.map((cells) => row("td", cells)));
}

export function bar(part, whole) {
  const filled = element("div", {});
  filled.style.width = `${whole ? Math.min(100, (100 * part) / whole) : 0}%`;
  return element("div", { className: "bar" }, filled);
}

export const count = (number) => Math.round(number).toLocaleString("en");

export const several = (number, unit) => `${count(number)} ${unit}${number === 1 ? "" : "s"}`;

export function bytes(number) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(1, number)) / 10));
  return `${(number / 1024 ** power).toFixed(power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

export const currentToken = () => byId("token").value.trim();

const SILENT = "The node that serves this page does not answer. It may have stopped, so try again, or at another node's address.";

/** A refusal is thrown as an Error with the fields of its problem: `status`, `title`, `line` and `column`. */
export async function ask(path, { headers, ...options } = {}) {
  const token = currentToken();
  if (/[^ -~]/.test(token)) throw Object.assign(new Error("The token has a character that no token has, such as “…”. Paste all of it again."), { status: 401 });
  headers = { ...headers, ...(token && { Authorization: `Bearer ${token}` }) };
  // Without "omit", a 401 would make the browser ask for a password itself.
  // A redirect could turn a POST into a GET, whose answer is to another question.
  const response = await fetch(path, { ...options, headers, credentials: "omit", redirect: "error", referrerPolicy: "same-origin" })
    .catch((error) => Promise.reject(error instanceof TypeError ? new Error(SILENT) : error));
  if (response.ok) return response;
  const problem = await response.json().catch(() => ({ detail: response.statusText }));
  throw Object.assign(new Error(problem.detail), problem, { isRefused: response.headers.has("Hexad-Refused") });
}

export function sparql(text, { kind = "query", accept = "application/json", parameters = "", key, signal } = {}) {
  const headers = { "Content-Type": `application/sparql-${kind}`, Accept: accept };
  // A browser sends a POST again by itself, if a connection that it had kept closes before the answer.
  if (kind === "update") headers["Idempotency-Key"] = key;
  return ask(`sparql?${parameters}`, { method: "POST", headers, body: text, signal });
}

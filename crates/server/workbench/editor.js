// A text area with colours, completion, and a mark at the place of a syntax error.

import { byId, element, span } from "./page.js";
import { declaredIn, shorten, terms } from "./vocabulary.js";

const TOKEN = new RegExp(
  [
    /(?<comment>#.*)/,
    /(?<string>"""[^]*?"""|'''[^]*?'''|"(?:\\.|[^"\\\n])*"|'(?:\\.|[^'\\\n])*')/,
    /(?<iri><[^<>"{}\s]*>)/,
    /(?<variable>[?$][\p{L}\d_]+)/u,
    /(?<name>(?:\p{L}[\p{L}\d_-]*)?:[\p{L}\d_-]*)/u,
    /(?<number>\d+(?:\.\d+)?)/,
    /(?<word>\p{L}[\p{L}\d_]*)/u,
    /(?<other>\s+|[^])/,
  ].map((part) => part.source).join("|"),
  "gu",
);
const KEYWORDS = `SELECT DISTINCT CONSTRUCT DESCRIBE ASK WHERE PREFIX OPTIONAL FILTER EXISTS UNION MINUS GRAPH
  VALUES BIND GROUP HAVING ORDER LIMIT OFFSET COUNT INSERT DELETE DATA SERVICE`.split(/\s+/);
const UPDATE_WORDS = /^(INSERT|DELETE|WITH|LOAD|CLEAR|DROP|CREATE|COPY|MOVE|ADD)$/i;
const COMPLETIONS_MAX = 10;

const [area, coloured, list] = ["text", "coloured", "completions"].map(byId);
/** What is offered for the word that begins at `start`, and which of it is chosen. */
let offer = null;

const kindOf = (token) => Object.keys(token.groups).find((kind) => token.groups[kind] !== undefined);

export const text = () => area.value;

export function isUpdate() {
  const words = [...area.value.matchAll(TOKEN)].map((token) => token.groups.word).filter(Boolean);
  return UPDATE_WORDS.test(words.find((word) => !/^(PREFIX|BASE)$/i.test(word)) ?? "");
}

export function setText(value) {
  area.value = value;
  changed();
}

export function markMistake(line, column) {
  const lines = area.value.split("\n");
  const before = [...lines.slice(0, line - 1), [...(lines[line - 1] ?? "")].slice(0, column - 1).join("")];
  const at = before.join("\n").length;
  colour(Math.min(at, area.value.length - 1));
  area.focus();
  area.setSelectionRange(at, at);
}

/** Gives the element of the token that holds the offset `at`, which is marked unless `mark` is empty. */
function colour(at = -1, mark = "mistake") {
  const tokens = [...area.value.matchAll(TOKEN)];
  const spans = tokens.map((token) => span(kindOf(token), token[0]));
  const found = spans[tokens.findLastIndex((token) => token.index <= at)];
  if (mark) found?.classList.add(mark);
  coloured.replaceChildren(spans.reduce((all, one) => (all.append(one), all), new DocumentFragment()), "\n");
  coloured.scrollTop = area.scrollTop;
  return found;
}

function changed() {
  localStorage.setItem("text", area.value);
  colour();
  close();
}

function close() {
  offer = null;
  list.hidden = true;
}

function suggest(isAskedFor) {
  const before = area.value.slice(0, area.selectionStart);
  const last = [...before.matchAll(TOKEN)].at(-1);
  const word = last && /variable|name|word/.test(kindOf(last)) ? last[0] : "";
  if (word.length < 2 && !isAskedFor) return;
  const start = before.length - word.length;
  const declared = declaredIn(area.value);
  const wantsClass = /(\sa|rdf:type)\s+$/.test(before.slice(0, start));
  const plain = (kind) => (short) => ({ short, kind, declaration: "" });
  const candidates = [
    ...terms.filter(({ kind }) => !wantsClass || kind === "class")
      .map(({ iri, kind }) => ({ ...shorten(iri, declared), kind })),
    ...[...new Set(area.value.match(/\?\w+/g))].map(plain("variable")),
    ...KEYWORDS.map(plain("keyword")),
  ];
  const fits = ({ short }) => [short, short.split(/[:#/]/).at(-1)].some((it) => it.toLowerCase().startsWith(word.toLowerCase()));
  const choices = candidates.filter((it) => fits(it) && it.short !== word).slice(0, COMPLETIONS_MAX);
  if (!choices.length || (!isAskedFor && candidates.some((it) => it.short === word && it.kind !== "variable"))) return;
  offer = { start, choices, chosen: 0 };
  const frame = coloured.getBoundingClientRect();
  const place = [...(colour(before.length - 1, "")?.getClientRects() ?? [])].at(-1) ?? frame;
  list.style.left = `${place.left - frame.left}px`;
  list.style.top = `${place === frame ? 32 : place.bottom - frame.top + 4}px`;
  showOffer();
}

function showOffer() {
  const item = (choice, index) => {
    const onmousedown = (event) => (event.preventDefault(), accept(choice));
    const ariaSelected = String(index === offer.chosen);
    return element("li", { role: "option", ariaSelected, onmousedown }, span("", choice.short), span("faint", choice.kind));
  };
  list.replaceChildren(...offer.choices.map(item));
  list.hidden = false;
}

function accept({ short, declaration }) {
  area.setRangeText(`${short} `, offer.start, area.selectionStart, "end");
  area.setRangeText(declaration, 0, 0, "preserve");
  changed();
}

area.addEventListener("input", (event) => {
  changed();
  if (event.inputType === "insertText") suggest(false);
});
area.addEventListener("scroll", () => (coloured.scrollTop = area.scrollTop));
area.addEventListener("blur", close);
area.addEventListener("click", close);
area.addEventListener("keydown", (event) => {
  const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
  if (event.ctrlKey && event.key === " ") {
    suggest(true);
  } else if (offer && step) {
    offer.chosen = (offer.chosen + step + offer.choices.length) % offer.choices.length;
    showOffer();
  } else if (offer && ["Tab", "Enter"].includes(event.key) && !event.ctrlKey && !event.metaKey) {
    accept(offer.choices[offer.chosen]);
  } else {
    return close();
  }
  event.preventDefault();
});

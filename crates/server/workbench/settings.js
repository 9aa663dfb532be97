// The boxes above the editor. "All graphs", "Any order" and reasoning belong to one of its tabs, and are kept and shared with that
// tab's text. "Allow loss" belongs to the next run alone.

import { byId } from "./page.js";
import { ALL_GRAPHS, ANY_ORDER, select } from "./reading.js";

/** `allGraphs` is null until somebody has chosen. @typedef {{ allGraphs: boolean | null, anyOrder: boolean, infer: string }} Settings */

const [allGraphsBox, anyOrderBox, allowLossBox] =
  ["all-graphs", "any-order", "allow-loss"].map((id) => /** @type {HTMLInputElement} */ (byId(id)));
const inferList = /** @type {HTMLSelectElement} */ (byId("infer"));
/** The user's latest choice of "All graphs", with which new tabs begin. */
const LAST_CHOICE = "all-graphs";

/** @returns {Settings} */
const newSettings = () => ({ allGraphs: JSON.parse(localStorage.getItem(LAST_CHOICE) ?? "null"), anyOrder: false, infer: "" });

/** By YASGUI's tab. @type {WeakMap<object, Settings>} */
const byTab = new WeakMap();
let shown = newSettings();
/** Whether only named graphs have data, once the store has told. @type {boolean | undefined} */
let looksEmpty;
let onChange = () => {};
let guessing = new AbortController();

/** @type {(tab: object) => Settings} */
export const settingsOf = (tab) => {
  const settings = byTab.get(tab) ?? newSettings();
  byTab.set(tab, settings);
  return settings;
};

/** @param {() => void} listener */
export const onSettingsChange = (listener) => (onChange = listener);

/** For a tab that has been selected or edited. @param {object} tab @param {boolean} isUpdate */
export function showSettings(tab, isUpdate) {
  shown = settingsOf(tab);
  allowLossBox.checked = false;
  anyOrderBox.closest("label")?.toggleAttribute("hidden", isUpdate);
  allowLossBox.closest("label")?.toggleAttribute("hidden", !isUpdate);
  drawBoxes();
}

/** @param {Settings} settings */
export const readsAllGraphs = ({ allGraphs }) => allGraphs ?? looksEmpty;

function drawBoxes() {
  allGraphsBox.checked = readsAllGraphs(shown) ?? false;
  anyOrderBox.checked = shown.anyOrder;
  inferList.value = shown.infer;
}

allGraphsBox.onchange = () => {
  shown.allGraphs = allGraphsBox.checked;
  onChange();
  localStorage.setItem(LAST_CHOICE, `${allGraphsBox.checked}`);
};
anyOrderBox.onchange = () => {
  shown.anyOrder = anyOrderBox.checked;
  onChange();
};
inferList.onchange = () => {
  shown.infer = inferList.value;
  onChange();
};

export function takeAllowLoss() {
  const isTicked = allowLossBox.checked;
  allowLossBox.checked = false;
  return isTicked;
}

/** A store that cannot answer, or has no data yet, is asked again next time. */
async function guess() {
  const { signal } = guessing;
  const hasRows = async (/** @type {string} */ pattern) =>
    (await select(`SELECT * { ${pattern} } LIMIT 1`, signal, `timeout=10&${ANY_ORDER}`)).length > 0;
  if (await hasRows("?s ?p ?o")) looksEmpty = false;
  else if (await hasRows("GRAPH ?g { ?s ?p ?o }")) looksEmpty = true;
  drawBoxes();
}

/** For a new token. A failure is told when a query needs the guess. */
export function guessAnew() {
  guessing.abort();
  [guessing, looksEmpty] = [new AbortController(), undefined];
  drawBoxes();
  guess().catch(() => {});
}

/** @param {Settings} settings */
export const inferenceOf = ({ infer }) => infer && `infer=${infer}`;

/** @param {Settings} settings */
export const parametersOf = (settings) =>
  [readsAllGraphs(settings) && ALL_GRAPHS, settings.anyOrder && ANY_ORDER, inferenceOf(settings)].filter(Boolean).join("&");

/** No query runs before it is known which graphs it reads. A tab that has read all of them goes on doing so. @param {Settings} settings */
export async function settledParameters(settings) {
  if (readsAllGraphs(settings) === undefined) {
    await guess().catch((problem) => {
      if (settings.allGraphs !== null) return;
      problem.message += "\nThe query was not sent, since the page could not ask which graphs have data. Try again, or set “All graphs” yourself.";
      throw problem;
    });
  }
  if (settings.allGraphs === null && looksEmpty) {
    settings.allGraphs = true;
    onChange();
  }
  return parametersOf(settings);
}

/** What a link says of the settings. @param {Settings} settings */
export function toLink(settings) {
  const [allGraphs, { infer }] = [readsAllGraphs(settings), settings];
  return { ...(allGraphs !== undefined && { "all-graphs": `${allGraphs}` }), ...(settings.anyOrder && { order: "any" }), ...(infer && { infer }) };
}

/** @type {(address: URLSearchParams) => Partial<Settings>} */
export const fromLink = (address) => ({
  ...(address.has("all-graphs") && { allGraphs: address.get("all-graphs") === "true" }),
  anyOrder: address.get("order") === "any",
  infer: ["true", "relations"].find((value) => value === address.get("infer")) ?? "",
});

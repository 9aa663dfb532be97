// The boxes above the editor. "All graphs", "Any order" and reasoning belong to one of its tabs, and are kept and shared with that
// tab's text. "Allow loss" belongs to the next run alone.

import { byId } from "./page.js";
import { ALL_GRAPHS, ANY_ORDER, select } from "./reading.js";

/** `allGraphs` is null until somebody has chosen. @typedef {{ allGraphs: boolean | null, anyOrder: boolean, infer: string, axioms: string }} Settings */

const [allGraphsBox, anyOrderBox, allowLossBox, axiomsBox] =
  ["all-graphs", "any-order", "allow-loss", "axioms"].map((id) => /** @type {HTMLInputElement} */ (byId(id)));
const inferList = /** @type {HTMLSelectElement} */ (byId("infer"));
/** The user's latest choice of "All graphs", with which new tabs begin. */
const LAST_CHOICE = "all-graphs";

/** @returns {Settings} */
const newSettings = () => ({ allGraphs: JSON.parse(localStorage.getItem(LAST_CHOICE) ?? "null"), anyOrder: false, infer: "", axioms: "" });

/** The boxes keep no tab of their own, which could be another than the editor shows. @type {() => Settings} */
let shown = newSettings;
/** Whether only named graphs have data, once the store has told. @type {boolean | undefined} */
let looksEmpty;
let hasNamedGraphs = false;
let onChange = () => {};
let guessing = new AbortController();

/** They are in the tab's own record, which YASGUI passes on to a copy, and keeps to undo a close. @type {(tab: any) => Settings} */
export const settingsOf = (tab) => (tab.getPersistedJson().settings ??= newSettings());

/** @param {() => object | undefined} currentTab */
export const followTabs = (currentTab) => (shown = () => (currentTab() ? settingsOf(currentTab()) : newSettings()));

/** @param {() => void} listener */
export const onSettingsChange = (listener) => (onChange = listener);

/** For a tab that has been opened, selected or edited. @param {boolean} isUpdate */
export function showSettings(isUpdate) {
  allowLossBox.checked = false;
  anyOrderBox.closest("label")?.toggleAttribute("hidden", isUpdate);
  allowLossBox.closest("label")?.toggleAttribute("hidden", !isUpdate);
  drawBoxes();
}

/** @param {Settings} settings */
export const readsAllGraphs = ({ allGraphs }) => allGraphs ?? looksEmpty;

/** Whether nobody has chosen to leave out the data of named graphs. @param {Settings} settings */
export const missesNamedGraphs = ({ allGraphs }) => allGraphs === null && hasNamedGraphs;

/** A tab that has shown or read all graphs goes on doing so. @param {Settings} settings */
function keepGuess(settings) {
  if (settings.allGraphs !== null || !looksEmpty) return;
  settings.allGraphs = true;
  onChange();
}

function drawBoxes() {
  const settings = shown();
  keepGuess(settings);
  allGraphsBox.checked = readsAllGraphs(settings) ?? false;
  anyOrderBox.checked = settings.anyOrder;
  inferList.value = settings.infer;
  axiomsBox.value = settings.axioms;
  axiomsBox.hidden = !settings.infer;
}

/** @param {Partial<Settings>} change */
function choose(change) {
  Object.assign(shown(), change);
  onChange();
  drawBoxes();
}

allGraphsBox.onchange = () => {
  choose({ allGraphs: allGraphsBox.checked });
  localStorage.setItem(LAST_CHOICE, `${allGraphsBox.checked}`);
};
anyOrderBox.onchange = () => choose({ anyOrder: anyOrderBox.checked });
inferList.onchange = () => choose({ infer: inferList.value });
axiomsBox.oninput = () => choose({ axioms: axiomsBox.value });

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
  hasNamedGraphs = await hasRows("GRAPH ?g { ?s ?p ?o }");
  if (hasNamedGraphs) looksEmpty ??= true;
  drawBoxes();
}

/** For a new token. A failure is told when a query needs the guess. */
export function guessAnew() {
  guessing.abort();
  [guessing, looksEmpty, hasNamedGraphs] = [new AbortController(), undefined, false];
  drawBoxes();
  guess().catch(() => {});
}

/** @param {Settings} settings */
export function inferenceOf({ infer, axioms }) {
  const graphs = axioms.match(/[^\s<>]+/g) ?? [];
  return infer && `${new URLSearchParams([["infer", infer], ...graphs.map((graph) => ["axioms", graph])])}`;
}

/** @param {Settings} settings */
export const parametersOf = (settings) =>
  [readsAllGraphs(settings) && ALL_GRAPHS, settings.anyOrder && ANY_ORDER, inferenceOf(settings)].filter(Boolean).join("&");

/** No query runs before it is known which graphs it reads. @param {Settings} settings */
export async function settledParameters(settings) {
  if (readsAllGraphs(settings) === undefined) {
    await guess().catch((problem) => {
      if (settings.allGraphs !== null) return;
      problem.message += "\nThe query was not sent, since the page could not ask which graphs have data. Try again, or set “All graphs” yourself.";
      throw problem;
    });
  }
  keepGuess(settings);
  return parametersOf(settings);
}

/** What a link says of the settings. @param {Settings} settings */
export function toLink(settings) {
  const [allGraphs, { anyOrder, infer, axioms }] = [readsAllGraphs(settings), settings];
  const inference = infer && { infer, ...(axioms && { axioms }) };
  return { ...(allGraphs !== undefined && { "all-graphs": `${allGraphs}` }), ...(anyOrder && { order: "any" }), ...inference };
}

/** @type {(address: URLSearchParams) => Partial<Settings>} */
export const fromLink = (address) => ({
  ...(address.has("all-graphs") && { allGraphs: address.get("all-graphs") === "true" }),
  anyOrder: address.get("order") === "any",
  infer: ["true", "relations"].find((value) => value === address.get("infer")) ?? "",
  axioms: address.getAll("axioms").join(" "),
});

// The switch "All graphs". A shared link sets it for its window, and the user for all new ones too.

import { byId } from "./page.js";
import { ALL_GRAPHS, select } from "./reading.js";

export const SWITCH = "all-graphs";
const box = /** @type {HTMLInputElement} */ (byId(SWITCH));
const chosen = () => sessionStorage.getItem(SWITCH) ?? localStorage.getItem(SWITCH);
/** @type {Promise<void> | undefined} */
let guessing;

box.onchange = () => {
  sessionStorage.setItem(SWITCH, `${box.checked}`);
  localStorage.setItem(SWITCH, `${box.checked}`);
};

/** @param {boolean} isOn */
export function setSwitch(isOn) {
  box.checked = isOn;
  sessionStorage.setItem(SWITCH, `${isOn}`);
}

/** Until it has been chosen, it is on if the store would otherwise look empty. */
export function guessSwitch() {
  if (chosen() !== null) return setSwitch(chosen() === "true");
  const hasRows = async (/** @type {string} */ pattern) => (await select(`SELECT * { ${pattern} } LIMIT 1`, undefined, "timeout=10")).length > 0;
  const looksEmpty = async () => !(await hasRows("?s ?p ?o")) && hasRows("GRAPH ?g { ?s ?p ?o }");
  const own = looksEmpty().catch(() => false).then((guess) => {
    if (guessing !== own) return;
    if (sessionStorage.getItem(SWITCH) === null) box.checked = guess;
    guessing = undefined;
  });
  guessing = own;
}

export const shownParameter = () => (box.checked ? ALL_GRAPHS : "");

/** It waits until the switch will no longer move by itself, so that an answer agrees with it. */
export async function settledParameter() {
  while (guessing && sessionStorage.getItem(SWITCH) === null) await guessing;
  return shownParameter();
}

// Which runs of an update share an idempotency key, and so are applied once.
//
// An update is noted before it is sent, and until its outcome is known. The note is in the browser's storage, so it holds
// through a reload and in other windows. The tab has it too, so its promise holds if another has learnt the outcome.

/** @typedef {{ key: string, sentAtMs: number, sender: string }} Sending */

/** Runs that follow each other within the time of a double click are one wish. */
const DOUBLE_CLICK_MS = 500;
const KEY_LIFETIME_MS = 10 * 60 * 1000;

/** FNV-1a. If two texts should share a key, the node refuses the second. @param {string} text */
function fingerprint(text) {
  let hash = 0x811c9dc5;
  for (let index = 0; index < text.length; index++) hash = Math.imul(hash ^ text.charCodeAt(index), 0x01000193);
  return `${text.length}-${hash >>> 0}`;
}

/** @param {string} text */
const noteName = (text) => `hexad-update-${fingerprint(text)}`;

/** Whether it was sent, and no window has learnt what became of it. @param {string} text */
export const isInDoubt = (text) => localStorage.getItem(noteName(text)) !== null;

const LAST_COMMIT_NOTE = "hexad-last-commit";

/** @param {string} commit */
export function noteCommit(commit) {
  try {
    localStorage.setItem(LAST_COMMIT_NOTE, JSON.stringify({ commit, atMs: Date.now() }));
  } catch {
    // The storage is full, so a repeat is only said to be one.
  }
}

/**
 * Whether another update from this browser has committed after it. A note from before its first run may be of an earlier cluster.
 * @param {string} commit @param {number} sentAtMs
 */
export function isOvertaken(commit, sentAtMs) {
  const last = JSON.parse(localStorage.getItem(LAST_COMMIT_NOTE) ?? "null");
  return last?.atMs >= sentAtMs && Number(commit) < Number(last.commit);
}

/** The updates that one tab has sent. */
export class SentUpdates {
  /** @type {Map<string, Sending>} */
  #inDoubt = new Map();
  /** @type {{ name: string, atMs: number, sending: Sending } | undefined} */
  #last;
  /** @type {string | undefined} */
  #warnedKey;

  /** @param {string} name @returns {Sending | null} */
  #doubtful(name) {
    return this.#inDoubt.get(name) ?? JSON.parse(localStorage.getItem(name) ?? "null");
  }

  /** True, once, if `text` is in doubt and the node would not know its key. @param {string} text @param {string} token */
  needsWarning(text, token) {
    const sending = this.#doubtful(noteName(text));
    if (!sending || sending.key === this.#warnedKey) return false;
    if (Date.now() - sending.sentAtMs < KEY_LIFETIME_MS && sending.sender === fingerprint(token)) return false;
    this.#warnedKey = sending.key;
    return true;
  }

  /** Chooses the key for a run, which is in doubt until `settle` is called. @param {string} text @param {string} token */
  begin(text, token) {
    const [name, atMs] = [noteName(text), performance.now()];
    const doubtful = this.#doubtful(name);
    const earlier = doubtful ?? (this.#last?.name === name && atMs - this.#last.atMs < DOUBLE_CLICK_MS ? this.#last.sending : null);
    const sending = earlier ?? { key: crypto.getRandomValues(new Uint32Array(4)).join("-"), sentAtMs: Date.now(), sender: fingerprint(token) };
    const note = JSON.stringify(sending);
    this.#last = { name, atMs, sending };
    this.#inDoubt.set(name, sending);
    try {
      localStorage.setItem(name, note);
    } catch {
      // The storage is full, so only this tab knows the key.
    }
    const settle = () => {
      this.#inDoubt.delete(name);
      if (localStorage.getItem(name) === note) localStorage.removeItem(name);
    };
    return { key: sending.key, sentAtMs: sending.sentAtMs, isRepeat: Boolean(earlier), wasInDoubt: Boolean(doubtful), settle };
  }
}

// Which runs of an update share an idempotency key, and so are applied once.
//
// An update is noted before it is sent. The note is in the browser's storage, so it holds through a reload and in other windows,
// but only at this address. The tab has it too, so its promise holds if another has learnt the outcome.
// A commit goes into the note and stays a while, since the page that got the answer may have been on its way out.

/** @typedef {{ key: string, sentAtMs: number, sender: string, allowsLoss?: boolean, infer?: string, commit?: string, answeredAtMs?: number }} Sending */

/** Runs that follow each other within the time of a double click are one wish. */
const DOUBLE_CLICK_MS = 500;
const KEY_LIFETIME_MS = 10 * 60 * 1000;
const NOTE_PREFIX = "hexad-update-";

const IN_DOUBT =
  "The update may or may not have been committed. Run it again unchanged, at this address and within ten minutes, " +
  "and it is applied only once.\nA page at another node's address cannot tell that it is a repeat. There, first query whether it has been applied.";
const KEY_IS_VOID =
  "An earlier run may or may not have been committed, over ten minutes ago or with another token, " +
  "so another could apply it twice. Query whether it is there, and run it again if it is not.";
const STORAGE_IS_FULL =
  "The browser's storage is full, so after a reload this page cannot tell whether it was applied. Run it again to send it anyway.";

/** FNV-1a. If two texts should share a key, the node refuses the second. @param {string} text */
function fingerprint(text) {
  let hash = 0x811c9dc5;
  for (let index = 0; index < text.length; index++) hash = Math.imul(hash ^ text.charCodeAt(index), 0x01000193);
  return `${text.length}-${hash >>> 0}`;
}

/** @param {string} text */
const noteName = (text) => NOTE_PREFIX + fingerprint(text);

/** @param {string} name @returns {Sending | null} */
function readNote(name) {
  const note = JSON.parse(localStorage.getItem(name) ?? "null");
  return Date.now() - note?.answeredAtMs > KEY_LIFETIME_MS ? null : note;
}

/** False if the storage is full. @param {string} name @param {object} note */
function writeNote(name, note) {
  try {
    localStorage.setItem(name, JSON.stringify(note));
    return true;
  } catch {
    return false;
  }
}

function removeOldNotes() {
  for (const name of Object.keys(localStorage)) if (name.startsWith(NOTE_PREFIX) && !readNote(name)) localStorage.removeItem(name);
}

/** @param {Sending} sending */
const applied = ({ commit, answeredAtMs = 0 }) =>
  `This update was applied at ${new Date(answeredAtMs).toLocaleTimeString()}, as commit ${commit}.`;

/** @param {Sending} sending */
const doubtOf = ({ allowsLoss }) => (allowsLoss ? `${IN_DOUBT}\nTick “Allow loss” for the repeat too.` : IN_DOUBT);

/** What became of its last run, if that is recent or in doubt. @param {string} text */
export function earlierOutcome(text) {
  const note = readNote(noteName(text));
  return note && (note.commit ? applied(note) : doubtOf(note));
}

const LAST_COMMIT_NOTE = "hexad-last-commit";

/** If the storage is full, a repeat is only said to be one. @param {string} commit */
export const noteCommit = (commit) => writeNote(LAST_COMMIT_NOTE, { commit, atMs: Date.now() });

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
  /** The keys of the repeats after which it has said that another run applies the update anew. @type {Set<string>} */
  #told = new Set();
  /** @type {{ name: string, atMs: number, sending: Sending, allowsLoss: boolean } | undefined} */
  #last;
  /** The run that was held back last, and why. */
  #warned = "";
  #warnedAtMs = 0;

  /**
   * Chooses the key for a run, which is in doubt until `settle` is called. A run that might apply the update twice is first
   * held back once, with a `warning`.
   * @param {string} text @param {string} token @param {boolean} allowsLoss @param {string} infer
   */
  begin(text, token, allowsLoss, infer) {
    removeOldNotes();
    const [name, atMs, sender] = [noteName(text), performance.now(), fingerprint(token)];
    const stored = readNote(name);
    const doubtful = this.#inDoubt.get(name) ?? (stored?.commit ? null : stored);
    const twin = this.#last?.name === name && atMs - this.#last.atMs < DOUBLE_CLICK_MS ? this.#last : undefined;
    const earlier = doubtful ?? twin?.sending;
    const sending = earlier ?? { key: crypto.getRandomValues(new Uint32Array(4)).join("-"), sentAtMs: Date.now(), sender, allowsLoss, infer };

    let warning = "";
    if (doubtful && (Date.now() - doubtful.sentAtMs >= KEY_LIFETIME_MS || doubtful.sender !== sender)) warning = KEY_IS_VOID;
    else if (!earlier && stored && !this.#told.has(stored.key)) warning = `${applied(stored)} Run it again to apply it anew.`;
    // The second press of a pair has not read the warning.
    const isAnswered = () => this.#warned === name + warning && atMs - this.#warnedAtMs >= DOUBLE_CLICK_MS;
    if ((!warning || isAnswered()) && !writeNote(name, sending)) warning ||= STORAGE_IS_FULL;
    if (warning && !isAnswered()) {
      if (this.#warned !== name + warning) [this.#warned, this.#warnedAtMs] = [name + warning, atMs];
      return { warning };
    }

    this.#warned = "";
    this.#last = { name, atMs, sending, allowsLoss: (allowsLoss ||= twin?.allowsLoss ?? false) };
    this.#inDoubt.set(name, sending);
    /** Without a commit, it was refused. @param {string} [commit] */
    const settle = (commit) => {
      this.#inDoubt.delete(name);
      if (!commit) this.#last = undefined;
      else if (doubtful) this.#told.add(sending.key);
      if (readNote(name)?.key !== sending.key) return;
      if (commit) writeNote(name, { ...sending, commit, answeredAtMs: Date.now() });
      else localStorage.removeItem(name);
    };
    const { key, sentAtMs } = sending;
    const isSameRequest = allowsLoss === Boolean(sending.allowsLoss) && infer === (sending.infer ?? "");
    const run = { isRepeat: Boolean(earlier), wasInDoubt: Boolean(doubtful), isSameRequest };
    return { key, sentAtMs, ...run, allowsLoss, doubt: doubtOf(sending), settle };
  }
}

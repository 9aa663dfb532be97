// Which runs of an update share an idempotency key, and so are applied once.

/** Runs that follow each other within the time of a double click are one wish. */
const DOUBLE_CLICK_MS = 500;

/** The last update that one tab sent. */
export class LastUpdate {
  text = "";
  key = "";
  startedAtMs = -Infinity;
  /** Whether the page does not know if it was committed. */
  isInDoubt = false;

  /**
   * Chooses the `key` for a run of `text`.
   * @param {string} text
   * @returns {boolean} Whether this run repeats the last one.
   */
  begin(text) {
    const now = performance.now();
    const isRepeat = text === this.text && (this.isInDoubt || now - this.startedAtMs < DOUBLE_CLICK_MS);
    if (!isRepeat) this.key = crypto.getRandomValues(new Uint32Array(4)).join("-");
    Object.assign(this, { text, startedAtMs: now, isInDoubt: true });
    return isRepeat;
  }
}

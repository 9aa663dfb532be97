// Reads an answer of any length as it arrives, and keeps only as many rows as the table can sort without a pause.

export const ROWS_SHOWN_MAX = 10000;

/**
 * The node writes each row of JSON, and each triple, on a line of its own. `rows` is set if some were left out.
 * @param {Response} response
 * @returns {Promise<{ contentType: string, data: unknown, rows?: number }>}
 */
export async function readAnswer(response) {
  const contentType = response.headers.get("Content-Type") ?? "";
  const isJson = contentType.includes("json");
  // In JSON, the first line names the columns and the last closes the brackets.
  const [before, after] = isJson ? [1, 1] : [0, 0];
  const { lines, total } = await firstLines(response, before + ROWS_SHOWN_MAX + after);
  const rows = total > lines.length ? total - before - after : undefined;
  if (!isJson) return { contentType: "text/turtle", data: lines.join("\n") || "# No triples.", rows };
  const text = rows ? `${lines.slice(0, -after).join("").replace(/,$/, "")}]}}` : lines.join("");
  return { contentType, data: JSON.parse(text), rows };
}

/** @type {(response: Response, most: number) => Promise<{ lines: string[], total: number }>} */
const firstLines = async (response, most) => {
  const reader = (response.body ?? new Blob().stream()).pipeThrough(new TextDecoderStream()).getReader();
  /** @type {string[]} */
  const lines = [];
  let [total, unfinished] = [0, ""];
  for (let isDone = false; !isDone; ) {
    const { value = "\n", done } = await reader.read();
    const pieces = value.split("\n");
    pieces[0] = unfinished + pieces[0];
    unfinished = pieces.pop() ?? "";
    for (const line of pieces) if (line && total++ < most) lines.push(line);
    isDone = done;
    // Chunks that have arrived already would follow each other without a turn for the user.
    if (total > most) await new Promise(turn);
  }
  return { lines, total };
};

/** Unlike a timer, a message is not slowed in a hidden window. @param {(value: unknown) => void} resume */
function turn(resume) {
  const { port1, port2 } = new MessageChannel();
  port1.onmessage = (event) => (port1.close(), resume(event));
  port2.postMessage(null);
}

// Reads an answer of any length as it arrives. The rows of a long one go to a worker, so that the page never parses or sorts them.

import { LongAnswer } from "./long-answer.js";

/** YASGUI's table holds and sorts this many without a pause. */
export const ROWS_IN_PAGE_MAX = 2000;

/**
 * The node writes each row of JSON, and each triple, on a line of its own. If `long` is set, `data` has only the first rows.
 * @param {Response} response
 * @returns {Promise<{ contentType: string, data: unknown, long?: LongAnswer }>}
 */
export async function readAnswer(response) {
  const contentType = response.headers.get("Content-Type") ?? "";
  const isJson = contentType.includes("json");
  // In JSON, the first line names the columns and the last closes the brackets.
  const margin = isJson ? 1 : 0;
  /** @type {string[]} */
  let first = [];
  let long;
  try {
    for await (let lines of linesOf(response)) {
      if (!long) {
        first = first.concat(lines);
        if (first.length <= ROWS_IN_PAGE_MAX + 2 * margin) continue;
        [long, lines, first] = [new LongAnswer(), first.slice(margin), first.slice(0, margin + ROWS_IN_PAGE_MAX)];
      }
      // The wait is also the user's turn: chunks that have arrived already would follow each other without one.
      await long.add(lines.filter((line) => !line.startsWith("]")));
    }
    if (!isJson) return { contentType: "text/turtle", data: first.join("\n") || "# No triples.", long };
    return { contentType, data: JSON.parse(long ? `${first.join("").replace(/,$/, "")}]}}` : first.join("")), long };
  } catch (problem) {
    long?.close();
    throw problem;
  }
}

/** The whole lines of each chunk, without the empty ones. @param {Response} response */
async function* linesOf(response) {
  const reader = (response.body ?? new Blob().stream()).pipeThrough(new TextDecoderStream()).getReader();
  for (let [isDone, unfinished] = [false, ""]; !isDone; ) {
    const { value = "\n", done } = await reader.read();
    const lines = value.split("\n");
    lines[0] = unfinished + lines[0];
    [isDone, unfinished] = [done, lines.pop() ?? ""];
    yield lines.filter(Boolean);
  }
}

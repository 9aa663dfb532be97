// The order of ORDER BY, as strings that `<` compares. It follows the node's `sort_key`: by class, and then by value.

/** @typedef {import("./reading.js").Term} Term */

const XSD = "http://www.w3.org/2001/XMLSchema#";
const [BLANK, IRI, NUMBER, BOOLEAN, MOMENT, DURATION, STRING, UNKNOWN] = "abcdefgh";
const [NAN, NEGATIVE_INFINITY, NEGATIVE, ZERO, POSITIVE, INFINITY] = "abcdef";
/** Each from its least value to the first that is too large. @type {Map<string, number[]>} */
const INTEGER_RANGES = new Map([
  ["integer", [-Infinity, Infinity]],
  ["long", [-(2 ** 63), 2 ** 63]],
  ["int", [-(2 ** 31), 2 ** 31]],
  ["short", [-(2 ** 15), 2 ** 15]],
  ["byte", [-(2 ** 7), 2 ** 7]],
  ["unsignedLong", [0, 2 ** 64]],
  ["unsignedInt", [0, 2 ** 32]],
  ["unsignedShort", [0, 2 ** 16]],
  ["unsignedByte", [0, 2 ** 8]],
  ["nonNegativeInteger", [0, Infinity]],
  ["positiveInteger", [1, Infinity]],
  ["nonPositiveInteger", [-Infinity, 1]],
  ["negativeInteger", [-Infinity, 0]],
]);
const NUMERAL = /^([-+]?)(?=\.?\d)(\d*)(?:\.(\d*))?(?:[eE]([-+]?\d+))?$/;
const [YEAR, MONTH, DAY] = ["(?<year>-?\\d{4,})", "(?<month>0[1-9]|1[0-2])", "(?<day>\\d\\d)"];
const TIME = "(?<hour>[01]\\d|2[0-4]):(?<minute>[0-5]\\d):(?<second>[0-5]\\d)(?:\\.(?<fraction>\\d+))?";
/** In the order of their kinds. */
const MOMENTS = Object.entries({
  dateTime: `${YEAR}-${MONTH}-${DAY}T${TIME}`,
  date: `${YEAR}-${MONTH}-${DAY}`,
  time: TIME,
  gYearMonth: `${YEAR}-${MONTH}`,
  gYear: YEAR,
  gMonthDay: `--${MONTH}-${DAY}`,
  gMonth: `--${MONTH}`,
  gDay: `---${DAY}`,
}).map(([name, fields]) => ({ name, syntax: new RegExp(`^${fields}(?:Z|(?<zone>[-+]\\d\\d:\\d\\d))?$`) }));
const DURATION_SYNTAX = /^(-?)P(?=.)(?:(\d+)Y)?(?:(\d+)M)?(?:(\d+)D)?(?:T(?=.)(?:(\d+)H)?(?:(\d+)M)?(?:(\d+)(?:\.(\d+))?S)?)?$/;
/** The calendar repeats after 400 years. Durations are ordered by its mean month. */
const MONTH_SECONDS = 2_629_746n;

/** A literal that is not valid for its datatype comes last. @param {Term | undefined} term */
export function sortKey(term) {
  if (term?.value === undefined) return "";
  const { type, value, datatype, "xml:lang": language = "" } = term;
  if (type === "bnode" || type === "uri") return (type === "uri" ? IRI : BLANK) + byCodePoint(value);
  if (language || !datatype || datatype === `${XSD}string`) return `${STRING}${byCodePoint(value)}\0${language}`;
  const key = datatype.startsWith(XSD) && valueKey(value, datatype.slice(XSD.length));
  return key || UNKNOWN + byCodePoint(`${datatype}\0${value}`);
}

/** `<` compares UTF-16, whose surrogates belong after all other units. @param {string} text */
const byCodePoint = (text) =>
  text.replace(/[\ud800-\uffff]/g, (unit) => String.fromCharCode(unit.charCodeAt(0) + (unit < "\ue000" ? 0x2000 : -0x800)));

/** @param {string} value @param {string} name */
function valueKey(value, name) {
  const range = INTEGER_RANGES.get(name);
  if (range) return /^[-+]?\d+$/.test(value) && range[0] <= BigInt(value) && BigInt(value) < range[1] && NUMBER + numeralKey(value);
  if (name === "decimal") return NUMERAL.test(value) && !/e/i.test(value) && NUMBER + numeralKey(value);
  if (name === "double" || name === "float") return floatKey(value, name === "float" ? Math.fround : Number);
  if (name === "boolean") return /^(true|1|false|0)$/.test(value) && BOOLEAN + Number(/^[t1]/.test(value));
  if (["duration", "dayTimeDuration", "yearMonthDuration"].includes(name)) return durationKey(value);
  return momentKey(value, name === "dateTimeStamp" ? "dateTime" : name);
}

/** The sign, the place of the first digit, and the digits. @param {string} numeral */
function numeralKey(numeral) {
  const [, sign, whole, fraction = "", exponent = 0] = NUMERAL.exec(numeral) ?? [];
  const digits = (whole + fraction).replace(/^0+/, "");
  if (!digits) return ZERO;
  const magnitude = `${5e8 + digits.length - fraction.length + Number(exponent)}${digits.replace(/(?<!0)0+$/, "")}`;
  return sign === "-" ? `${NEGATIVE}${magnitude.replace(/\d/g, (digit) => `${9 - Number(digit)}`)}~` : POSITIVE + magnitude;
}

/** @param {string} value @param {(number: number) => number} round */
function floatKey(value, round) {
  if (value === "NaN") return NUMBER + NAN;
  if (!NUMERAL.test(value) && !/^[-+]?INF$/.test(value)) return false;
  const number = round(Number(value.replace("INF", "Infinity")));
  return NUMBER + (Number.isFinite(number) ? numeralKey(`${number}`) : number < 0 ? NEGATIVE_INFINITY : INFINITY);
}

/** @type {(seconds: bigint, fraction: string, sign?: string) => string} */
const secondsKey = (seconds, fraction, sign = "") =>
  numeralKey(`${sign}${seconds * 10n ** BigInt(fraction.length) + BigInt(fraction)}e-${fraction.length}`);

/** A time without a zone counts as UTC. @param {string} value @param {string} name */
function momentKey(value, name) {
  const kind = MOMENTS.findIndex((it) => it.name === name);
  const fields = MOMENTS[kind]?.syntax.exec(value)?.groups;
  if (!fields) return false;
  const { year = 1972, month = 1, day = 1, hour = 0, minute = 0, second = 0, fraction = "", zone = "+00:00" } = fields;
  // A Date cannot hold every year, so it gets one with the same calendar.
  const date = new Date(Date.UTC(2000 + Number(BigInt(year) % 400n), +month - 1, +day));
  if (date.getUTCDate() !== +day) return false;
  const zoneMinutes = 60 * Number(zone.slice(0, 3)) + Number(zone[0] + zone.slice(4));
  const seconds = date.setUTCHours(name === "time" ? +hour % 24 : +hour, +minute - zoneMinutes, +second) / 1000;
  return MOMENT + kind + secondsKey((BigInt(year) / 400n) * 400n * 12n * MONTH_SECONDS + BigInt(seconds), fraction);
}

/** @param {string} value */
function durationKey(value) {
  const [whole, sign, ...fields] = DURATION_SYNTAX.exec(value) ?? [];
  if (!whole) return false;
  const units = [12n * MONTH_SECONDS, MONTH_SECONDS, 86_400n, 3600n, 60n, 1n];
  const seconds = units.reduce((sum, unit, index) => sum + unit * BigInt(fields[index] ?? 0), 0n);
  return DURATION + secondsKey(seconds, fields[units.length] ?? "", sign);
}

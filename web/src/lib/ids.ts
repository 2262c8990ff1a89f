// Neither LogQL nor TraceQL can ask whether any field has a value, and the indexes know a value only together
// with its field's name. So the page guesses the names from some recent rows, and says which it has tried.
import type { Labels } from './format';

/** Besides the usual ones. */
const maxFields = 7;

/** Whether a text may be an id: one word, with a digit. */
export const mayBeID = (text: string) => /^(?=.*\d)[\w.:@/+=-]{4,200}$/.test(text);

const shape = (text: string) => text.replace(/[a-z0-9]+/gi, 'a');
const alike = (a: string, b: string) =>
  Math.abs(a.length - b.length) <= b.length / 4 && /\d/.test(a) === /\d/.test(b) && shape(a) === shape(b);

/** The fields likeliest to have a text as their value. The usual ones are tried even if no row of the sample has them. */
export function likelyFields(text: string, sample: Labels[], usual: string[]): string[] {
  const scores = new Map<string, number>();
  for (const [name, value] of sample.flatMap((row) => Object.entries(row))) {
    const resembles = mayBeID(text) ? 2 * Number(alike(value, text)) + Number(/id$/i.test(name)) : 0;
    const score = value === text ? 4 : resembles;
    if (score > (scores.get(name) ?? 0)) scores.set(name, score);
  }
  const ranked = [...scores].sort((a, b) => b[1] - a[1] || a[0].localeCompare(b[0])).map(([name]) => name);
  return [...new Set([...(/\s/.test(text) ? [] : usual), ...ranked.slice(0, maxFields)])];
}

/** What may be traces' ids in a text, such as a traceparent header, an address or a line. */
export function traceIDsIn(text: string): string[] {
  const found = text.toLowerCase().match(/(?<![0-9a-z])(?:[0-9a-f]{29,32}|[0-9a-f]{15,16})(?![0-9a-z])/g) ?? [];
  const uuid = /^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/i.test(text) ? [text.replaceAll('-', '')] : [];
  return [...new Set([...found, ...uuid])].sort((a, b) => b.length - a.length).slice(0, 3);
}

/** A sender of 64-bit ids logs them without the zeros that make them 128. */
export const unpadded = (id: string) => id.replace(/^0{16}(?=.{16}$)/, '');

const traceID = '([0-9a-f]{32}|[0-9a-f]{16})(?![0-9a-z])';
const tracesInLines = [
  // After its name, in logfmt or in flat or nested JSON.
  `trace(?:[_.-]?|"\\s*:\\s*\\{\\s*")id["'=:\\s]+${traceID}`,
  // Spring's [app,trace,span] and [trace-span], and a traceparent.
  `\\[(?:[^,[\\]]*,)?${traceID}[,-][0-9a-f]{16}[,\\]]`,
  `\\b00-${traceID}-[0-9a-f]{16}-0`,
].map((pattern) => new RegExp(pattern, 'i'));

/** The id of a line's trace. */
export function traceOf(fields: Labels, line: string): string | undefined {
  const field = Object.keys(fields).find((name) => /^trace[_.]?id$/i.test(name));
  return field ? fields[field] : tracesInLines.map((pattern) => pattern.exec(line)?.[1]).find(Boolean);
}

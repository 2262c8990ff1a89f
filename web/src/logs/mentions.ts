import { escapeRegExp, oneOf, quote } from '../lib/format';
import { likelyFields, mayBeID, unpadded } from '../lib/ids';
import type { Range } from '../lib/time';
import { newestFirst, queryLines } from './entries';

const sampleLines = 200;

const traceFields = ['trace_id', 'traceID', 'traceId'];
const requestFields = ['request_id', 'requestId', 'x_request_id'];

const isHexID = (text: string) => /^([0-9a-f]{15,16}|[0-9a-f]{29,32})$/i.test(text);

/** A trace's id as senders write it: in either case, and with or without the zeros that make it 64 or 128 bits. */
function spellings(id: string): string[] {
  const widths = [0, 16, 32].map((width) => id.replace(/^0+(?=.)/, '').padStart(width, '0'));
  return [id, ...widths.flatMap((text) => [text.toLowerCase(), text.toUpperCase()])];
}

/** The fields that a text is looked for in, each with the operator and value that match it. */
async function placesOf(query: string, text: string, range: Range, signal: AbortSignal) {
  const hex = isHexID(text);
  const usual = [...(hex ? traceFields : []), ...(hex && text.length === 16 ? ['span_id'] : []), ...requestFields];
  const sample = (await queryLines(query, range, sampleLines, signal)).map((entry) => entry.fields);
  return likelyFields(text, sample, usual).map((name) => ({
    name,
    matching: oneOf(hex && traceFields.includes(name) ? spellings(text) : [text]),
  }));
}

/**
 * The newest of a query's lines, or of those that have a text in the line or as a field's value. An `or` of the
 * places would read every line, so each has a query that the indexes can answer. No line matches two of them.
 * The lines that have an id only as part of a longer word come after the others, so that they cannot crowd those out.
 */
export async function findLines(query: string, text: string, range: Range, limit: number, signal: AbortSignal) {
  const places = text ? await placesOf(query, text, range, signal) : [];
  const id = unpadded(text);
  const texts = [...new Set(isHexID(text) ? [id, id.toLowerCase(), id.toUpperCase()] : [text])].map(quote);
  const containing = text ? `${query}\n|= ${texts.join(' or ')}` : query;
  const word = mayBeID(text) && !isHexID(text) && quote(`(^|[^[:alnum:]])${escapeRegExp(text)}($|[^[:alnum:]])`);
  const queries = [word ? `${containing} |~ ${word}` : containing];
  const partly = word ? [`${containing} !~ ${word}`] : [];
  let others = texts.map((one) => `!= ${one}`).join(' ');
  for (const { name, matching } of places) {
    queries.push(`${query}\n| ${name}${matching} ${others}`);
    others += ` | ${name}!${matching.replace(/^=~/, '~')}`;
  }
  const newestOf = async (some: string[]) =>
    newestFirst((await Promise.all(some.map((part) => queryLines(part, range, limit, signal)))).flat());
  const entries = (await Promise.all([queries, partly].map(newestOf))).flat().slice(0, limit);
  return { queries: [...queries, ...partly], fields: places.map((place) => place.name), entries };
}

export const searchedIn = (fields: string[]) => ['the text', ...fields].join(', ');

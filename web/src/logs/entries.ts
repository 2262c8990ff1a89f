import { getData } from '../lib/api';
import { seriesName, type Labels } from '../lib/format';
import { iso, type Range } from '../lib/time';
import { beforeRewriting } from './logql';

export interface Entry {
  /** The same in every answer. Only lines that are alike in everything share one. */
  id: string;
  nanoseconds: bigint;
  /** Unix milliseconds. */
  at: number;
  line: string;
  stream: Labels;
  /** The stream's labels, the metadata and what was parsed. */
  fields: Labels;
}

export interface Stream {
  stream: Labels;
  values: [string, string, { structuredMetadata?: Labels; parsed?: Labels }?][];
}

/** Every row has this metadata, which Pail derives when the row is written. */
export const levelLabel = 'detected_level';

/** Least severe first. */
export const levels = ['other', 'debug', 'info', 'warn', 'error'] as const;

export function levelOf(labels: Labels): (typeof levels)[number] {
  const text = labels[levelLabel] ?? '';
  if (/^(err|fatal|crit|alert|emerg|panic)/i.test(text)) return 'error';
  if (/^warn/i.test(text)) return 'warn';
  if (/^(info|notice)/i.test(text)) return 'info';
  return /^(debug|trace)/i.test(text) ? 'debug' : 'other';
}

export function entriesOf(streams: Stream[]): Entry[] {
  return streams.flatMap(({ stream, values }) =>
    values.map(([time, line, more]) => {
      const fields = { ...stream, ...more?.structuredMetadata, ...more?.parsed };
      const id = JSON.stringify([time, line, stream, more?.structuredMetadata]);
      return { id, nanoseconds: BigInt(time), at: Number(BigInt(time) / 1000000n), line, stream, fields };
    }),
  );
}

export const newestFirst = (entries: Entry[]) => entries.sort((a, b) => Number(b.nanoseconds - a.nanoseconds));

const askLines = async (args: Record<string, string | number>, signal: AbortSignal) =>
  entriesOf((await getData<{ result: Stream[] }>('loki/api/v1/query_range', args, signal)).result);

export async function queryLines(query: string, range: Range, limit: number, signal: AbortSignal): Promise<Entry[]> {
  return newestFirst(await askLines({ query, limit, start: iso(range.from), end: iso(range.to) }, signal));
}

const hour = 3600n * 10n ** 9n;

const mostOfOneTime = 5000;

const linesAt = (query: string, at: bigint, signal: AbortSignal) =>
  askLines({ query, limit: mostOfOneTime, start: `${at}`, end: `${at + 1n}`, direction: 'forward' }, signal);

/** A stream's lines of a time, and some on each side, oldest first. */
async function linesAround(stream: Labels, at: bigint, each: number, signal: AbortSignal): Promise<Entry[]> {
  const query = seriesName(stream);
  const [before, same, after] = await Promise.all([
    askLines({ query, limit: each, start: `${at > hour ? at - hour : 0}`, end: `${at}` }, signal),
    linesAt(query, at, signal),
    askLines({ query, limit: each, start: `${at + 1n}`, end: `${at + hour}`, direction: 'forward' }, signal),
  ]);
  const all = [...before.reverse(), ...same, ...after];
  // A selector also matches the streams that have more labels.
  const more = all.flatMap((entry) => Object.keys(entry.stream)).filter((name) => !Object.hasOwn(stream, name));
  return more.length
    ? linesAround({ ...stream, ...Object.fromEntries(more.map((name) => [name, ''])) }, at, each, signal)
    : all;
}

/** The stored lines from which a query may have made an entry. */
async function originsOf(query: string, entry: Entry, signal: AbortSignal): Promise<Entry[]> {
  if (beforeRewriting(query) === query) return [entry];
  const all = await linesAt(beforeRewriting(query), entry.nanoseconds, signal);
  const likeness = (other: Entry) =>
    Number(other.line === entry.line) +
    Object.keys(entry.fields).filter((name) => other.fields[name] === entry.fields[name]).length;
  const best = Math.max(...all.map(likeness));
  return all.filter((other) => likeness(other) === best);
}

/** The stored lines around one of a query's, oldest first, and the ids of those that it may be. */
export async function queryNeighbours(asked: string, entry: Entry, each: number, signal: AbortSignal) {
  const [origins, at] = [await originsOf(asked, entry, signal), entry.nanoseconds];
  if (new Set(origins.map((origin) => seriesName(origin.stream))).size !== 1) {
    throw new Error('The query rewrites this line so that its stream cannot be told.');
  }
  const [all, marked] = [await linesAround(origins[0].stream, at, each, signal), new Set(origins.map(({ id }) => id))];
  const [first, last] = [all.findIndex(({ id }) => marked.has(id)), all.findLastIndex(({ id }) => marked.has(id))];
  if (first < 0) throw new Error(`The line is not among the first ${mostOfOneTime} of its time.`);
  return { entries: all.slice(Math.max(first - each, 0), last + each + 1), marked };
}

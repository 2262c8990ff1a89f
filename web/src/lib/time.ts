import { route, update, type Params } from './route';
import { zone } from './store';

/** Unix milliseconds. */
export interface Range {
  from: number;
  to: number;
}

export const defaultFrom = 'now-15m';

const units: Record<string, number> = { s: 1e3, m: 6e4, h: 36e5, d: 864e5, w: 6048e5 };

/** Reads `now`, `now-5m` or a date. One without a zone is in the zone shown. NaN if it is none of them. */
export function parseTime(text: string, now = Date.now()): number {
  const relative = /^now(?:-(\d+)([smhdw]))?$/.exec(text);
  if (relative) return now - (relative[1] ? Number(relative[1]) * units[relative[2]] : 0);
  const date = /^(\d{4}-\d\d-\d\d)(?:[T ](\d\d:\d\d(?::\d\d(?:\.\d+)?)?))?(Z|[+-]\d\d:\d\d)?$/.exec(text);
  return date ? Date.parse(`${date[1]}T${date[2] ?? '00:00'}${date[3] ?? (zone.value ? 'Z' : '')}`) : NaN;
}

/** The range in the address, as of now. */
export function currentRange(): Range {
  const { from = defaultFrom, to = 'now' } = route.value.params;
  const now = Date.now();
  const range = { from: parseTime(from, now), to: parseTime(to, now) };
  if (!(range.from < range.to)) throw new Error(`"${from}" to "${to}" is not a time range. Choose another.`);
  return range;
}

export const iso = (ms: number) => new Date(ms).toISOString();
export const rangeParams = (r: Range): Params => ({ from: iso(Math.floor(r.from)), to: iso(Math.ceil(r.to)) });
export const setRange = (r: Range) => update(rangeParams(r));

/** The range of a link from something that happened between two moments. */
export const around = (from: number, to = from) => rangeParams({ from: from - 5 * units.m, to: to + 5 * units.m });

const steps = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10800, 21600, 43200];

/** Divides a range into at most about `points` round steps, in seconds. They stay put from one refresh to the next. */
export function grid(range: Range, points: number) {
  const least = (range.to - range.from) / 1000 / points;
  const step = steps.find((s) => s >= least) ?? Math.ceil(least / 86400) * 86400;
  const start = Math.floor(range.from / 1000 / step) * step;
  return { start, end: Math.floor(range.to / 1000 / step) * step, step };
}
export type Grid = ReturnType<typeof grid>;

/** A grid for counts of the step before each point: the points that end after the range begins, until they cover it. */
export function coveringGrid(range: Range, points: number): Grid {
  const { start, end, step } = grid(range, points);
  return { start: start + step, end: end + step, step };
}

/** `2027-01-04 10:09:20.805`, in the zone shown. */
export function stamp(ms: number): string {
  const shifted = new Date(ms - (zone.value ? 0 : new Date(ms).getTimezoneOffset() * units.m));
  return isNaN(shifted.getTime()) ? '' : shifted.toISOString().slice(0, 23).replace('T', ' ');
}

export const dateTime = (ms: number) => stamp(ms).slice(0, 19);

/** Like stamp, without the date if that is today's. */
export function clock(ms: number): string {
  const text = stamp(ms);
  return text.startsWith(stamp(Date.now()).slice(0, 10)) ? text.slice(11) : text;
}

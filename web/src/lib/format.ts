export type Labels = Record<string, string>;

const digits = (n: number, precision = 3) => String(Number(n.toPrecision(precision)));

function scaled(n: number, base: number, names: string[], precision?: number): string {
  const power = Math.min(Math.max(Math.floor(Math.log(Math.abs(n)) / Math.log(base)), 0), names.length - 1);
  return digits(n / base ** power, precision) + names[power];
}

const prefixes = ['', 'k', 'M', 'G', 'T', 'P'];

export function number(n: number | null | undefined): string {
  if (n == null) return '–';
  if (n !== 0 && (Math.abs(n) < 1e-4 || Math.abs(n) >= 1e18)) return n.toExponential(2);
  return isFinite(n) ? scaled(n, 1000, prefixes, 4) : String(n);
}

export const whole = (n: number) => Math.round(n).toLocaleString('en-US');

/** Like number, but with every digit of a large one. */
export const precise = (n: number | null | undefined) =>
  n && Math.abs(n) >= 1e4 && Math.abs(n) < 1e18 ? whole(n) : number(n);

/** An axis's ticks, with as many digits as tell them apart. */
export function ticksOf(ticks: number[]): string[] {
  const exponent = (n: number) => Math.floor(Math.log10(Math.abs(n)));
  const precision = Math.min(2 + Math.max(...ticks.map(exponent)) - exponent(ticks[1] - ticks[0]), 16);
  return ticks.map((n) => (precision > 4 ? scaled(n, 1000, prefixes, precision) : number(n)));
}

export const count = (n: number, one: string, many = `${one}s`) => `${whole(n)} ${n === 1 ? one : many}`;
export const bytes = (n: number) => scaled(n, 1024, [' B', ' KiB', ' MiB', ' GiB', ' TiB', ' PiB']);
export const perSecond = (n: number) => number(Number(n.toPrecision(3)));
export const percent = (share?: number) => (share === undefined ? '–' : `${digits(share * 100, share < 0.1 ? 2 : 3)}%`);
export const sum = (values: (number | null)[]) => values.reduce<number>((a, b) => a + (b ?? 0), 0);
export const dollars = (n: number) => n.toLocaleString('en-US', { style: 'currency', currency: 'USD' });

export function duration(seconds: number | null | undefined): string {
  if (seconds == null) return '–';
  if (seconds === 0) return '0';
  if (seconds < 1e-3) return `${digits(seconds * 1e6)} µs`;
  if (seconds < 1) return `${digits(seconds * 1e3)} ms`;
  if (seconds < 60) return `${digits(seconds)} s`;
  if (seconds < 3600) return `${digits(seconds / 60, 2)} min`;
  return seconds < 86400 ? `${digits(seconds / 3600, 2)} h` : `${digits(seconds / 86400)} d`;
}

export const ago = (ms: number) => `${duration(Math.max(1, Math.round((Date.now() - ms) / 1000)))} ago`;

/** A string as PromQL and LogQL write it. */
export const quote = (text: string) => JSON.stringify(text);
export const escapeRegExp = (text: string) => text.replace(/[.*+?^${}()|[\]\\]/g, '\\$&');

/** The operator and value of a matcher, in any of the three languages. `=` is cheaper, since it asks only one shard. */
export function oneOf(values: string[]): string {
  const distinct = [...new Set(values)];
  return distinct.length === 1 ? `=${quote(distinct[0])}` : `=~${quote(distinct.map(escapeRegExp).join('|'))}`;
}

/** A test of whether a name has each word of a filter, in either case. */
export function having(filter: string): (name: string) => boolean {
  const words = filter.toLowerCase().split(/\s+/);
  return (name) => words.every((word) => name.toLowerCase().includes(word));
}

export function seriesName({ __name__ = '', ...labels }: Labels): string {
  const pairs = Object.entries(labels).map(([name, value]) => `${name}=${quote(value)}`);
  return pairs.length || !__name__ ? `${__name__}{${pairs.join(', ')}}` : __name__;
}

// Each is legible on both themes. None is the red that means an error.
const palette = [
  '#2f8fa3',
  '#e08a2e',
  '#7c6fd6',
  '#4fa35a',
  '#cf6aa6',
  '#4a84dd',
  '#b3a02c',
  '#a8744f',
  '#38b2a0',
  '#8592a6',
];

export const color = (index: number) => palette[index % palette.length];

const stringOrComment = /"(?:[^"\\]|\\.)*"|`[^`]*`|#.*/g;

/** A query with its strings and comments blanked out, so that what is left is syntax. */
export const bare = (query: string) =>
  query.replace(stringOrComment, (text) => (text[0] === '#' ? ' ' : '_').repeat(text.length));

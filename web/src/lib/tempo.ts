// TraceQL, through Tempo's API.
import { get } from './api';
import { bare, seriesName, sum, type Labels } from './format';
import { timesOf, type Matrix } from './series';
import { iso, type Grid, type Range } from './time';

type Attributes = { key: string; value: Record<string, unknown> }[];

function textOf(value: Record<string, unknown>): string {
  const array = value.arrayValue as { values?: Record<string, unknown>[] } | undefined;
  return array ? `[${(array.values ?? []).map(textOf).join(', ')}]` : String(Object.values(value)[0]);
}

const labelsOf = (all: Attributes = []): Labels =>
  Object.fromEntries(all.map(({ key, value }) => [key, textOf(value)]));

interface RawSeries {
  labels: Attributes;
  value?: number;
  samples?: { timestampMs: string; value: number }[];
}

/** Like querySteps, for TraceQL's metrics. Each point is of the step that ends there. */
export async function spanSteps(q: string, range: Range, signal: AbortSignal, steps: Grid): Promise<Matrix> {
  const { start, end, step } = steps;
  // The node moves a range's points to multiples of the step, and a single point need not be at one.
  const [path, args] =
    start === end ? ['query', { start: end - step, end }] : ['query_range', { start, end, step: `${step}s` }];
  const answer = await get<{ series: RawSeries[] }>(`tempo/api/metrics/${path}`, { q, ...args }, signal);
  const times = timesOf(steps);
  const series = answer.series.map((raw) => {
    const labels = labelsOf(raw.labels);
    const points = new Map(raw.samples?.map((s) => [Number(s.timestampMs) / 1000, s.value]));
    const values = times.map((at) => Number(raw.value ?? points.get(at))).map((n) => (isFinite(n) ? n : null));
    return { labels, name: seriesName(labels), values };
  });
  return { range, step, times, series, notes: [] };
}

/** What a list says of a trace. Its start is in Unix milliseconds. */
export interface Summary {
  id: string;
  service: string;
  operation: string;
  start: number;
  seconds: number;
  services: string[];
  spans: number;
  failures: number;
  /** Whether `seconds` has been rounded down to milliseconds. */
  rounded?: boolean;
  /** What `select()` gives for the first few of the spans that match, and how many more match. */
  selected?: { spans: Labels[]; more: number };
}

interface RawMatch {
  traceID: string;
  rootServiceName: string;
  rootTraceName: string;
  startTimeUnixNano: string;
  durationMs: number;
  spanSets: { matched: number; spans: { name: string; attributes?: Attributes }[] }[];
  serviceStats: Record<string, { spanCount: number; errorCount: number }>;
}

const selectedSpans = 3;

function selectedOf({ spanSets }: RawMatch): Summary['selected'] {
  const shown = spanSets.flatMap((set) => set.spans).slice(0, selectedSpans);
  const spans = shown.map(({ name, attributes }) => ({ ...labelsOf(attributes), __name__: name }));
  return { spans, more: sum(spanSets.map((set) => set.matched)) - spans.length };
}

export async function matchTraces(q: string, range: Range, limit: number, signal: AbortSignal): Promise<Summary[]> {
  const selects = /\|\s*select\s*\(/.test(bare(q));
  const args = { q, limit, spss: selects ? selectedSpans : 1, start: iso(range.from), end: iso(range.to) };
  const { traces } = await get<{ traces: RawMatch[] }>('tempo/api/search', args, signal);
  return traces.map((t) => ({
    id: t.traceID,
    service: t.rootServiceName,
    operation: t.rootTraceName,
    start: Number(t.startTimeUnixNano) / 1e6,
    seconds: t.durationMs / 1000,
    rounded: true,
    selected: selects ? selectedOf(t) : undefined,
    services: Object.keys(t.serviceStats),
    spans: sum(Object.values(t.serviceStats).map((s) => s.spanCount)),
    failures: sum(Object.values(t.serviceStats).map((s) => s.errorCount)),
  }));
}

/** Whether a query's answer is series, rather than traces. */
export const measuresSpans = (query: string) => /\|\s*(rate|compare|\w+_over_time)\s*\(/.test(bare(query));

import { serviceOfJob } from '../lib/links';
import { metricSteps, valuesAt } from '../lib/series';
import type { Range } from '../lib/time';
import { few, type Service } from './directory';
import { jobsIn, judged, sourcesOf, type Scope, type Source } from './sources';

export interface Figures {
  source: Source;
  rate: number;
  /** The part of the rate whose outcome is known, and the part of that which has failed. */
  judged: number;
  errors: number;
  p99?: number;
}

/** A counter's rate needs some samples, whatever they cost. Spans and lines are each read, so many get less time. */
export const secondsOf = (view: Source['view'], crowded: boolean) => (crowded && view !== 'metrics' ? 60 : 300);

async function fromSource(source: Source, scope: Scope, range: Range, seconds: number, signal: AbortSignal) {
  const ask = (query?: string) => (query ? valuesAt(source.ask, query, range, seconds, signal) : []);
  const [traffic, failures, latency] = await Promise.all([
    ask(source.traffic(scope, seconds)),
    source.failures && ask(source.failures(scope, seconds)),
    ask(source.latency?.(scope, seconds, 0.99)),
  ]);
  const p99s = new Map(latency.map(({ labels, value }) => [source.serviceOf(labels), value]));
  const found = new Map<string, Figures>();
  for (const { labels, value } of traffic) {
    const name = source.serviceOf(labels);
    const figures = found.get(name) ?? { source, rate: 0, judged: 0, errors: 0, p99: p99s.get(name) };
    figures.rate += value;
    found.set(name, figures);
  }
  for (const { labels, value } of judged(source, failures ?? traffic)) {
    const figures = found.get(source.serviceOf(labels));
    if (!figures) continue;
    figures.judged += value;
    if (source.failed(labels)) figures.errors += value;
  }
  return found;
}

/** How many of each service's scraped instances are up and down. */
async function countInstances(services: Service[], scope: Scope, range: Range, signal: AbortSignal) {
  const counts = new Map<string, { up: number; down: number }>();
  if (scope?.every((service) => !service.jobs.length)) return counts;
  const names = new Map(services.flatMap(({ name, jobs }) => jobs.map((job) => [job, name])));
  const query = `count_values by (job) ("up", up{${jobsIn(scope)}})`;
  for (const { labels, value } of await valuesAt(metricSteps, query, range, 1, signal)) {
    const name = names.get(labels.job) ?? serviceOfJob(labels.job);
    const own = counts.get(name) ?? { up: 0, down: 0 };
    own[labels.up === '0' ? 'down' : 'up'] += value;
    counts.set(name, own);
  }
  return counts;
}

/**
 * Measures services at the end of a range, each by the best source that knows of it. A later source is asked only
 * about those that are left. If they are too many to name, it is asked about all.
 */
export async function measure(services: Service[], crowded: boolean, range: Range, signal: AbortSignal) {
  const notes: string[] = [];
  const without = (what: string) => (error: Error) => {
    notes.push(`The figures from ${what} are left out: ${error.message}`);
    return [];
  };
  const scopeOf = (some: Service[]) => (some.length > few ? undefined : some);
  const recent = { from: range.to - secondsOf('metrics', crowded) * 1000, to: range.to };
  const counting = countInstances(services, scopeOf(services), range, signal).catch(without('up'));
  const figures = new Map<string, Figures>();
  for (const source of await sourcesOf(scopeOf(services), recent, signal, services)) {
    const left = services.filter((service) => source.has(service) && !figures.has(service.name));
    if (!left.length) continue;
    const asking = fromSource(source, scopeOf(left), range, secondsOf(source.view, crowded), signal);
    for (const [name, own] of await asking.catch(without(source.name))) if (!figures.has(name)) figures.set(name, own);
  }
  return { figures, instances: new Map(await counting), notes };
}

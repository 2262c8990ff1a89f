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

const scopeOf = (some: Service[]) => (some.length > few ? undefined : some);

const without = (notes: string[], what: string) => (error: Error) => {
  notes.push(`The figures from ${what} are left out: ${error.message}`);
  return [];
};

/**
 * The services that a source is asked about. Spans may show failures that the request metrics do not count, as those
 * of a queue's consumer. Lines are no requests, and count only for a service that has nothing else.
 */
const askedOf = (source: Source, services: Service[], known: Map<string, unknown>) =>
  services.filter((service) => source.has(service) && (source.unit === 'requests' || !known.has(service.name)));

/**
 * Measures services at the end of a range, each by the best source that knows of it. The share that fails is the most
 * failures of any source over the most requests of any, since traces may be sampled. If the services are too many to
 * name, a source is asked about all.
 */
export async function measure(services: Service[], crowded: boolean, range: Range, signal: AbortSignal) {
  const notes: string[] = [];
  const recent = { from: range.to - secondsOf('metrics', crowded) * 1000, to: range.to };
  const counting = countInstances(services, scopeOf(services), range, signal).catch(without(notes, 'up'));
  const figures = new Map<string, Figures>();
  for (const source of await sourcesOf(scopeOf(services), recent, signal, services)) {
    const asked = askedOf(source, services, figures);
    if (!asked.length) continue;
    const asking = fromSource(source, scopeOf(asked), range, secondsOf(source.view, crowded), signal);
    for (const [name, own] of await asking.catch(without(notes, source.name))) {
      const better = figures.get(name);
      if (!better) {
        figures.set(name, own);
      } else if (source.unit === 'requests' && own.errors > better.errors) {
        better.errors = own.errors;
        better.judged = Math.max(better.judged, own.judged);
      }
    }
  }
  return { figures, instances: new Map(await counting), notes };
}

/** Counts each service's failures in all of a range, by the source that has the most. */
export async function countFailures(services: Service[], range: Range, signal: AbortSignal) {
  const notes: string[] = [];
  const seconds = Math.ceil((range.to - range.from) / 1000);
  const failures = new Map<string, number>();
  for (const source of await sourcesOf(scopeOf(services), range, signal, services)) {
    const asked = askedOf(source, services, failures);
    if (!asked.length) continue;
    const query = (source.onlyFailures ?? source.failures ?? source.traffic)(scopeOf(asked), seconds);
    const rates = await valuesAt(source.ask, query, range, seconds, signal).catch((error: Error) => {
      without(notes, source.name)(error);
    });
    if (!rates) continue;
    // No span has failed, unless the answer says so.
    const own = new Map(source.onlyFailures ? asked.map(({ name }) => [name, 0]) : []);
    for (const { labels, value } of judged(source, rates)) {
      const name = source.serviceOf(labels);
      own.set(name, (own.get(name) ?? 0) + (source.failed(labels) ? value * seconds : 0));
    }
    for (const { name } of asked.filter(({ name }) => own.has(name))) {
      failures.set(name, Math.max(failures.get(name) ?? 0, Math.round(own.get(name)!)));
    }
  }
  return { failures, notes };
}

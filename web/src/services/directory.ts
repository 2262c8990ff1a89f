// Which services there are. The three lists come from indexes, and not from the rows.
import { getData } from '../lib/api';
import { quote } from '../lib/format';
import { serviceOfJob } from '../lib/links';
import { iso, type Range } from '../lib/time';

export interface Service {
  name: string;
  /** The values of `job` in its metrics. */
  jobs: string[];
  logs: boolean;
  traces: boolean;
}

/** Up to this many services, the page asks about all at once. Beyond it, only the user's click does. */
export const few = 100;

/** The names that a job alone does not give. */
export const slashed = (names: string[]) => names.filter((name) => name.includes('/'));

const names = async (...request: Parameters<typeof getData>) => (await getData<string[] | null>(...request)) ?? [];

export const tracedServices = ({ from, to }: Range, signal: AbortSignal) =>
  names('api/services', { start: from * 1000, end: to * 1000 }, signal);

/** The values of a metrics' label, in all series or those of a selector. */
export const labelValues = (label: string, { from, to }: Range, signal: AbortSignal, selector?: string) =>
  names(`api/v1/label/${label}/values`, { start: from / 1000, end: to / 1000, 'match[]': selector }, signal);

/**
 * The services of a time, in order of name: all, or at least those whose names match a regular expression. If a
 * signal cannot be read, the notes say so.
 */
export async function listServices(range: Range, signal: AbortSignal, pattern?: string) {
  const query = pattern && `{service_name=~${quote(`(.*/)?${pattern}`)}}`;
  const lists = await Promise.allSettled([
    labelValues('job', range, signal, pattern && `{job=~${quote(`(.*/)?${pattern}`)}}`),
    names('loki/api/v1/label/service_name/values', { query, start: iso(range.from), end: iso(range.to) }, signal),
    tracedServices(range, signal),
  ]);
  const [jobs, logged, traced] = lists.map((list) => (list.status === 'fulfilled' ? list.value : []));
  const byName = new Map<string, Service>();
  const named = (name: string) => {
    if (!byName.has(name)) byName.set(name, { name, jobs: [], logs: false, traces: false });
    return byName.get(name)!;
  };
  const known = slashed([...logged, ...traced]);
  for (const job of jobs) named(serviceOfJob(job, known)).jobs.push(job);
  for (const name of logged) named(name).logs = true;
  for (const name of traced) named(name).traces = true;
  const notes = lists.flatMap((list, i) => {
    if (list.status === 'fulfilled') return [];
    if (!byName.size) throw list.reason;
    return [`The ${['metrics', 'logs', 'traces'][i]} are left out: ${list.reason.message}`];
  });
  return { services: [...byName.keys()].sort().map(named), notes };
}

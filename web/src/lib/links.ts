// The ways from one signal to another. They meet at a service's name and a trace's id.
import { escapeRegExp, quote, type Labels } from './format';
import { unpadded } from './ids';
import { href, type Params } from './route';
import { around } from './time';

/** The names that a job's service may have, longest first. OTLP's job is `namespace/service`, or `service`. */
export const namesInJob = (job: string) => [
  job,
  ...[...job.matchAll(/\/(?=.)/g)].map(({ index }) => job.slice(index + 1)),
];

/** Only the services that are known from logs or traces tell whether a slash is part of the name. */
export const serviceOfJob = (job: string, known: string[] = []) =>
  namesInJob(job).find((name, i, all) => i === all.length - 1 || known.includes(name))!;

export const serviceOf = (labels: Labels): string | undefined =>
  labels.service_name ?? labels.service ?? (labels.job && serviceOfJob(labels.job));

export const jobMatcher = (...services: string[]) => `job=~${quote(`(.*/)?(${services.map(escapeRegExp).join('|')})`)}`;

export const service = (name: string, range?: Params) => href('service', { name, ...range });
export const serviceMetrics = (service: string, range?: Params) => href('metrics', { service, ...range });
export const serviceTraces = (service: string, range?: Params) => href('traces', { service, ...range });
export const serviceLogs = (service: string, range?: Params) =>
  href('logs', { q: `{service_name=${quote(service)}}`, ...range });

export const trace = (id: string, span?: string) => href(`trace/${encodeURIComponent(id)}`, { span });

/** The lines that have a trace's id, of one service or of any: one that sends no spans may still log it. */
export function traceLogs(of: { id: string; start: number; duration: number }, service?: string): string {
  const find = unpadded(of.id.padStart(32, '0'));
  const q = service ? `{service_name=${quote(service)}}` : '{}';
  return href('logs', { q, find, ...around(of.start / 1000, (of.start + of.duration) / 1000) });
}

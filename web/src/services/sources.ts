// Where a service's rate, errors and latency can come from. Metrics are best: they are the cheapest to read, and count
// every request where traces may be sampled. Logs can tell only of lines.
import { escapeRegExp, oneOf, quote, type Labels } from '../lib/format';
import { jobMatcher, serviceOfJob } from '../lib/links';
import { logSteps, metricSteps, type Steps } from '../lib/series';
import { spanSteps } from '../lib/tempo';
import type { Range } from '../lib/time';
import { levelLabel, levelOf } from '../logs/entries';
import { few, labelValues, slashed, type Service } from './directory';

/** Some services, or all. */
export type Scope = Service[] | undefined;

export interface Source {
  /** The view that runs its queries. */
  view: 'metrics' | 'traces' | 'logs';
  name: string;
  unit: 'requests' | 'lines';
  ask: Steps;
  has: (service: Service) => boolean;
  /** A query of the rates by service and outcome, each over some seconds. */
  traffic: (scope: Scope, seconds: number) => string;
  /** Like traffic, for the share that fails. It is absent where traffic tells all that is known of that. */
  failures?: Source['traffic'];
  /** Like failures, but it may leave out what has not failed, and so read less. */
  onlyFailures?: Source['traffic'];
  /** A query of a quantile by service, in seconds. */
  latency?: (scope: Scope, seconds: number, quantile: number) => string;
  serviceOf: (labels: Labels) => string;
  /** Undefined if the labels do not tell. */
  failed: (labels: Labels) => boolean | undefined;
}

/** Leaves out the traffic of metrics that do not tell failures apart. */
export function judged<T extends { labels: Labels }>(source: Source, traffic: T[]): T[] {
  const metricOf = ({ labels }: T) => `${labels.part} ${labels.job}`;
  const telling = new Set(traffic.filter(({ labels }) => source.failed(labels) !== undefined).map(metricOf));
  return traffic.filter((series) => telling.has(metricOf(series)));
}

const namesOf = (services: Service[]) => services.map((service) => service.name);

export function jobsIn(scope: Scope): string {
  if (!scope) return 'job!=""';
  const jobs = scope.flatMap((service) => service.jobs);
  // Services that run in many namespaces have more jobs than an address can hold.
  return jobs.length > few ? jobMatcher(...namesOf(scope)) : `job${oneOf(jobs)}`;
}

/** The usual names of servers' histograms, and of counters that go with them. */
const conventions = [
  { histogram: 'http_server_request_duration_seconds' },
  { histogram: 'http_server_duration_milliseconds' },
  { histogram: 'http_server_requests_seconds' },
  { histogram: 'http_request_duration_seconds', counter: 'http_requests_total' },
  { histogram: 'rpc_server_duration_milliseconds' },
  { histogram: 'grpc_server_handling_seconds', counter: 'grpc_server_handled_total' },
];
const httpStatuses = ['http_response_status_code', 'http_status_code', 'status_code', 'status', 'code'];
const grpcStatuses = ['rpc_grpc_status_code', 'grpc_code'];
const grpcFaults = /^(2|4|12|13|14|15|Unknown|DeadlineExceeded|Unimplemented|Internal|Unavailable|DataLoss)$/;

function serverFailed(labels: Labels): boolean | undefined {
  const [http, grpc] = [httpStatuses, grpcStatuses].map((names) => names.map((name) => labels[name]).find(Boolean));
  if (grpc) return grpcFaults.test(grpc);
  return http ? /^(5|err|fail)/i.test(http) : labels.error_type ? true : undefined;
}

const outcomes = [...httpStatuses, ...grpcStatuses, 'error_type'];

/** Those of a query's series that have any of these labels. */
const withOutcome = (query: string) =>
  `label_join(${query}, "outcome", "", ${outcomes.map(quote).join(', ')}) unless on (outcome) vector(0)`;

const rate = (metric: string, scope: Scope, seconds: number) => `rate(${metric}{${jobsIn(scope)}}[${seconds}s])`;

/** The series of several queries, told apart by the label `part`. */
const parts = (queries: string[]) =>
  queries.length === 1
    ? queries[0]
    : queries.map((query, i) => `label_replace(${query}, "part", "${i}", "", "")`).join(' or ');

/**
 * An instance may count one protocol's requests in several metrics, so at each time only its busiest is taken. Of those
 * that are about as busy, that is the first. With `told`, only the requests that state their outcome make one busy.
 */
function protocolTraffic(names: string[], told: boolean, scope: Scope, seconds: number): string {
  const rates = names.map((name) =>
    // A histogram's bare name is that of a native one.
    conventions.some((c) => c.histogram === name)
      ? `histogram_count(${rate(name, scope, seconds)})`
      : rate(name, scope, seconds),
  );
  const weighed = parts(rates.map((one, i) => `${one} * ${100 - 2 * i}`));
  const busiest = `topk by (job, instance) (1, sum by (job, instance, part) (${told ? withOutcome(weighed) : weighed}))`;
  const taken = rates.length === 1 ? rates[0] : `(${parts(rates)}) and on (job, instance, part) ${busiest}`;
  return `sum by (job, ${outcomes.join(', ')}) (${taken})`;
}

function quantileOf(buckets: string, known: string[], scope: Scope, seconds: number, quantile: number): string {
  const byJob = `sum by (job, le) (${rate(buckets, scope, seconds)})`;
  // A service may have a job in each of several namespaces, and quantiles cannot be added afterwards.
  const joined = scope?.every((service) => service.jobs.length === 1)
    ? byJob
    : `sum by (service, le) (label_replace(${byJob}, "service", "$1", "job", ${quote(`(?:.*?/)??(${[...known.map(escapeRegExp), '[^/]+/?'].join('|')})`)}))`;
  return `histogram_quantile(${quantile}, ${joined})${buckets.includes('_milliseconds') ? ' / 1000' : ''}`;
}

/** One source for all of the request metrics that are stored. Its latency is that of the slowest. */
function metricSource(stored: string[], known: string[]): Source[] {
  const isStored = (name: string) => stored.includes(name);
  const counts = conventions.flatMap(({ histogram: h, counter = '' }) => [counter, `${h}_count`, h]).filter(isStored);
  const buckets = conventions.flatMap(({ histogram: h }) => [`${h}_bucket`, h]).filter(isStored);
  const protocols = [true, false]
    .map((http) => counts.filter((name) => name.startsWith('http') === http))
    .filter((names) => names.length);
  const latency: Source['latency'] = (...args) =>
    `max by (job, service) (${parts(buckets.map((name) => quantileOf(name, known, ...args)))})`;
  const traffic =
    (told: boolean): Source['traffic'] =>
    (...args) =>
      parts(protocols.map((names) => protocolTraffic(names, told, ...args)));
  if (!counts.length) return [];
  return [
    {
      view: 'metrics',
      name: counts.join(', '),
      unit: 'requests',
      ask: metricSteps,
      has: (service) => service.jobs.length > 0,
      traffic: traffic(false),
      failures: protocols.length < counts.length ? traffic(true) : undefined,
      latency: buckets.length ? latency : undefined,
      serviceOf: (labels) => labels.service ?? serviceOfJob(labels.job, known),
      failed: serverFailed,
    },
  ];
}

const spanService = 'resource.service.name';

/** The spans in which services take a request. */
const requests = (scope: Scope, condition = '') =>
  `{ ${scope ? `${spanService}${oneOf(namesOf(scope))} && ` : ''}(kind=server || kind=consumer || span:parentID=nil)${condition} }`;

const spans: Source = {
  view: 'traces',
  name: 'server, consumer and root spans',
  unit: 'requests',
  ask: spanSteps,
  has: (service) => service.traces,
  traffic: (scope) => `${requests(scope)} | rate() by (${spanService}, status)`,
  onlyFailures: (scope) => `${requests(scope, ' && status=error')} | rate() by (${spanService}, status)`,
  latency: (scope, _, quantile) => `${requests(scope)} | quantile_over_time(duration, ${quantile}) by (${spanService})`,
  serviceOf: (labels) => labels[spanService],
  failed: (labels) => labels.status === 'error',
};

const lines: Source = {
  view: 'logs',
  name: 'lines and their levels',
  unit: 'lines',
  ask: logSteps,
  has: (service) => service.logs,
  traffic: (scope, seconds) =>
    `sum by (service_name, ${levelLabel}) (rate({${scope ? `service_name${oneOf(namesOf(scope))}` : ''}} [${seconds}s]))`,
  serviceOf: (labels) => labels.service_name,
  failed: (labels) => levelOf(labels) === 'error',
};

/** The sources that may know of some services, best first. */
export async function sourcesOf(
  scope: Scope,
  range: Range,
  signal: AbortSignal,
  services = scope ?? [],
): Promise<Source[]> {
  const known = conventions.flatMap(({ histogram: h, counter = h }) => [h, `${h}_count`, `${h}_bucket`, counter]);
  const selector = `{__name__${oneOf(known)}, ${jobsIn(scope)}}`;
  const none = scope?.every((service) => !service.jobs.length);
  const stored = none ? [] : await labelValues('__name__', range, signal, selector);
  const all = [...metricSource(stored, slashed(namesOf(services))), spans, lines];
  return all.filter((source) => !scope || scope.some(source.has));
}

import type { Labels } from '../lib/format';
import { namesInJob, service as serviceLink, serviceLogs, serviceOf, serviceTraces } from '../lib/links';
import { useLoad } from '../lib/load';
import { href, type Params } from '../lib/route';
import { currentRange } from '../lib/time';
import { listServices, type Service } from '../services/directory';

/** The names that some labels may give their service, likeliest first. */
const candidates = ({ service_name, service, job }: Labels) =>
  service_name ? [service_name] : [...new Set([service, ...(job ? namesInJob(job) : [])])].filter(Boolean);

/** The services by name, as far as Related needs them to choose for some labels. It is undefined until they are known. */
export function useServicesFor(all: Labels[], range = currentRange): Map<string, Service> | undefined {
  const needed = all.some((labels) => candidates(labels).length > 1);
  const list = async (signal: AbortSignal) =>
    new Map((await listServices(range(), signal)).services.map((s) => [s.name, s]));
  const { data, error } = useLoad(needed && list, [needed]);
  return data ?? (needed && !error ? undefined : new Map());
}

interface Props {
  labels: Labels;
  services?: Map<string, Service>;
  range?: Params;
  /** The query of the lines in question, if that is known. */
  logs?: string;
}

/** Links to the service that some labels name, and to its logs and traces. */
export function Related({ labels, services, range, logs }: Props) {
  const having = (signal: 'logs' | 'traces') => candidates(labels).find((name) => services?.get(name)?.[signal]);
  const service = services && (having('logs') ?? having('traces') ?? serviceOf(labels));
  const lines = logs ? href('logs', { q: logs, ...range }) : service && serviceLogs(service, range);
  return lines ? (
    <span class="links">
      {service && <a href={serviceLink(service, range)}>Service</a>}
      <a href={lines}>Logs</a>
      {service && <a href={serviceTraces(having('traces') ?? service, range)}>Traces</a>}
    </span>
  ) : null;
}

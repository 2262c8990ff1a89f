import { getData } from '../lib/api';
import type { Params } from '../lib/route';
import type { Summary } from '../lib/tempo';
import { currentRange } from '../lib/time';
import { arrange, type RawTrace, type Trace } from './trace';

/** The time range, as Jaeger's API takes it. */
export function bounds() {
  const { from, to } = currentRange();
  return { start: from * 1000, end: to * 1000 };
}

/** Reads `key=value key="two words"`. */
function parseTags(text: string): Record<string, string> {
  if (/[<>]|!=|!~|=~|^[^=]*==/.test(text.replace(/"[^"]*"/g, ''))) {
    throw new Error('Tags take only key=value, or key="<any text>". To compare, use TraceQL, as in { .size >= 500 }.');
  }
  const pair = /([^\s=]+)=(?:"([^"]*)"|(\S*))/g;
  const rest = text.replace(pair, '').trim();
  if (rest) throw new Error(`"${rest}" is not a tag. Write key=value, or key="two words".`);
  return Object.fromEntries([...text.matchAll(pair)].map((match) => [match[1], match[2] ?? match[3]]));
}

export async function searchTraces(conditions: Params, limit: number, signal: AbortSignal): Promise<Trace[]> {
  const { service, operation, tags = '', min, max, errors } = conditions;
  const wanted = JSON.stringify({ ...parseTags(tags), ...(errors && { error: 'true' }) });
  const args = { service, operation, tags: wanted, minDuration: min, maxDuration: max, limit, ...bounds() };
  return (await getData<RawTrace[]>('api/traces', args, signal)).map(arrange);
}

export const fetchTrace = async (id: string, signal: AbortSignal) =>
  arrange((await getData<RawTrace[]>(`api/traces/${id}`, {}, signal))[0]);

export const summarize = ({ id, spans, start, duration, services, failures }: Trace): Summary => ({
  id,
  service: spans[0].service,
  operation: spans[0].operationName,
  start: start / 1000,
  seconds: duration / 1e6,
  services: [...services.keys()],
  spans: spans.length,
  failures,
});

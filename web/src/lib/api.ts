import { refreshes, route } from './route';
import { keepSignedIn, secret } from './session';
import { Store } from './store';

/** Counts the requests that were refused for their credential. */
export const rejections = new Store(0);

/** What the node has said of the age of the answers in view. */
export const staleness = new Store('');
route.listen(() => staleness.set(''));
refreshes.listen(() => staleness.set(''));

/** The times at which the requests were sent that have been under way for long, the oldest first. */
export const overdue = new Store<number[]>([]);
const overdueAfter = 10_000;
/** A node ends a query after 2 minutes, so one that says nothing for longer has stopped. */
const timeout = 150_000;

export class Refusal extends Error {
  constructor(
    readonly status: number,
    message: string,
  ) {
    super(message);
  }
}

export function headers(): Record<string, string> {
  const { tenant, consistency } = route.value.params;
  return {
    'X-Loki-Response-Encoding-Flags': 'categorize-labels',
    ...(secret.value && { Authorization: `Bearer ${secret.value}` }),
    ...(tenant && { 'X-Scope-OrgID': tenant }),
    ...(consistency && { 'X-Read-Consistency': consistency }),
  };
}

type Arguments = Record<string, string | number | undefined>;

function address(path: string, args: Arguments): URL {
  const url = new URL(path, document.baseURI);
  for (const [name, value] of Object.entries({ ...args, commit_token: route.value.params.token })) {
    if (value !== undefined && value !== '') url.searchParams.set(name, String(value));
  }
  return url;
}

/** Like fetch, with the user's credential. Without 'omit', a 401 would open the browser's own dialog. */
export async function send(url: RequestInfo | URL, init?: RequestInit): Promise<Response> {
  await keepSignedIn();
  return fetch(url, { ...init, headers: headers(), credentials: secret.value ? 'omit' : 'same-origin' });
}

/** The message in an error's body, in whichever protocol's form. */
function reason(body: string): string {
  try {
    const parsed = JSON.parse(body);
    return parsed.error ?? parsed.errors?.[0]?.msg ?? body;
  } catch {
    return body.trim();
  }
}

export async function get<T>(path: string, args: Arguments = {}, signal?: AbortSignal): Promise<T> {
  const sent = Date.now();
  let late = false;
  const timer = setTimeout(() => {
    late = true;
    overdue.set([...overdue.value, sent]);
  }, overdueAfter);
  try {
    return await ask(address(path, args), AbortSignal.any([AbortSignal.timeout(timeout), ...(signal ? [signal] : [])]));
  } finally {
    clearTimeout(timer);
    if (late) overdue.set(overdue.value.toSpliced(overdue.value.indexOf(sent), 1));
  }
}

/** Asks for a change. */
export const change = (method: 'POST' | 'DELETE', path: string, args: Arguments = {}) =>
  ask(address(path, args), AbortSignal.timeout(timeout), method);

async function ask<T>(url: URL, signal: AbortSignal, method = 'GET'): Promise<T> {
  const reply = await send(url, { signal, method }).catch((err: Error) => {
    throw new Refusal(0, err.message);
  });
  if (reply.status === 401) rejections.set(rejections.value + 1);
  if (!reply.ok) throw new Refusal(reply.status, reason(await reply.text()) || reply.statusText);
  const warning = reply.headers.get('Warning');
  if (warning) staleness.set(warning.replace(/^110 pail "|"$/g, ''));
  return reply.json();
}

/** Gets the `data` of a reply in Prometheus's, Loki's or Jaeger's form. */
export async function getData<T>(path: string, args?: Arguments, signal?: AbortSignal): Promise<T> {
  return (await get<{ data: T }>(path, args, signal)).data;
}

/** Opens a websocket. A browser cannot give it headers, so the node takes them as subprotocols. */
export function socket(path: string, args: Arguments): WebSocket {
  const encode = (text: string) => btoa(text).replaceAll('+', '-').replaceAll('/', '_').replaceAll('=', '');
  const protocols = Object.entries(headers()).map(([name, value]) => `pail.${name}.${encode(value)}`);
  return new WebSocket(address(path, args).href.replace(/^http/, 'ws'), ['pail', ...protocols]);
}

// All that a view shows follows from the address, so any address can be shared. It is kept in the
// fragment, because /metrics is the node's own telemetry.
import { kept, Store, useStore } from './store';

export type Params = Record<string, string | undefined>;
export interface Route {
  path: string;
  params: Params;
  /** Whether the reader has come by the Back or Forward button. */
  returned: boolean;
}

/** The parameters that stay the same from view to view. */
const shared = ['from', 'to', 'token', 'consistency', 'tenant'];

/** Counts the sign-outs in this tab. Each entry of the tab's history belongs to one visit, and no later one shows it. */
export const visit = kept('sessionStorage', 'visit');

function current(): Route {
  const returned = history.state === visit.value;
  if (!returned) history.replaceState(visit.value, '', history.state === null ? undefined : '#/');
  const [path, ...search] = location.hash.replace(/^#\/?/, '').split('?');
  return { path: path || 'services', params: Object.fromEntries(new URLSearchParams(search.join('?'))), returned };
}

export const route = new Store(current());
addEventListener('hashchange', () => route.set(current()));

/** Drops all that the page shows or remembers. */
export function endVisit() {
  visit.set(`${Number(visit.value) + 1}`);
  route.set(current());
}

/** Counts the times that the user, or the timer, has asked for fresh answers. */
export const refreshes = new Store(0);
export const refresh = () => refreshes.set(refreshes.value + 1);

export const useParams = () => useStore(route).params;

/** The address of a view, with the present time range and way of reading. */
export function href(path: string, params: Params = {}): string {
  const all = { ...Object.fromEntries(shared.map((name) => [name, route.value.params[name]])), ...params };
  const search = new URLSearchParams(Object.entries(all).filter((pair): pair is [string, string] => !!pair[1]));
  return `#/${path}${search.size ? `?${search}` : ''}`;
}

export function go(address: string, how: 'pushState' | 'replaceState' = 'pushState') {
  history[how](null, '', address);
  route.set(current());
}

/** Changes some parameters of the present view. */
export function update(params: Params, how?: 'replaceState') {
  go(href(route.value.path, { ...route.value.params, ...params }), how);
}

/** Like update, but asks again if nothing changes. */
export function submit(params: Params) {
  const same = Object.entries(params).every(([name, value]) => (route.value.params[name] ?? '') === (value ?? ''));
  if (same) refresh();
  else update(params);
}

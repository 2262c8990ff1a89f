import { useEffect, useErrorBoundary, useLayoutEffect, useRef } from 'preact/hooks';
import { Alerts } from './alerts/Alerts';
import { Cluster } from './cluster/Cluster';
import { Find, FindBox } from './find/Find';
import icon from './icon.svg';
import { get, overdue, rejections, staleness } from './lib/api';
import { useKeys } from './lib/keys';
import { useLoad } from './lib/load';
import { endVisit, go, href, refresh, route, visit } from './lib/route';
import { secret, setSecret } from './lib/session';
import { kept, theme, useStore, zone } from './lib/store';
import { clock } from './lib/time';
import { Logs } from './logs/Logs';
import { CallMap } from './map/CallMap';
import { Metrics } from './metrics/Metrics';
import { Help } from './parts/Help';
import { Reading } from './parts/Reading';
import { SignIn } from './parts/SignIn';
import { Await, Empty } from './parts/states';
import { TimePicker } from './parts/TimePicker';
import { Services } from './services/Services';
import { ServiceView } from './services/ServiceView';
import { Search } from './traces/Search';
import { TraceView } from './traces/TraceView';
import { Usage } from './usage/Usage';

interface Identity {
  authentication: boolean;
  name?: string;
  tenant?: string;
  rights: string[];
  /** The selectors of each tenant whose rows it cannot all read. */
  match?: Record<string, string[]>;
  issuer?: string;
  refused?: string;
}

/** A view that is `whole` cannot be narrowed to a selector. */
const views = [
  { path: 'services', name: 'Services', key: 's', View: Services },
  { path: 'map', name: 'Map', key: 'm', View: CallMap },
  { path: 'metrics', name: 'Metrics', key: '1', View: Metrics },
  { path: 'logs', name: 'Logs', key: '2', View: Logs },
  { path: 'traces', name: 'Traces', key: '3', View: Search },
  { path: 'alerts', name: 'Alerts', key: '4', View: Alerts, whole: true },
  { path: 'cluster', name: 'Cluster', key: '5', View: Cluster, whole: true },
  { path: 'usage', name: 'Usage', key: '6', View: Usage, needs: 'manage' },
];

const toggleTheme = () => theme.set(document.documentElement.dataset.theme === 'dark' ? 'light' : 'dark');

function Content({ path }: { path: string }) {
  const [crash] = useErrorBoundary();
  if (crash) return <Empty title="The page failed to show this">{String(crash)}</Empty>;
  if (path.startsWith('trace/')) return <TraceView id={path.slice('trace/'.length)} />;
  if (path === 'service') return <ServiceView />;
  if (path === 'find') return <Find />;
  const view = views.find((v) => v.path === path);
  return view ? <view.View /> : <Empty title="There is no such view">Choose one at the top.</Empty>;
}

const locked = (me?: Identity) => me?.authentication && !me.rights?.length;

/** Whether the tab's views are those of a user, whose secret may since have been revoked. */
const signedIn = kept('sessionStorage', 'signedIn');

function forget() {
  signedIn.set('');
  endVisit();
}

function signOut() {
  setSecret('');
  forget();
}

export const App = () => <Visit key={useStore(visit)} />;

function Visit() {
  const { path, params } = useStore(route);
  const [credential, stale] = [useStore(secret), useStore(staleness)];
  const [waitingSince] = useStore(overdue);
  useStore(zone);
  const asked = useLoad((signal) => get<Identity>('api/v1/whoami', {}, signal), [credential, useStore(rejections)]);
  const identity = useRef<Identity | undefined>(undefined);
  const me = (identity.current = asked.data ?? identity.current);
  useLayoutEffect(() => {
    if (me?.name) signedIn.set('yes');
    else if (locked(me) && signedIn.value) forget();
  }, [me]);

  const here = views.find((v) => v.path === path.replace(/^trace\/.*/, 'traces').replace(/^service$/, 'services'));
  // Each tab leads back to what it last showed, at the present time range.
  const last = useRef<Record<string, typeof params>>({});
  last.current[path] = { ...params, live: undefined };
  const address = (view: string) => {
    const { from, to, token, consistency, tenant } = params;
    return href(view, { ...last.current[view], from, to, token, consistency, tenant });
  };
  const title = [params.find ?? params.q ?? params.name, here?.name, 'Pail'].filter(Boolean).join(' · ');
  useEffect(() => void (document.title = title), [title]);
  useKeys({
    d: toggleTheme,
    r: refresh,
    ...Object.fromEntries(views.map((v) => [v.key, () => go(address(v.path))])),
  });

  if (locked(me)) return <SignIn issuer={me?.issuer} refused={asked.busy ? undefined : me?.refused} />;
  const tenants = (params.tenant || me?.tenant || '').split('|');
  const selectors = Object.entries(me?.match ?? {}).filter(([tenant]) => tenants.includes(tenant));
  return (
    <>
      <header class="top">
        <a class="brand" href={href('services')}>
          <img src={icon} alt="" /> Pail
        </a>
        <nav>
          {views
            .filter((v) => !v.whole || selectors.length < tenants.length)
            .filter((v) => !v.needs || me?.rights.includes(v.needs))
            .map((v) => (
              <a href={address(v.path)} aria-current={v === here ? 'page' : undefined}>
                {v.name}
              </a>
            ))}
        </nav>
        <FindBox />
        <Reading fixedTenant={!!me?.authentication && !me.tenant?.includes('|')} />
        {!path.startsWith('trace/') && path !== 'cluster' && <TimePicker />}
        <button class="quiet" onClick={toggleTheme} aria-label="Light or dark" title="Light or dark  d">
          ◐
        </button>
        <Help />
        {me?.authentication && (
          <button class="quiet" onClick={signOut} title={`${me.name}, of tenant ${me.tenant}`}>
            Sign out
          </button>
        )}
      </header>
      <main>
        {waitingSince && (
          <p class="caveat" role="status">
            The node has not answered a request of {clock(waitingSince)}. What is shown may be older than that.
          </p>
        )}
        {selectors.map(([tenant, match]) => (
          <p class="dim">
            You see only the rows that match {match.join(' or ')} in {tenant}.
          </p>
        ))}
        {stale && <p class="note">{stale}</p>}
        {me ? <Content key={`${path} ${params.tenant}`} path={path} /> : <Await of={asked}>{() => null}</Await>}
      </main>
    </>
  );
}

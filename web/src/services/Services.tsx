import { useEffect, useMemo, useState } from 'preact/hooks';
import { count, duration, having, percent, perSecond, whole } from '../lib/format';
import { service as serviceLink } from '../lib/links';
import { useLoad } from '../lib/load';
import { href, update, useParams } from '../lib/route';
import { currentRange } from '../lib/time';
import { Card, Table, Tabs } from '../parts/bits';
import { Await, Empty, Failure, Notes, Progress } from '../parts/states';
import { few, listServices, type Service } from './directory';
import { countFailures, measure, type Figures } from './figures';

const typingPause = 250;

/** The share that failed. */
const failing = (figures?: Figures) => (figures?.judged ? figures.errors / figures.judged : undefined);

const orders: Record<string, (figures?: Figures, failures?: number) => number | undefined> = {
  '': (figures) => figures?.rate,
  errors: (_, failures) => failures,
  latency: (figures) => figures?.p99,
};

export function Services() {
  const listed = useLoad(async (signal) => listServices(currentRange(), signal), []);
  return (
    <Await of={listed}>
      {({ services, notes }) => (
        <>
          <Notes notes={notes} />
          {services.length ? (
            <List services={services} />
          ) : (
            <Empty title="No services in this time range">
              Choose a longer range, or send OTLP to <code>{new URL('.', document.baseURI).href}</code>. Series without
              a <code>job</code> are under <a href={href('metrics')}>Metrics</a>. For demo traffic, run{' '}
              <code>pail-lab demo --url {location.origin}</code>.
            </Empty>
          )}
        </>
      )}
    </Await>
  );
}

/** Puts what is typed in the address once the typing pauses, since each filter asks new queries. */
function Filter({ filter }: { filter: string }) {
  const [typed, setTyped] = useState(filter);
  useEffect(() => setTyped(filter), [filter]);
  useEffect(() => {
    if (typed === filter) return;
    const timer = setTimeout(() => update({ filter: typed }, 'replaceState'), typingPause);
    return () => clearTimeout(timer);
  }, [typed]);
  return (
    <input
      type="search"
      aria-label="Filter the services"
      placeholder="Filter"
      value={typed}
      onInput={(e) => setTyped(e.currentTarget.value)}
    />
  );
}

/** Highest first. Lines are not requests, so the services that have only those come after the others. */
function ranked(
  services: Service[],
  figures: Map<string, Figures> | undefined,
  failures: Map<string, number> | undefined,
  order: string,
): Service[] {
  if (!figures || !Object.hasOwn(orders, order)) return services;
  const requests = (s: Service) =>
    Number(
      figures.get(s.name)?.source.unit === 'requests' ||
        (order === 'errors' && !figures.has(s.name) && !!failures?.get(s.name)),
    );
  const value = (s: Service) => orders[order](figures.get(s.name), failures?.get(s.name)) ?? -1;
  return services.toSorted((a, b) => requests(b) - requests(a) || value(b) - value(a));
}

function List({ services }: { services: Service[] }) {
  const { filter = '', order = '' } = useParams();
  // This is not in the address, so that opening a link never costs a read of every service.
  const [all, setAll] = useState(false);
  const crowded = services.length > few;
  const found = useMemo(() => services.filter(({ name }) => having(filter)(name)), [services, filter]);
  const asked = all || !crowded ? services : found.slice(0, few);
  const measured = useLoad(
    async (signal) => measure(asked, crowded, currentRange(), signal),
    [all ? services.length : asked],
  );
  // This reads all of the range, so the other figures do not wait for it.
  const counted = useLoad(
    async (signal) => countFailures(asked, currentRange(), signal),
    [all ? services.length : asked],
  );
  const { figures, instances } = measured.data ?? {};
  const failures = counted.data?.failures;
  const notes = [...new Set([measured, counted].flatMap(({ data }) => data?.notes ?? []))];
  const error = measured.error ?? counted.error;
  const shown = useMemo(
    () => ranked(all ? found : found.slice(0, few), figures, failures, order).slice(0, few),
    [found, figures, failures, order],
  );

  const rows = shown.map(({ name }) => {
    const [own, scraped] = [figures?.get(name), instances?.get(name)];
    const share = failing(own) ?? 0;
    const failed = failures?.get(name);
    return [
      <>
        <a href={serviceLink(name)}>{name}</a>{' '}
        {scraped && (
          <span class={scraped.down ? 'badge bad' : 'badge dim roomy'}>
            {scraped.down
              ? `${whole(scraped.down)} of ${whole(scraped.up + scraped.down)} down`
              : `${whole(scraped.up)} up`}
          </span>
        )}
      </>,
      own ? `${perSecond(own.rate)}${own.source.unit === 'lines' ? ' lines' : ''}/s` : '–',
      <span class={share >= 0.05 ? 'bad' : share >= 0.01 ? 'warn' : undefined}>{percent(failing(own))}</span>,
      <span class={failed ? 'warn' : undefined}>{failed === undefined ? '–' : whole(failed)}</span>,
      duration(own?.p99),
      <span class="dim" title={own?.source.name}>
        {own?.source.view ?? (figures && !notes.length && 'no requests seen')}
      </span>,
    ];
  });
  const aside = (
    <>
      <Filter filter={filter} />
      <Tabs
        label="Order"
        value={order}
        options={{ '': 'Rate', errors: 'Errors', latency: 'Latency', name: 'Name' }}
        onPick={(order) => update({ order }, 'replaceState')}
      />
    </>
  );
  return (
    <>
      {(measured.busy || counted.busy) && <Progress />}
      {error && <Failure error={error} />}
      <Notes notes={notes} />
      <Card title={count(found.length, 'service')} aside={aside}>
        {found.length > few && (
          <p class="caveat">
            {all
              ? `These ${few} come first in this order.`
              : `Only the first ${few} by name are measured and shown. Filter them, or `}
            {!all && (
              <button class="link" onClick={() => setAll(true)}>
                measure and rank all {whole(services.length)}
              </button>
            )}
          </p>
        )}
        <div class="servicelist">
          <Table head={['Service', '>Rate', '>Errors', '>Failed', '>p99', '~From']} rows={rows} />
        </div>
        <footer>
          Failed counts all of the range. The rest is over its last 5 minutes
          {crowded && ', or its last minute for traces and logs'}. Traces count only the requests that were sampled.
        </footer>
      </Card>
    </>
  );
}

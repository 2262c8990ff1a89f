import { get } from '../lib/api';
import { bytes, duration, sum, whole } from '../lib/format';
import { useLoad } from '../lib/load';
import { update, useParams } from '../lib/route';
import { currentRange, dateTime, iso } from '../lib/time';
import { Card, Table, Tabs } from '../parts/bits';
import { Await, Empty, Notes } from '../parts/states';

interface Account {
  tenant: string;
  signal: string;
  rows?: number;
  bytes?: number;
  refused_rows?: number;
  refused_queries?: Record<string, number>;
  queries?: number;
  query_cpu_seconds?: number;
  query_block_bytes?: number;
  peak_series?: number;
  series_limit?: number;
  services?: { service?: string; rows?: number; refused_rows?: number }[];
}

interface Month {
  since: string;
  tenants: Account[];
  silent_nodes?: string[];
  damaged?: string[];
}

interface Event {
  time: string;
  tenants: string[];
  by?: string;
  action: string;
  detail?: string;
  outcome: string;
  block_bytes?: number;
  reply_bytes?: number;
}

interface Found {
  events: Event[];
  next_end?: string;
  damaged?: string[];
}

const shownServices = 20;

const damageNotes = (damaged: string[] = []) => damaged.map((key) => `This lacks what the damaged object ${key} held.`);

function Accounts({ tenants }: Month) {
  const rows = tenants.map((a) => [
    a.tenant,
    a.signal,
    whole(a.rows ?? 0),
    bytes(a.bytes ?? 0),
    a.series_limit ? `${whole(a.peak_series ?? 0)} of ${whole(a.series_limit)}` : '–',
    whole(a.refused_rows ?? 0),
    whole(a.queries ?? 0),
    duration(a.query_cpu_seconds),
    bytes(a.query_block_bytes ?? 0),
    whole(sum(Object.values(a.refused_queries ?? {}))),
  ]);
  const head = [
    'Tenant',
    'Signal',
    '>Rows',
    '>Size',
    '>Peak series',
    '~>Refused rows',
    '>Queries',
    '~>CPU',
    '~>Blocks read',
    '~>Refused queries',
  ];
  return rows.length ? <Table head={head} rows={rows} /> : <Empty title="Nothing was used in this month" />;
}

function Services({ tenants }: Month) {
  const all = tenants.flatMap((a) => (a.services ?? []).map((s) => ({ ...s, of: a })));
  all.sort((a, b) => (b.rows ?? 0) - (a.rows ?? 0));
  const rows = all
    .slice(0, shownServices)
    .map((s) => [s.service ?? '–', s.of.tenant, s.of.signal, whole(s.rows ?? 0), whole(s.refused_rows ?? 0)]);
  return (
    <Card
      title="Services that sent the most"
      aside={all.length > rows.length && `${rows.length} of ${whole(all.length)}`}
    >
      <Table head={['Service', 'Tenant', 'Signal', '>Rows', '>Refused rows']} rows={rows} />
    </Card>
  );
}

function Events() {
  const { events: kind = 'changes', before } = useParams();
  const loaded = useLoad(
    (signal) => {
      const { from, to } = currentRange();
      const range = kind === 'queries' ? { start: iso(from), end: before ?? iso(to) } : { end: before };
      return get<Found>(`api/v1/audit/${kind === 'queries' ? kind : 'changes'}`, range, signal);
    },
    [kind, before],
  );
  const rowOf = (e: Event) => [
    dateTime(Date.parse(e.time)),
    e.by ?? '–',
    e.tenants.join(', '),
    <code>
      {e.action} {e.detail}
    </code>,
    e.outcome,
    e.reply_bytes ? bytes((e.block_bytes ?? 0) + e.reply_bytes) : '–',
  ];
  const options = { changes: 'Changes', queries: 'Queries in the time range' };
  const tabs = (
    <Tabs label="Events" value={kind} options={options} onPick={(events) => update({ events, before: undefined })} />
  );
  return (
    <Card title="Who did what" aside={tabs}>
      <Await of={loaded}>
        {({ events, next_end, damaged }) => (
          <>
            <Notes notes={damageNotes(damaged)} />
            {events.length ? (
              <Table head={['Time', 'By', '~Tenant', 'What', 'Outcome', '~>Read']} rows={events.map(rowOf)} />
            ) : (
              <Empty title="No events">
                {kind === 'queries' && 'The newest can take from 10 s to 5 minutes to show.'}
              </Empty>
            )}
            {next_end && (
              <footer>
                <button onClick={() => update({ before: next_end })}>Show older ones</button>
              </footer>
            )}
          </>
        )}
      </Await>
    </Card>
  );
}

/** What the reader's tenants have used in a month, and who has changed or asked what. */
export function Usage() {
  const { month = iso(Date.now()).slice(0, 7) } = useParams();
  const loaded = useLoad((signal) => get<Month>('api/v1/usage', { month }, signal), [month]);
  const picker = (
    <input
      type="month"
      aria-label="Month, in UTC"
      value={month}
      onChange={(event) => update({ month: event.currentTarget.value })}
    />
  );
  const silent = (nodes: string[] = []) =>
    nodes.map((node) => `${node} does not answer, so its last counts are missing.`);
  return (
    <>
      <Card title="Usage" aside={picker}>
        <Await of={loaded}>
          {(usage) => (
            <>
              <Notes notes={[...silent(usage.silent_nodes), ...damageNotes(usage.damaged)]} />
              <Accounts {...usage} />
            </>
          )}
        </Await>
      </Card>
      {!!loaded.data?.tenants.length && <Services {...loaded.data} />}
      <Events />
    </>
  );
}

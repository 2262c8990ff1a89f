import { get, overdue } from '../lib/api';
import { bytes, count, dollars, duration, perSecond, whole } from '../lib/format';
import { useLoad } from '../lib/load';
import { useStore } from '../lib/store';
import { Card, Stat, Table } from '../parts/bits';
import { Await } from '../parts/states';
import { date, Id, rate } from './cells';
import { Nodes } from './Nodes';
import { lostNodes, maxBacklog, refusedWrites, staleness } from './problems';
import { Tenants, TopServices } from './Senders';
import type { ClusterState } from './state';
import { Verdict } from './Verdict';

const reloadEvery = 5;

export function Cluster() {
  const loaded = useLoad((signal) => get<ClusterState>('api/v1/cluster', {}, signal), [], reloadEvery);
  const old = useStore(overdue).length > 0;
  return (
    <Await of={loaded}>
      {(state) => (
        <>
          {!old && <Verdict {...state} />}
          {!old && <Summary {...state} />}
          <div class="halves">
            <Tenants {...state} />
            <TopServices />
          </div>
          <div class="halves">
            <Zones {...state} />
            <Bill {...state} />
          </div>
          <Nodes {...state} />
          <Objects {...state} />
          <RetentionBySelector {...state} />
          <div class="halves">
            <Shards {...state} />
            <Lanes {...state} />
          </div>
        </>
      )}
    </Await>
  );
}

function Summary(state: ClusterState) {
  const { members, absent, health, acknowledgement: ack, backlog, blocks, bill } = state;
  const all = members ?? [];
  const [known, lost, refused] = [all.length + (absent?.length ?? 0), lostNodes(state).length, refusedWrites(state)];
  const ages = all.flatMap((m) => health[m.node]?.proof_age_seconds ?? []);
  const oldest = ages.length ? Math.max(...ages) : undefined;
  return (
    <div class="stats">
      <Stat
        name="Nodes"
        value={lost ? `${whole(known - lost)} of ${whole(known)}` : whole(known)}
        detail={lost ? `${whole(lost)} down` : 'all answering'}
        tone={lost > 0 && 'bad'}
      />
      <Stat
        name="Acknowledgement, p99"
        value={duration(ack?.p99_seconds)}
        tone={refused > 0 && 'bad'}
        detail={
          refused
            ? `${perSecond(refused)} writes/s refused`
            : ack
              ? `p50 ${duration(ack.p50_seconds)} · ${rate(ack.per_second)} writes/s`
              : 'no recent writes'
        }
      />
      <Stat
        name="Visible within"
        value={duration(oldest)}
        detail="at worst, without a token"
        tone={(oldest ?? 0) > staleness && 'bad'}
      />
      <Stat
        name="Compaction backlog"
        value={count(backlog.commits, 'commit')}
        detail={`${count(backlog.epochs, 'epoch')} · ${count(backlog.merges, 'merge')} due`}
        tone={backlog.epochs > maxBacklog && 'warn'}
      />
      <Stat
        name="In blocks"
        value={bytes(bill.stored_bytes)}
        detail={count(
          blocks.reduce((n, b) => n + b.blocks, 0),
          'block',
        )}
      />
      <Stat name="The bill" value={dollars(bill.dollars)} detail="a month at this rate" />
    </div>
  );
}

function Zones({ zones }: ClusterState) {
  const rows = zones.map((z) => [
    <>
      {z.zone || '–'} {z.silent > 0 && <span class="badge bad">{whole(z.silent)} not counted</span>}
    </>,
    whole(z.ingesters),
    whole(z.queriers),
    whole(z.flushers),
    rate(z.flushes_per_second),
    whole(z.open_lanes),
  ]);
  return (
    <Card title={count(zones.length, 'zone')}>
      <Table head={['Zone', '>Ingesters', '>Query nodes', '>Flushers', '>Flushes/s', '>Open lanes']} rows={rows} />
      <footer>
        {zones.some((z) => !z.zone)
          ? 'Nodes without a --zone count as one zone, so traffic among them is missing from the bill.'
          : 'Requests follow the flushes, not the number of ingesters.'}
      </footer>
    </Card>
  );
}

function RetentionBySelector({ retention }: ClusterState) {
  if (!retention.matches) return null;
  const rows = retention.matches.map((m) => [m.match, m.tenant ?? 'all', m.signal ?? 'metrics and logs', m.keep]);
  return (
    <Card title="Retention by selector">
      <Table head={['Selector', 'Tenant', 'Signal', '>Kept for']} rows={rows} />
      <footer>Where two rules match, the longer holds.</footer>
    </Card>
  );
}

function Objects({ blocks, retention }: ClusterState) {
  const rows = blocks.map((b) => [
    b.signal,
    whole(b.blocks),
    whole(b.rows),
    bytes(b.bytes),
    date(b.oldest),
    date(b.newest),
  ]);
  return (
    <Card title="Objects" aside={`kept for ${retention.default} by default`}>
      <Table head={['Signal', '>Blocks', '>Rows', '>Size', '>Oldest row', '>Newest row']} rows={rows} />
      <footer>Newer rows are still in the commits of the backlog.</footer>
    </Card>
  );
}

function Bill({ bill }: ClusterState) {
  const requests = `${rate(bill.puts_per_second)} PUT, ${rate(bill.lists_per_second)} LIST and ${rate(bill.gets_per_second)} GET a second`;
  const rows = [
    ['Requests', requests, dollars(bill.request_dollars)],
    ['Storage', `${bytes(bill.stored_bytes)} now in blocks`, dollars(bill.storage_dollars)],
    [
      'Between zones',
      `${(bill.cross_zone_bytes_per_second / 1e6).toFixed(2)} MB a second`,
      dollars(bill.cross_zone_dollars),
    ],
    [<b>Total</b>, '', <b>{dollars(bill.dollars)}</b>],
  ];
  return (
    <Card title="The bill" aside="at AWS's prices, without the machines">
      <Table head={['Item', 'Use', '>A month']} rows={rows} />
      <footer>The rate is {bill.method}.</footer>
    </Card>
  );
}

function Shards({ shards, epoch }: ClusterState) {
  const rows = shards.map((s) => [
    s.signal,
    <Id>{s.keys}</Id>,
    s.owners.length ? <Id>{s.owners.join(', ')}</Id> : <span class="badge bad">none</span>,
    whole(epoch - s.watermark),
  ]);
  return (
    <Card title={count(shards.length, 'shard')} aside={`epoch ${whole(epoch)}`}>
      <Table head={['Signal', 'Keys', 'Owners', '>Epochs to flush']} rows={rows} />
    </Card>
  );
}

function Lanes({ lanes, retired_lanes }: ClusterState) {
  const rows = (lanes ?? []).map((l) => [
    <Id>{l.lane}</Id>,
    l.kind + (l.closed ? ', closed' : ''),
    <Id>{l.writer}</Id>,
    whole(l.commits),
    whole(l.uncompacted),
  ]);
  return (
    <Card title={count(rows.length, 'lane')} aside={`and ${whole(retired_lanes)} retired`}>
      <Table head={['Lane', 'Kind', 'Writer', '>Commits', '>Uncompacted']} rows={rows} />
    </Card>
  );
}

import { useState } from 'preact/hooks';
import { bytes, perSecond, whole } from '../lib/format';
import { service, serviceOf } from '../lib/links';
import { useLoad } from '../lib/load';
import { logSteps, metricSteps, valuesAt } from '../lib/series';
import { spanSteps } from '../lib/tempo';
import { Card, Table, Tabs } from '../parts/bits';
import { Await, Empty } from '../parts/states';
import { few, listServices } from '../services/directory';
import type { ClusterState } from './state';

const [maxRows, seconds, toldSenders] = [8, 60, 50];
const rowsOf: Record<string, string> = { metrics: 'samples', logs: 'lines', traces: 'spans' };

/** What the nodes have counted of each tenant's writes. */
export function Tenants({ senders }: ClusterState) {
  const [shown, show] = useState(maxRows);
  const rows = (senders ?? []).map((s) => [
    s.tenant ?? <span class="dim">others</span>,
    `${perSecond(s.rows_per_second ?? 0)} ${rowsOf[s.signal]}/s`,
    `${bytes(s.bytes_per_second ?? 0)}/s`,
  ]);
  return (
    <Card title="Tenants that send the most" aside="by bytes, in the last minute">
      {rows.length ? (
        <Table head={['Tenant', '>Rows', '>Compressed']} rows={rows.slice(0, shown)} />
      ) : (
        <Empty title="No recent writes" />
      )}
      {rows.length > shown && (
        <footer>
          <button onClick={() => show(Infinity)}>Show {rows.length - shown} more</button>
        </footer>
      )}
      {shown >= rows.length && rows.length === toldSenders && (
        <footer>The nodes report only these {toldSenders}.</footer>
      )}
    </Card>
  );
}

const measures = {
  logs: {
    ask: logSteps,
    query: `topk(${maxRows}, sum by (service_name) (bytes_rate({} [${seconds}s])))`,
    format: (n: number) => `${bytes(n)}/s of lines`,
  },
  traces: {
    ask: spanSteps,
    query: `{} | rate() by (resource.service.name) | topk(${maxRows})`,
    format: (n: number) => `${perSecond(n)} spans/s`,
  },
  metrics: {
    ask: metricSteps,
    query: `topk(${maxRows}, count by (job) ({job!=""}))`,
    format: (n: number) => `${whole(n)} series`,
  },
};
type Kind = keyof typeof measures;

async function rank(chosen: Kind | undefined, signal: AbortSignal) {
  const range = { from: Date.now() - seconds * 1000, to: Date.now() };
  const services = chosen ? [] : (await listServices(range, signal)).services;
  const kind = chosen ?? (['logs', 'traces'] as const).find((kind) => services.some((s) => s[kind]));
  if (!kind || services.length > few) return {};
  const top = await valuesAt(measures[kind].ask, measures[kind].query, range, seconds, signal);
  return { kind, top: top.sort((a, b) => b.value - a.value) };
}

/** Nodes do not count by service, so this reads a minute of the tenant's rows. It does not repeat with the view. */
export function TopServices() {
  const [chosen, choose] = useState<Kind>();
  const ranked = useLoad((signal) => rank(chosen, signal), [chosen]);
  const tabs = (
    <Tabs
      label="Signal"
      value={chosen ?? ranked.data?.kind ?? ''}
      options={{ logs: 'Logs', traces: 'Traces', metrics: 'Metrics' }}
      onPick={(kind) => choose(kind as Kind)}
    />
  );
  return (
    <Card title="Your services that send the most" aside={tabs}>
      <Await of={ranked}>
        {({ kind, top }) => {
          if (!top) return <Empty title="Choose a signal">Ranking reads the last minute of every service.</Empty>;
          const rows = top.map(({ labels, value }) => {
            const name = serviceOf(labels) ?? labels['resource.service.name'];
            return [<a href={service(name)}>{labels.job ?? name}</a>, measures[kind].format(value)];
          });
          return rows.length ? (
            <Table head={['Service', '>Sends']} rows={rows} />
          ) : (
            <Empty title={`No recent ${kind}`} />
          );
        }}
      </Await>
    </Card>
  );
}

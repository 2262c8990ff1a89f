import { useState } from 'preact/hooks';
import { getData } from '../lib/api';
import { ago, count, duration, number, whole, type Labels } from '../lib/format';
import { useLoad } from '../lib/load';
import { Card, LabelList, Stat, Table } from '../parts/bits';
import { Related, useServicesFor } from '../parts/Related';
import { Await, Empty } from '../parts/states';
import { Annotations } from './Annotations';
import { History } from './History';
import { linesOf, queryLink, sinceBefore, stateOf, states, tones, type Group, type Rule } from './rules';
import { isSilenced, NewSilence, Silences, useSilences, type Silencing } from './Silences';

const reloadEvery = 10;
const maxRows = 200;

const Badge = ({ state }: { state: string }) => <span class={`badge ${tones[state] ?? ''}`}>{state}</span>;
const More = ({ than }: { than: number }) =>
  than > maxRows ? <footer>and {whole(than - maxRows)} more: filter to find them</footer> : null;

export function Alerts() {
  const loaded = useLoad((signal) => getData<{ groups: Group[] }>('api/v1/rules', {}, signal), [], reloadEvery);
  return (
    <Await of={loaded}>
      {({ groups }) =>
        groups.length ? (
          <Overview groups={groups} />
        ) : (
          <Empty title="No rules">
            Load alerting and recording rules, in Prometheus's format, with <code>pail rules</code>. They may be in
            PromQL, LogQL or TraceQL.
          </Empty>
        )
      }
    </Await>
  );
}

function Overview({ groups }: { groups: Group[] }) {
  const all = groups.flatMap((group) => group.rules.map((rule) => ({ ...rule, group })));
  const alerts = all.flatMap((rule) => rule.alerts ?? []);
  const [firing, pending] = ['firing', 'pending'].map((state) => alerts.filter((a) => a.state === state).length);
  const failing = all.filter((rule) => stateOf(rule) === 'failing').length;
  const undelivered = new Set(all.flatMap((rule) => rule.undelivered ?? []));
  const silences = useSilences(!undelivered.size && all.some((rule) => rule.type === 'alerting'), reloadEvery);
  const [chosen, choose] = useState<Labels>();
  return (
    <>
      {[...undelivered].map((why) => (
        <div class="failure mild" role="status">
          <strong>Nobody is told of these alerts</strong>
          <p>{why}</p>
        </div>
      ))}
      <div class="stats">
        <Stat name="Firing" value={whole(firing)} detail="alerts" tone={firing > 0 && 'bad'} />
        <Stat
          name="Pending"
          value={whole(pending)}
          detail="alerts that will fire if they last"
          tone={pending > 0 && 'warn'}
        />
        <Stat
          name="Failing"
          value={whole(failing)}
          detail="rules that cannot be evaluated"
          tone={failing > 0 && 'bad'}
        />
        <Stat name="Rules" value={whole(all.length)} detail={`in ${count(groups.length, 'group')}`} />
      </div>
      {chosen && <NewSilence labels={chosen} onClose={() => choose(undefined)} />}
      {alerts.length > 0 && <Active rules={all} silences={silences} onSilence={choose} />}
      <Silences of={silences} />
      <History reloadEvery={reloadEvery} />
      <Rules rules={all} />
    </>
  );
}

function useFilter(label: string) {
  const [text, setText] = useState('');
  const input = (
    <input
      type="search"
      aria-label={label}
      placeholder="Filter"
      onInput={(e) => setText(e.currentTarget.value.toLowerCase())}
    />
  );
  return [input, (...texts: string[]) => texts.some((t) => t.toLowerCase().includes(text))] as const;
}

function Active(props: { rules: Rule[]; silences: Silencing; onSilence: (labels: Labels) => void }) {
  const { rules, silences, onSilence } = props;
  const [filter, passes] = useFilter('Filter the alerts');
  const alerts = rules
    .flatMap((rule) => (rule.alerts ?? []).map((alert) => ({ ...alert, rule, range: sinceBefore([alert]) })))
    .filter((alert) => passes(alert.state, ...Object.values(alert.labels)))
    .sort((a, b) => a.state.localeCompare(b.state) || Date.parse(b.activeAt) - Date.parse(a.activeAt));
  const services = useServicesFor(
    alerts.map((alert) => alert.labels),
    () => ({ from: Date.now() - 3600_000, to: Date.now() }),
  );
  const rows = alerts.slice(0, maxRows).map(({ labels: { alertname, ...labels }, ...alert }) => [
    <Badge state={alert.state} />,
    <a href={queryLink(alert.rule, alert.range)}>{alertname}</a>,
    <Annotations of={alert.annotations ?? {}} />,
    <LabelList labels={labels} />,
    number(Number(alert.value.replace('Inf', 'Infinity'))),
    ago(Date.parse(alert.activeAt)),
    <Related labels={labels} services={services} range={alert.range} logs={linesOf(alert.rule, labels)} />,
    isSilenced(silences, { alertname, ...labels }) ? (
      <Badge state="silenced" />
    ) : (
      silences.mayChange && (
        <button class="link" onClick={() => onSilence({ alertname, ...labels })}>
          Silence
        </button>
      )
    ),
  ]);
  return (
    <Card title="Active alerts" aside={filter}>
      <div class="stacked">
        <Table head={['State', 'Alert', 'About', 'Labels', '~>Value', '>Began', '>', '>']} rows={rows} />
      </div>
      <More than={alerts.length} />
    </Card>
  );
}

function Rules({ rules }: { rules: (Rule & { group: Group })[] }) {
  const [filter, passes] = useFilter('Filter the rules');
  const found = rules
    .filter((rule) => passes(rule.name, rule.group.name, rule.query, stateOf(rule)))
    .sort((a, b) => states.indexOf(stateOf(a)) - states.indexOf(stateOf(b)));
  const rows = found.slice(0, maxRows).map((rule) => [
    <Badge state={stateOf(rule)} />,
    <a href={queryLink(rule)}>{rule.name}</a>,
    <>
      <span class="labels">{rule.query}</span>
      {rule.lastError && <p class="bad">{rule.lastError}</p>}
    </>,
    <span title={rule.group.file}>{rule.group.name}</span>,
    duration(rule.group.interval),
    duration(rule.duration || null),
    Date.parse(rule.lastEvaluation) > 0 ? ago(Date.parse(rule.lastEvaluation)) : 'not yet',
  ]);
  return (
    <Card title="Rules" aside={filter}>
      <div class="stacked">
        <Table head={['State', 'Rule', 'Query', '~Group', '~>Every', '~>For', '~>Evaluated']} rows={rows} />
      </div>
      <More than={found.length} />
    </Card>
  );
}

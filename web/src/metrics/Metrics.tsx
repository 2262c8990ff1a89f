import { PromQLExtension } from '@prometheus-io/codemirror-promql';
import { get, send } from '../lib/api';
import { count, duration, whole } from '../lib/format';
import { useLoad } from '../lib/load';
import { update, useParams } from '../lib/route';
import { metricSteps, type Answer, type RawSeries } from '../lib/series';
import { currentRange, dateTime } from '../lib/time';
import { Card, LabelList, Table, Tabs } from '../parts/bits';
import { Editor } from '../parts/Editor';
import { OverTime } from '../parts/Graph';
import { Related, useServicesFor } from '../parts/Related';
import { Await, Empty, Notes } from '../parts/states';
import { Browser } from './Browser';

const maxRows = 2000;

const promQL = () =>
  new PromQLExtension()
    .setComplete({ remote: { url: '.', fetchFn: send, httpMethod: 'GET', lookbackInterval: 3600_000 } })
    .asExtension();

export function Metrics() {
  const { q = '', view = '', service } = useParams();
  return (
    <>
      <Editor
        query={q}
        label="PromQL query"
        hint="A PromQL query, such as sum by (job) (rate(http_requests_total[5m]))"
        language={promQL}
      >
        <Tabs
          label="Show as"
          value={view}
          options={{ '': 'Graph', table: 'Table' }}
          onPick={(view) => update({ view })}
        />
      </Editor>
      {!q ? (
        <Browser service={service} />
      ) : view === 'table' ? (
        <Instant query={q} />
      ) : (
        <OverTime ask={metricSteps} query={q} />
      )}
    </>
  );
}

async function queryInstant(query: string, signal: AbortSignal) {
  const at = currentRange().to;
  const {
    data,
    warnings = [],
    infos = [],
  } = await get<Answer<unknown>>('api/v1/query', { query, time: at / 1000 }, signal);
  const single = data.resultType === 'scalar' || data.resultType === 'string';
  const series = (single ? [{ metric: {}, value: data.result }] : data.result) as RawSeries[];
  return { at, series, notes: [...warnings, ...infos] };
}

function valueOf({ value, histogram, values = [], histograms = [] }: RawSeries): string {
  if (value) return value[1];
  if (histogram) return `count ${histogram[1].count}, sum ${histogram[1].sum}`;
  const samples = [...values, ...histograms.map(([at, h]) => [at, `count ${h.count}`] as const)];
  return samples.map(([at, text]) => `${text} at ${dateTime(at * 1000)}`).join('\n');
}

function Instant({ query }: { query: string }) {
  const answer = useLoad((signal) => queryInstant(query, signal), [query]);
  const services = useServicesFor(answer.data?.series.map((s) => s.metric) ?? []);
  return (
    <Await of={answer}>
      {({ at, series, notes }) =>
        series.length ? (
          <>
            <Notes
              notes={
                series.length > maxRows ? [...notes, `Only the first ${whole(maxRows)} series are listed.`] : notes
              }
            />
            <Card
              title={count(series.length, 'series', 'series')}
              aside={`at ${dateTime(at)} · answered in ${duration(answer.seconds)}`}
            >
              <div class="legend">
                <Table
                  head={['Series', '>Value', '>']}
                  rows={series
                    .slice(0, maxRows)
                    .map((s) => [
                      <LabelList labels={s.metric} />,
                      valueOf(s),
                      <Related labels={s.metric} services={services} />,
                    ])}
                />
              </div>
            </Card>
          </>
        ) : (
          <Empty title="No series">Nothing matches at {dateTime(at)}, the end of the time range.</Empty>
        )
      }
    </Await>
  );
}

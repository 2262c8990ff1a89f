import { color, duration, number, percent, perSecond, sum } from '../lib/format';
import { useLoad } from '../lib/load';
import { href, route } from '../lib/route';
import { metricSteps, queryRange, type Matrix, type Series } from '../lib/series';
import { currentRange, grid } from '../lib/time';
import { Card, Swatch } from '../parts/bits';
import { Chart, type Line } from '../parts/Chart';
import { Await } from '../parts/states';
import type { Service } from './directory';
import { jobsIn, judged, type Source } from './sources';

const points = 90;
/** A counter's rate needs two samples, and OTLP's senders make one a minute. */
const shortestRate = 150;
/** For so many seconds spans and lines may be on their way: an SDK's batch, and the time until a write is visible. */
const arriving = 15;

interface Panel {
  title: string;
  link: string;
  matrix: Matrix;
  lines: Line[];
  format: (value: number) => string;
  /** The time after which points still lack rows, in Unix seconds. */
  complete?: number;
}

const total = ({ times }: Matrix, series: Series[]) => times.map((_, i) => sum(series.map((s) => s.values[i])));

async function requestPanels(service: Service, source: Source, signal: AbortSignal): Promise<Panel[]> {
  const range = currentRange();
  const counted = source.view === 'metrics';
  const seconds = Math.max(grid(range, points).step, counted ? shortestRate : 0);
  const ask = async (q: string) => ({
    link: href(source.view, { q }),
    matrix: await queryRange(source.ask, q, range, signal, points),
  });
  const [traffic, outcomes = traffic, ...latencies] = await Promise.all([
    ask(source.traffic([service], seconds)),
    source.failures && ask(source.failures([service], seconds)),
    ...[0.99, 0.5].flatMap((quantile) => (source.latency ? [ask(source.latency([service], seconds, quantile))] : [])),
  ]);
  const { series } = traffic.matrix;
  // No spans or lines is a rate of zero, but no samples is no knowledge.
  const rates = total(traffic.matrix, series).map((rate, i) =>
    counted && series.every((s) => s.values[i] == null) ? null : rate,
  );
  const told = outcomes.matrix.series;
  const failures = total(
    traffic.matrix,
    told.filter((s) => source.failed(s.labels)),
  );
  const shares = total(traffic.matrix, judged(source, told)).map((rate, i) => (rate ? failures[i] / rate : null));
  const lines = source.unit === 'lines';
  const panels: Panel[] = [
    {
      ...traffic,
      title: lines ? 'Lines a second' : 'Requests a second',
      format: perSecond,
      lines: [{ name: '', color: color(0), values: rates }],
    },
  ];
  if (told.some((s) => source.failed(s.labels) !== undefined)) {
    const line = { name: '', color: 'var(--level-error)', values: shares };
    panels.push({ ...outcomes, title: lines ? 'Error lines' : 'Errors', format: percent, lines: [line] });
  }
  const quantiles = latencies.flatMap(({ matrix }, i) =>
    matrix.series.map(({ values }) => ({ name: ['p99', 'p50'][i], color: color(i + 1), values })),
  );
  if (quantiles.length) panels.push({ ...latencies[0], title: 'Latency', format: duration, lines: quantiles });
  const endsNow = (route.value.params.to ?? 'now') === 'now';
  return panels.map((panel) => ({ ...panel, complete: endsNow && !counted ? range.to / 1000 - arriving : undefined }));
}

/** What Prometheus's scrapes and client libraries say of nearly any program. */
async function processPanels(service: Service, signal: AbortSignal): Promise<Panel[]> {
  const [range, jobs] = [currentRange(), jobsIn([service])];
  const seconds = Math.max(grid(range, points).step, shortestRate);
  const wanted = [
    { title: 'Instances up', q: `sum(up{${jobs}})`, format: number },
    { title: 'Cores', q: `sum(rate(process_cpu_seconds_total{${jobs}}[${seconds}s]))`, format: perSecond },
    { title: 'Memory', q: `sum(process_resident_memory_bytes{${jobs}})`, format: (n: number) => `${number(n)}B` },
  ];
  const panels = wanted.map(async ({ q, ...rest }) => {
    const matrix = await queryRange(metricSteps, q, range, signal, points);
    const lines = matrix.series.map(({ values }) => ({ name: '', color: color(5), values }));
    return { ...rest, link: href('metrics', { q }), matrix, lines };
  });
  return (await Promise.all(panels)).filter((panel) => panel.lines.length);
}

function Shown({ title, link, matrix, lines, format, complete = Infinity }: Panel) {
  const last = matrix.times.findLastIndex((at) => at <= complete);
  const latest = lines.map(({ name, color, values }) => (
    <span title="At the range's last complete step">
      {name && <Swatch color={color} />}
      {name} <b>{values.at(last) == null ? '–' : format(values.at(last)!)}</b>
    </span>
  ));
  return (
    <Card
      title={
        <a href={link} title="Open its query">
          {title}
        </a>
      }
      aside={latest}
    >
      <Chart range={matrix.range} times={matrix.times} lines={lines} format={format} height={140} />
    </Card>
  );
}

/** A service's graphs. */
export function Panels({ service, source }: { service: Service; source?: Source }) {
  const loaded = useLoad(
    async (signal) =>
      Promise.all([
        source ? requestPanels(service, source, signal) : [],
        service.jobs.length ? processPanels(service, signal) : [],
      ]),
    [service, source?.name],
  );
  return (
    <Await of={loaded}>
      {(panels) =>
        panels.flat().length > 0 && (
          <div class="panels">
            {panels.flat().map((panel) => (
              <Shown key={panel.title} {...panel} />
            ))}
          </div>
        )
      }
    </Await>
  );
}

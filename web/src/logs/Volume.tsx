import { getData } from '../lib/api';
import { count, duration, sum, whole } from '../lib/format';
import { useLoad } from '../lib/load';
import { logSteps, timesOf, type RawSeries } from '../lib/series';
import { coveringGrid, currentRange } from '../lib/time';
import { Card, Swatch } from '../parts/bits';
import { Chart } from '../parts/Chart';
import { levelLabel, levelOf, levels } from './entries';

const height = 120;

const nanoseconds = (ms: number) => BigInt(ms) * 1000000n;

async function queryVolume(queries: string[], signal: AbortSignal) {
  const asked = currentRange();
  const steps = coveringGrid({ ...asked, to: asked.to - 1 }, 120);
  const [{ step }, times] = [steps, timesOf(steps)];
  const counting = (query: string, length: string) =>
    `sum by (${levelLabel}) (count_over_time(${query}\n| drop __error__, __error_details__ [${length}]))`;
  // The outer bars end where the range does. That includes its start and not its end, and a count does the opposite.
  const outer = [...new Set([0, times.length - 1])];
  const outerBar = async (query: string, i: number) => {
    const from = i === 0 ? nanoseconds(asked.from) - 1n : nanoseconds((times[i] - step) * 1000);
    const to = i === times.length - 1 ? nanoseconds(asked.to) - 1n : nanoseconds(times[i] * 1000);
    const args = { query: counting(query, `${to - from}ns`), time: `${to}` };
    const { result } = await getData<{ result: RawSeries[] }>('loki/api/v1/query', args, signal);
    return result.map((s) => ({ labels: s.metric, values: times.map((_, j) => (j === i ? Number(s.value![1]) : 0)) }));
  };
  const innerBars = async (query: string) => {
    const { series } = await logSteps(counting(query, `${step}s`), asked, signal, steps);
    return series.map((s) => ({ ...s, values: s.values.map((value, i) => (outer.includes(i) ? 0 : value)) }));
  };
  const parts = queries.flatMap((query) => [innerBars(query), ...outer.map((i) => outerBar(query, i))]);
  const series = (await Promise.all(parts)).flat();
  const lines = levels.flatMap((name) => {
    const own = series.filter((s) => levelOf(s.labels) === name);
    const values = times.map((_, i) => sum(own.map((s) => s.values[i])));
    return own.length ? [{ name, color: `var(--level-${name})`, values, total: sum(values) }] : [];
  });
  return { range: { from: (steps.start - step) * 1000, to: steps.end * 1000 }, times, step, lines };
}

/** How many lines match over time, by level. No line may match two of the queries. */
export function Volume({ queries }: { queries: string[] }) {
  const { data, error } = useLoad((signal) => queryVolume(queries, signal), queries);
  if (error) return <p class="note">The lines could not be counted: {error.message}</p>;
  const legend = data?.lines.toReversed().map((line) => (
    <span>
      <Swatch color={line.color} />
      {line.name} <b>{whole(line.total)}</b>
    </span>
  ));
  const title =
    data && `${count(sum(data.lines.map((line) => line.total)), 'line')}, in bars of ${duration(data.step)}`;
  return (
    <Card title={title ?? 'Counting'} aside={legend}>
      {data ? <Chart {...data} height={height} bars /> : <div style={{ height: `${height}px` }} />}
    </Card>
  );
}

import { count, duration, whole } from '../lib/format';
import { useLoad } from '../lib/load';
import { querySteps } from '../lib/series';
import { coveringGrid, currentRange } from '../lib/time';
import { Card, Swatch } from '../parts/bits';
import { Chart } from '../parts/Chart';
import { levelLabel, levelOf, levels } from './entries';

const height = 120;
const sum = (values: (number | null)[]) => values.reduce<number>((a, b) => a + (b ?? 0), 0);

async function queryVolume(query: string, signal: AbortSignal) {
  const asked = currentRange();
  const steps = coveringGrid(asked, 120);
  const { step } = steps;
  const counting = `sum by (${levelLabel}) (count_over_time(${query}\n| drop __error__, __error_details__ [${step}s]))`;
  const { times, series } = await querySteps('loki/api/v1/query_range', counting, asked, signal, steps);
  const lines = levels.flatMap((name) => {
    const own = series.filter((s) => levelOf(s.labels) === name);
    const values = times.map((_, i) => sum(own.map((s) => s.values[i])));
    return own.length ? [{ name, color: `var(--level-${name})`, values, total: sum(values) }] : [];
  });
  return { range: { from: (steps.start - step) * 1000, to: steps.end * 1000 }, times, step, lines };
}

/** How many lines match over time, by level. */
export function Volume({ query }: { query: string }) {
  const { data, error } = useLoad((signal) => queryVolume(query, signal), [query]);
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

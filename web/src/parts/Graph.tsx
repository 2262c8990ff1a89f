import { useMemo, useState } from 'preact/hooks';
import { color, count, duration, precise, seriesName, whole, type Labels } from '../lib/format';
import { useLoad } from '../lib/load';
import { update, useParams } from '../lib/route';
import { queryRange, type Matrix, type Series, type Steps } from '../lib/series';
import { currentRange } from '../lib/time';
import { Card, LabelList, Swatch, Table } from './bits';
import { Chart } from './Chart';
import { Related, useServicesFor } from './Related';
import { Await, Empty, Notes } from './states';

const firstSeries = 50;

/** The labels that all the series have alike, which the legend says once. */
function commonLabels(series: Series[]): Labels {
  if (series.length < 2) return {};
  const alike = ([name, value]: [string, string]) => series.every((s) => s.labels[name] === value);
  return Object.fromEntries(Object.entries(series[0].labels).filter(alike));
}

/** So that the series which stand out are drawn, listed first, and have colours of their own. */
function largestFirst(series: Series[]): Series[] {
  const peaks = new Map(series.map((s) => [s, Math.max(...s.values.map((value) => Math.abs(value ?? 0)))]));
  return series.toSorted((a, b) => peaks.get(b)! - peaks.get(a)!);
}

function summary(values: (number | null)[]): string[] {
  const known = values.filter((value) => value != null);
  if (!known.length) return ['–', '–', '–', '–'];
  const mean = known.reduce((a, b) => a + b) / known.length;
  return [Math.min(...known), mean, Math.max(...known), known.at(-1)].map(precise);
}

/** The answer to a range query, in any of the languages, with its legend. */
export function OverTime({ ask, query }: { ask: Steps; query: string }) {
  const answer = useLoad(async (signal) => queryRange(ask, query, currentRange(), signal), [query]);
  return <Await of={answer}>{(matrix) => <Graph matrix={matrix} seconds={answer.seconds} />}</Await>;
}

function Graph({ matrix, seconds }: { matrix: Matrix; seconds?: number }) {
  const [limit, setLimit] = useState(firstSeries);
  const { only } = useParams();
  const services = useServicesFor(matrix.series.map((s) => s.labels));
  const common = useMemo(() => commonLabels(matrix.series), [matrix]);
  const listed = useMemo(
    () =>
      largestFirst(matrix.series)
        .filter((s, i) => i < limit || s.name === only)
        .map((s, i) => {
          const own = Object.fromEntries(Object.entries(s.labels).filter(([name]) => !Object.hasOwn(common, name)));
          return { ...s, id: s.name, own, name: seriesName(own), color: color(i) };
        }),
    [matrix, limit, only],
  );
  const lines = useMemo(
    () => (listed.some((s) => s.id === only) ? listed.filter((s) => s.id === only) : listed),
    [listed, only],
  );

  if (!listed.length) {
    return (
      <Empty title="No series">
        Nothing matches in this time range. Check the names and labels, or choose a longer range.
      </Empty>
    );
  }
  const rows = listed.map((s) => [
    <button
      class={lines.includes(s) ? 'plain' : 'plain off'}
      title="Show only this series"
      onClick={() => update({ only: only === s.id ? undefined : s.id }, 'replaceState')}
    >
      <Swatch color={s.color} />
      <LabelList labels={s.own} />
    </button>,
    ...summary(s.values),
    <Related labels={s.labels} services={services} />,
  ]);
  const aside = `a point every ${duration(matrix.step)} · answered in ${duration(seconds)} · drag to zoom`;
  return (
    <>
      <Notes notes={matrix.notes} />
      {listed.length < matrix.series.length && (
        <p class="note">
          Only the largest {whole(limit)} of the {whole(matrix.series.length)} series are drawn. Aggregate them, or{' '}
          <button class="link" onClick={() => setLimit(limit * 10)}>
            draw {whole(Math.min(limit * 10, matrix.series.length))}
          </button>
          .
        </p>
      )}
      <Card title={count(matrix.series.length, 'series', 'series')} aside={aside}>
        <Chart range={matrix.range} times={matrix.times} lines={lines} height={320} />
        {Object.keys(common).length > 0 && (
          <p class="common">
            <span class="dim">All have </span> <LabelList labels={common} />
          </p>
        )}
        <div class="legend">
          <Table head={['Series', '~>Min', '~>Mean', '>Max', '>Last', '~>']} rows={rows} />
        </div>
      </Card>
    </>
  );
}

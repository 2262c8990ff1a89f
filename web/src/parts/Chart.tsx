import { useLayoutEffect, useRef, useState } from 'preact/hooks';
import uPlot from 'uplot';
import 'uplot/dist/uPlot.min.css';
import { precise, ticksOf } from '../lib/format';
import { theme, useStore, zone } from '../lib/store';
import { dateTime, setRange, type Range } from '../lib/time';
import { Swatch } from './bits';

export interface Line {
  name: string;
  color: string;
  values: (number | null)[];
}

interface Props {
  range: Range;
  /** Unix seconds. */
  times: number[];
  lines: Line[];
  height: number;
  /** Draws stacked bars, each of which ends at its time. */
  bars?: boolean;
  /** Writes a value with its unit. Such a graph begins at zero. */
  format?: (value: number) => string;
}

interface Hover {
  left: number;
  top: number;
  index: number;
  line: number | null;
}

const css = (name: string) => getComputedStyle(document.documentElement).getPropertyValue(name);
const paint = (color: string) => (color.startsWith('var(') ? css(color.slice(4, -1)) : color);

/** Each line plus those after it, so that each bar is drawn over the taller ones. */
function stacked(lines: Line[]): number[][] {
  let below: number[] = [];
  return lines
    .toReversed()
    .map((line) => (below = line.values.map((value, i) => (value ?? 0) + (below[i] ?? 0))))
    .reverse();
}

function timeTicks(_: uPlot, ticks: number[], _axis: number, _space: number, step: number): string[] {
  const [from, to] = step < 60 ? [11, 19] : step < 3 * 3600 ? [11, 16] : step < 86400 ? [5, 16] : [0, 10];
  return ticks.map((at) => dateTime(at * 1000).slice(from, to));
}

/** The indexes of the points that no line would show, having no neighbour. */
function lonePoints(plot: uPlot, series: number): number[] {
  const values = plot.data[series] as (number | null)[];
  return values.flatMap((value, i) => (value != null && values[i - 1] == null && values[i + 1] == null ? [i] : []));
}

function options(
  { range, lines, height, bars, format }: Props,
  width: number,
  hover: (h?: Hover) => void,
): uPlot.Options {
  const axis = {
    stroke: css('--dim'),
    font: `11px ${css('--sans')}`,
    ticks: { show: false },
    grid: { stroke: css('--line'), width: 1 },
  };
  const style = (color: string): uPlot.Series =>
    bars
      ? {
          fill: color,
          width: 0,
          points: { show: false },
          paths: uPlot.paths.bars!({ align: -1, size: [0.85, Infinity] }),
        }
      : { stroke: color, width: 1.5, points: { show: false, filter: lonePoints, size: 4, fill: color } };
  let nearest: number | null = null;
  const moved = ({ cursor: { idx, left = 0, top = 0 }, over }: uPlot) =>
    hover(idx == null ? undefined : { index: idx, left: left + over.offsetLeft, top, line: nearest });
  const selected = (plot: uPlot) => {
    const { left, width } = plot.select;
    if (width > 4) setRange({ from: plot.posToVal(left, 'x') * 1000, to: plot.posToVal(left + width, 'x') * 1000 });
  };
  return {
    width,
    height,
    padding: [12, 24, 0, 0],
    legend: { show: false },
    focus: { alpha: 1 },
    cursor: {
      y: false,
      drag: { setScale: false },
      focus: { prox: 1e6 },
      points: bars ? { show: false } : { one: true, size: 7 },
    },
    tzDate: zone.value ? (at) => uPlot.tzDate(new Date(at * 1000), 'Etc/UTC') : undefined,
    scales: {
      x: { range: [range.from / 1000, range.to / 1000] },
      y: bars || format ? { range: (_, _min, max) => [0, (bars ? max : max * 1.1) || 1] } : {},
    },
    axes: [
      { ...axis, size: 28, space: 100, values: timeTicks },
      {
        ...axis,
        size: (_, labels) => Math.max(62, ...(labels ?? []).map((label) => 12 + 7 * label.length)),
        space: bars || format ? 28 : 40,
        values: (_, ticks) => (format ? ticks.map(format) : ticksOf(ticks)),
      },
    ],
    series: [{}, ...lines.map((line) => style(paint(line.color)))],
    hooks: {
      setCursor: [moved],
      setSeries: [(_, series) => (nearest = series == null ? null : series - 1)],
      setSelect: [selected],
    },
  };
}

/** A graph over time. Dragging across it sets the time range. */
export function Chart(props: Props) {
  const { times, lines, bars, height } = props;
  const host = useRef<HTMLDivElement>(null);
  const [hover, setHover] = useState<Hover>();

  useLayoutEffect(() => {
    const element = host.current!;
    const values = bars ? stacked(lines) : lines.map((line) => line.values);
    const plot = new uPlot(options(props, element.clientWidth, setHover), [times, ...values], element);
    const observer = new ResizeObserver(() => plot.setSize({ width: element.clientWidth, height }));
    observer.observe(element);
    return () => {
      observer.disconnect();
      plot.destroy();
      setHover(undefined);
    };
  }, [times, lines, useStore(theme), useStore(zone)]);

  const named = bars ? lines : lines.filter((_, i) => i === hover?.line);
  const written = (value: number | null) => (value != null && props.format ? props.format(value) : precise(value));
  const flip = hover && hover.left > host.current!.clientWidth / 2;
  return (
    <div class="chart" style={{ height: `${height}px` }}>
      <div ref={host} />
      {hover && (
        <div class={flip ? 'tooltip flip' : 'tooltip'} style={{ left: `${hover.left}px`, top: `${hover.top}px` }}>
          <div class="dim">{dateTime(times[hover.index] * 1000)}</div>
          {named.map((line) => (
            <div>
              <Swatch color={line.color} />
              <b>{written(line.values[hover.index] ?? (bars ? 0 : null))}</b> {line.name}
            </div>
          ))}
        </div>
      )}
    </div>
  );
}

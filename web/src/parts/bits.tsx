import type { ComponentChildren } from 'preact';
import type { Labels } from '../lib/format';

export function Card(props: { title: ComponentChildren; aside?: ComponentChildren; children: ComponentChildren }) {
  return (
    <section class="card">
      <header>
        <h2>{props.title}</h2>
        <span class="aside">{props.aside}</span>
      </header>
      {props.children}
    </section>
  );
}

/** A table. A heading that begins with `>` is of a column of numbers. With `~` before all, a phone leaves it out. */
export function Table({ head, rows }: { head: string[]; rows: ComponentChildren[][] }) {
  const align = head.map((name) => `${/^~?>/.test(name) ? 'number' : ''} ${name.startsWith('~') ? 'roomy' : ''}`);
  return (
    <div class="table">
      <table>
        <thead>
          <tr>
            {head.map((name, i) => (
              <th class={align[i]}>{name.replace(/^~?>?/, '')}</th>
            ))}
          </tr>
        </thead>
        <tbody>
          {rows.map((cells) => (
            <tr>
              {cells.map((cell, i) => (
                <td class={align[i]}>{cell}</td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
    </div>
  );
}

export function Tabs(props: {
  label: string;
  value: string;
  options: Record<string, string>;
  onPick: (value: string) => void;
}) {
  return (
    <div class="tabs" role="group" aria-label={props.label}>
      {Object.entries(props.options).map(([value, name]) => (
        <button type="button" aria-pressed={value === props.value} onClick={() => props.onPick(value)}>
          {name}
        </button>
      ))}
    </div>
  );
}

export const Swatch = ({ color }: { color: string }) => <i class="swatch" style={{ background: color }} />;

export function LabelList({ labels: { __name__, ...labels } }: { labels: Labels }) {
  const pairs = Object.entries(labels);
  return (
    <span class="labels">
      {__name__ && <b>{__name__} </b>}
      {!__name__ && !pairs.length && <span class="dim">no labels</span>}
      {pairs.map(([name, value]) => (
        <>
          <span class="pair">
            <span class="dim">{name}=</span>
            {value}
          </span>{' '}
        </>
      ))}
    </span>
  );
}

export function Stat(props: { name: string; value: string; detail?: string; tone?: string | false }) {
  return (
    <div class={`stat ${props.tone || ''}`}>
      <span>{props.name}</span>
      <b>{props.value}</b>
      <span>{props.detail}</span>
    </div>
  );
}

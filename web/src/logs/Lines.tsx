// Lines and fields are hostile input. They reach the document only as text nodes, and the page's
// Content-Security-Policy makes any attempt to parse a string as HTML throw.
import { useMemo, useState } from 'preact/hooks';
import { escapeRegExp } from '../lib/format';
import { traceOf } from '../lib/ids';
import { service as serviceLink, serviceMetrics, serviceTraces, trace } from '../lib/links';
import { useParams } from '../lib/route';
import { around, clock, stamp } from '../lib/time';
import { Context } from './Context';
import { levelOf, type Entry } from './entries';
import { Filter } from './Fields';
import { soughtTexts } from './logql';

const maxPreview = 500;

function moveFocus(event: KeyboardEvent) {
  const row = (event.target as Element).closest('.entry');
  const next = { ArrowDown: row?.nextElementSibling, ArrowUp: row?.previousElementSibling }[event.key];
  if (!next) return;
  event.preventDefault();
  next.querySelector('button')!.focus();
}

/** Gives each line a key that a refresh does not change. */
function keyed(entries: Entry[]): Map<string, Entry> {
  const seen = new Map<string, number>();
  return new Map(
    entries.map((entry) => {
      seen.set(entry.id, (seen.get(entry.id) ?? 0) + 1);
      return [`${seen.get(entry.id)}${entry.id}`, entry];
    }),
  );
}

export function Lines({ query, entries, onOpen }: { query: string; entries: Entry[]; onOpen?: () => void }) {
  const { find } = useParams();
  const sought = useMemo(() => {
    const texts = [...soughtTexts(query), ...(find ? [find] : [])];
    return texts.length ? new RegExp(`(${texts.map(escapeRegExp).join('|')})`) : undefined;
  }, [query, find]);
  const [opened, setOpened] = useState(new Map<string, Entry>());
  const toggle = (key: string, entry: Entry) => {
    const next = new Map(opened);
    if (!next.delete(key)) {
      next.set(key, entry);
      onOpen?.();
    }
    setOpened(next);
  };
  // An open line stays, after the others, even when newer ones have pushed it out of the answer.
  const shown = new Map([...useMemo(() => keyed(entries), [entries]), ...opened]);
  const mixed = !!find || entries.some((entry) => entry.stream.service_name !== entries[0].stream.service_name);
  return (
    <div class="lines" onKeyDown={moveFocus}>
      {[...shown].map(([key, entry]) => (
        <Row key={key} {...{ entry, query, sought, mixed }} open={opened.has(key)} toggle={() => toggle(key, entry)} />
      ))}
    </div>
  );
}

interface RowProps {
  entry: Entry;
  query: string;
  sought?: RegExp;
  mixed: boolean;
  open: boolean;
  toggle: () => void;
}

function Row({ entry, query, sought, mixed, open, toggle }: RowProps) {
  const [level, traceID] = [levelOf(entry.fields), traceOf(entry.fields, entry.line)];
  const preview = entry.line
    .slice(0, maxPreview)
    .replace(/\r?\n$/, '')
    .replace(/\r?\n/g, '↵');
  return (
    <div class={`entry ${level}`}>
      <div class="head">
        <button class="plain" aria-expanded={open} onClick={toggle}>
          <time>{clock(entry.at)}</time>
          <span class="level">{level === 'other' ? '' : level}</span>
          {mixed && <span class="service">{entry.stream.service_name}</span>}
          <span class="text">
            {sought ? preview.split(sought).map((part, i) => (i % 2 ? <mark>{part}</mark> : part)) : preview}
          </span>
        </button>
        {traceID && <a href={trace(traceID, entry.fields.span_id)}>trace</a>}
      </div>
      {open && <Detail entry={entry} query={query} />}
    </div>
  );
}

function Detail({ entry, query }: { entry: Entry; query: string }) {
  const service = entry.stream.service_name;
  const [context, setContext] = useState(false);
  return (
    <div class="detail">
      <pre>{entry.line}</pre>
      <div class="links">
        <span class="dim">{stamp(entry.at)}</span>
        <button class="link" aria-expanded={context} onClick={() => setContext(!context)}>
          Lines around this
        </button>
        {service && <a href={serviceLink(service, around(entry.at))}>{service} at this time</a>}
        {service && <a href={serviceMetrics(service, around(entry.at))}>Its metrics</a>}
        {service && <a href={serviceTraces(service, around(entry.at))}>Its traces</a>}
      </div>
      {context && <Context query={query} entry={entry} />}
      <dl class="pairs">
        {Object.entries(entry.fields).map(([name, value]) => (
          <div>
            <dt>{name}</dt>
            <dd>
              <Filter query={query} name={name} value={value} />
            </dd>
          </div>
        ))}
      </dl>
    </div>
  );
}

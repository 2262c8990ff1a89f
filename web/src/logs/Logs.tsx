import type { ComponentChildren } from 'preact';
import { useEffect, useState } from 'preact/hooks';
import { getData } from '../lib/api';
import { count, duration, whole } from '../lib/format';
import { mayBeID } from '../lib/ids';
import { useKeys } from '../lib/keys';
import { serviceLogs } from '../lib/links';
import { useLoad } from '../lib/load';
import { comeBack, keepingPlace, leave } from '../lib/place';
import { href, update, useParams } from '../lib/route';
import { logSteps } from '../lib/series';
import { clock, currentRange, iso, setRange } from '../lib/time';
import { Card } from '../parts/bits';
import { Editor } from '../parts/Editor';
import { OverTime } from '../parts/Graph';
import { Names } from '../parts/Names';
import { Await, Empty, Failure, NothingYet } from '../parts/states';
import { queryLines, type Entry } from './entries';
import { Fields } from './Fields';
import { Lines } from './Lines';
import { asQuery, isLogQL, logQL, selectsLines } from './logql';
import { findLines, searchedIn } from './mentions';
import { useTail, type Tail } from './tail';
import { Volume } from './Volume';

const limits = [200, 1000, 5000];

export function Logs() {
  const { q = '', find = '', live, limit: wanted } = useParams();
  const [query, limit] = [asQuery(q), limits.find((n) => n === Number(wanted)) ?? limits[0]];
  const lines = selectsLines(query);
  // An id may be in a field as well as in the text, which no single query can ask. Other plain text ends such a search.
  const [id, plain] = [mayBeID(q) && !live, !isLogQL(q)];
  useEffect(() => {
    if (id || (plain && find)) update(id ? { q: '{}', find: q } : { find: undefined }, 'replaceState');
  }, [q, id, find]);
  // Live shows lines as they are committed, also those that polling would miss. It is off because it shows the newest lines in
  // place of the chosen range. Turn it on to watch a service. The gain was not measured. See journal/web-page.md.
  const toggleLive = () => lines && !find && update({ live: live ? undefined : '1' });
  useKeys({ l: toggleLive });
  return (
    <>
      <Editor
        query={query}
        label="LogQL query"
        hint={'Text to look for, or a LogQL query, such as {service_name="checkout"} |= "timeout"'}
        language={logQL}
      >
        <select aria-label="Lines to show" value={limit} onChange={(e) => update({ limit: e.currentTarget.value })}>
          {limits.map((n) => (
            <option value={n}>{whole(n)} lines</option>
          ))}
        </select>
        <button
          class="live"
          aria-pressed={!!live && lines}
          disabled={!lines || !!find}
          onClick={toggleLive}
          title="Live tail  l"
        >
          Live
        </button>
      </Editor>
      {!query ? (
        <Services />
      ) : !lines ? (
        <OverTime ask={logSteps} query={query} />
      ) : live ? (
        <Live key={query} query={query} limit={limit} />
      ) : (
        !id && <Found query={query} limit={limit} find={find} />
      )}
    </>
  );
}

function Services() {
  const services = useLoad(async (signal) => {
    const { from, to } = currentRange();
    const list = async (path: string) =>
      (await getData<string[] | null>(`loki/api/v1/${path}`, { start: iso(from), end: iso(to) }, signal)) ?? [];
    const [names, labels] = await Promise.all([list('label/service_name/values'), list('labels')]);
    return { names, any: labels.length > 0 };
  }, []);
  return (
    <Await of={services}>
      {({ names, any }) =>
        any ? (
          <Names
            names={names}
            label="Filter the services"
            title={(found) => count(found, 'service')}
            link={serviceLogs}
            aside={<a href={href('logs', { q: '{}' })}>Show all logs</a>}
          />
        ) : (
          <NothingYet signal="logs" other=", or Loki's push to /loki/api/v1/push" />
        )
      }
    </Await>
  );
}

interface Props {
  query: string;
  limit: number;
}

function Columns({ query, entries, children }: { query: string; entries: Entry[]; children: ComponentChildren }) {
  return (
    <div class="logs">
      <Fields query={query} entries={entries} />
      {children}
    </div>
  );
}

function Found({ query, limit, find }: Props & { find: string }) {
  const answer = useLoad(
    (signal) => keepingPlace('lines', () => findLines(query, find, currentRange(), limit, signal), signal),
    [query, find, limit],
  );
  const counted = find ? answer.data?.queries : [query];
  return (
    <>
      {find && (
        <p class="note well">
          Only the lines with <code>{find}</code>
          {answer.data && ` in ${searchedIn(answer.data.fields)}`}.{' '}
          <button class="link" onClick={() => update({ find: undefined })}>
            Show the others too
          </button>
        </p>
      )}
      {counted && !answer.error && answer.data?.entries.length !== 0 && <Volume queries={counted} />}
      <Await of={answer}>
        {({ entries }) =>
          entries.length ? (
            <Columns query={query} entries={entries}>
              <Card
                title={(entries.length < limit ? '' : 'The newest ') + count(entries.length, 'line')}
                aside={`answered in ${duration(answer.seconds)}`}
              >
                <Lines query={query} entries={entries} />
                {entries.length === limit && <Older entries={entries} />}
              </Card>
            </Columns>
          ) : (
            <Empty title="No lines">
              Nothing matches in this time range. A selector sees only a stream's labels: filter by other fields after
              it, as in <code>{'{service_name="checkout"} | detected_level="error"'}</code>.
            </Empty>
          )
        }
      </Await>
    </>
  );
}

function Older({ entries }: { entries: Entry[] }) {
  const oldest = entries.at(-1)!.at;
  const oneMoment = entries[0].at === oldest;
  // The end is excluded, so it is put just after the oldest line: its neighbours in that millisecond are not skipped.
  // If they fill the page, that would show the same page again.
  const older = () => setRange({ from: currentRange().from, to: oneMoment ? oldest : oldest + 1 });
  return (
    <footer>
      {oneMoment && (
        <p class="note">
          All these lines are of one millisecond, and it may have more. To see those, ask for more lines or add a
          filter.
        </p>
      )}
      <button onClick={older}>Show older lines</button>
    </footer>
  );
}

function stateOf({ open, trouble, silentSince }: Tail): string {
  if (trouble) return `Reconnecting: ${trouble}`;
  if (silentSince) return `No answer since ${clock(silentSince)}`;
  return open ? 'Following' : 'Connecting';
}

function Live({ query, limit }: Props) {
  const tail = useTail(query, limit);
  const [held, hold] = useState(() => comeBack<Tail>('live'));
  useEffect(() => leave('live', held ?? tail), [held, tail]);
  // A browser does not say why a websocket was refused, but the same query over HTTP does.
  const check = useLoad(
    !!tail.trouble && ((signal) => queryLines(query, { from: Date.now() - 1000, to: Date.now() }, 1, signal)),
    [query],
  );
  const { entries, received } = held ?? tail;
  if (check.error && !entries.length) return <Failure error={check.error} />;
  const title = held ? 'Paused' : stateOf(tail);
  const pause = <button onClick={() => hold(held ? undefined : tail)}>{held ? 'Resume' : 'Pause'}</button>;
  return (
    <Columns query={query} entries={entries}>
      <Card title={title} aside={pause}>
        {tail.restarted && (
          <p class="note">
            The tail could not go on where it broke off, and began again from the newest lines at{' '}
            {new Date(tail.restarted).toLocaleTimeString()}. It may have missed some before then: turn Live off to
            search for them.
          </p>
        )}
        {received > entries.length && (
          <p class="caveat">
            These are the {whole(entries.length)} lines that came last. {whole(received - entries.length)} more are left
            out: narrow the query, or turn Live off to search for them.
          </p>
        )}
        <Lines query={query} entries={entries} onOpen={() => hold(held ?? tail)} />
        {!entries.length && <Empty title="Waiting for lines">They will show here as they are committed.</Empty>}
      </Card>
    </Columns>
  );
}

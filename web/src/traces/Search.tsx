import { useRef } from 'preact/hooks';
import { getData } from '../lib/api';
import { count, duration } from '../lib/format';
import { fieldsOf, submitted, useKeys } from '../lib/keys';
import { trace } from '../lib/links';
import { useLoad } from '../lib/load';
import { keepingPlace } from '../lib/place';
import { go, href, submit, update, useParams, type Params } from '../lib/route';
import { matchTraces, measuresSpans, spanSteps, type Summary } from '../lib/tempo';
import { currentRange } from '../lib/time';
import { Card, Tabs } from '../parts/bits';
import { Choice } from '../parts/Choice';
import { Editor } from '../parts/Editor';
import { OverTime } from '../parts/Graph';
import { Await, Empty, NothingYet } from '../parts/states';
import { bounds, searchTraces, summarize } from './finding';
import { TraceList } from './TraceList';

const limit = 100;

export function Search() {
  const { q } = useParams();
  if (!q) return <ByForm />;
  return (
    <>
      <Editor query={q} label="TraceQL query" hint="A TraceQL query" language={() => []}>
        <button onClick={() => update({ q: undefined })}>Use the form</button>
      </Editor>
      {measuresSpans(q) ? <OverTime ask={spanSteps} query={q} /> : <ByQuery query={q} />}
    </>
  );
}

function ByQuery({ query }: { query: string }) {
  const found = useLoad(
    (signal) => keepingPlace('traces', () => matchTraces(query, currentRange(), limit, signal), signal),
    [query],
  );
  return (
    <Await of={found}>
      {(traces) =>
        traces.length ? (
          <Results traces={traces} seconds={found.seconds} />
        ) : (
          <Empty title="No traces">Nothing matches in this time range.</Empty>
        )
      }
    </Await>
  );
}

function useNames(path?: string) {
  const names = useLoad(!!path && (async (signal) => getData<string[]>(path, bounds(), signal)), [path]);
  return path ? (names.data ?? []) : undefined;
}

function ByForm() {
  const { service, operation, tags = '', min = '', max = '', errors } = useParams();
  const conditions = { service, operation, tags, min, max, errors };
  const found = useLoad(
    (signal) => keepingPlace('traces', () => searchTraces(conditions, limit, signal), signal),
    [conditions],
  );
  const services = useNames('api/services');
  const operations = useNames(service && `api/services/${encodeURIComponent(service)}/operations`);
  const tagsInput = useRef<HTMLInputElement>(null);
  useKeys({ '/': () => tagsInput.current!.focus() });
  const apply = (event: Event) => {
    const fields = submitted(event);
    if (/^(?!\d{16,31}$)[0-9a-f]{16,32}$/i.test(fields.tags)) go(trace(fields.tags));
    else if (/^[(\s]*\{/.test(fields.tags)) go(href('traces', { q: fields.tags }));
    else if (fields.tags && !/[=<>]/.test(fields.tags)) go(href('find', { find: fields.tags }));
    else submit(fields);
  };
  /** Every control searches with all that the form shows, also what has only been typed. */
  const pick = (params: Params) => update({ ...fieldsOf(tagsInput.current!.form!), ...params });
  return (
    <>
      <form class="search" onSubmit={apply}>
        <Choice
          label="Service"
          value={service}
          names={services}
          onPick={(service) => pick({ service, operation: undefined })}
        />
        <Choice label="Operation" value={operation} names={operations} onPick={(operation) => pick({ operation })} />
        <label class="grow">
          Tags, TraceQL or an id
          <input
            name="tags"
            key={tags}
            ref={tagsInput}
            defaultValue={tags}
            placeholder="http.response.status_code=500"
          />
        </label>
        <label>
          Longer than <input name="min" key={min} defaultValue={min} size={8} placeholder="100ms" />
        </label>
        <label>
          Shorter than <input name="max" key={max} defaultValue={max} size={8} placeholder="5s" />
        </label>
        <button type="button" aria-pressed={!!errors} onClick={() => pick({ errors: errors ? undefined : '1' })}>
          Errors only
        </button>
        <button class="primary">Search</button>
      </form>
      <Await of={found}>
        {(traces) =>
          traces.length ? (
            <Results traces={traces.map(summarize)} seconds={found.seconds} />
          ) : Object.values(conditions).some(Boolean) ? (
            <Empty title="No traces">
              A trace matches if one of its spans meets every condition. Drop a condition, or choose a longer range.
            </Empty>
          ) : (
            <NothingYet signal="traces" />
          )
        }
      </Await>
    </>
  );
}

function Results({ traces, seconds }: { traces: Summary[]; seconds?: number }) {
  const { order = '' } = useParams();
  const aside = (
    <>
      answered in {duration(seconds)}
      <Tabs
        label="Order"
        value={order}
        options={{ '': 'Newest', longest: 'Longest' }}
        onPick={(order) => update({ order })}
      />
    </>
  );
  return (
    <Card title={(traces.length < limit ? '' : 'The newest ') + count(traces.length, 'trace')} aside={aside}>
      <TraceList traces={traces.toSorted((a, b) => (order ? b.seconds - a.seconds : b.start - a.start))} />
    </Card>
  );
}

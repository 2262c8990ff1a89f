// The places in which the box looks. Each gives a card, or nothing if it has found nothing.
import type { ComponentChild } from 'preact';
import { queryLink, stateOf, type Group } from '../alerts/rules';
import { get, getData, Refusal } from '../lib/api';
import { count, escapeRegExp, having, quote, type Labels } from '../lib/format';
import { likelyFields, mayBeID, traceIDsIn } from '../lib/ids';
import { service, serviceOfJob, traceLogs } from '../lib/links';
import { href } from '../lib/route';
import { matchTraces, measuresSpans } from '../lib/tempo';
import { around, currentRange, dateTime, parseTime } from '../lib/time';
import { Lines } from '../logs/Lines';
import { isLogQL } from '../logs/logql';
import { findLines, searchedIn } from '../logs/mentions';
import { firstQuery } from '../metrics/Browser';
import { Card } from '../parts/bits';
import { NameList } from '../parts/Names';
import { labelValues, listServices, slashed } from '../services/directory';
import { fetchTrace, searchTraces, summarize } from '../traces/finding';
import { TraceList } from '../traces/TraceList';

export type Search = (text: string, signal: AbortSignal) => Promise<{ card: ComponentChild; where?: string }>;

const [maxNames, maxLines, maxTraces, sampledTraces, sampledTargets] = [24, 50, 20, 20, 200];
/** No name or id is longer. */
const maxName = 200;
/** The start of a long line is enough to find it. */
const maxSought = 1000;

/** Takes a refusal with this status for an empty answer. */
const unless = (status: number) => (error: Error) => {
  if (error instanceof Refusal && error.status === status) return undefined;
  throw error;
};

type Offer = [text: string, address: string];

const offers = (title: string, links: Offer[]) =>
  links.length > 0 && (
    <Card title={title}>
      <div class="offers">
        {links.map(([text, address]) => (
          <a class="button" href={address}>
            {text}
          </a>
        ))}
      </div>
    </Card>
  );

const byTraceID: Search = async (text, signal) => {
  const ids = traceIDsIn(text);
  const traces = await Promise.all(ids.map((id) => fetchTrace(id, signal).catch(unless(404))));
  const cards = traces
    .filter((trace) => trace !== undefined)
    .map((trace) => (
      <Card title={`Trace ${trace.id}`} aside={<a href={traceLogs(trace)}>Logs of this trace</a>}>
        <TraceList traces={[summarize(trace)]} />
      </Card>
    ));
  return { card: cards.length > 0 && cards, where: ids.length ? "Traces' ids, of any time" : undefined };
};

/** The node is the judge of what is a query. It is asked about a second of 1970, which costs nothing. */
const asQuery: Search = async (q, signal) => {
  const never = { start: 1, end: 2, step: '1s' };
  const tempo = measuresSpans(q) ? 'metrics/query_range' : 'search';
  const languages = [
    { name: 'PromQL', view: 'metrics', may: /[{([]/.test(q), path: 'api/v1/format_query', args: { query: q } },
    { name: 'LogQL', view: 'logs', may: isLogQL(q), path: 'loki/api/v1/query_range', args: { query: q, ...never } },
    { name: 'TraceQL', view: 'traces', may: /^[(\s]*\{/.test(q), path: `tempo/api/${tempo}`, args: { q, ...never } },
  ];
  const answers = await Promise.all(languages.map((l) => l.may && get(l.path, l.args, signal).catch(unless(400))));
  const links = languages.filter((_, i) => answers[i]).map((l): Offer => [`Run as ${l.name}`, href(l.view, { q })]);
  return { card: offers('This is a query', links) };
};

const asTime: Search = async (text) => {
  const at = parseTime(text);
  return { card: !isNaN(at) && offers('This is a time', [[`Go to ${dateTime(at)}`, href('services', around(at))]]) };
};

const named = (what: string, names: string[], link: (name: string) => string) => ({
  where: `The names of ${what}s`,
  card: names.length > 0 && (
    <Card title={count(names.length, what)}>
      <NameList names={names.toSorted((a, b) => a.length - b.length)} link={link} limit={maxNames} />
    </Card>
  ),
});

/** Lets the node leave out most names, before it looks at their series. */
const firstWord = (text: string) => `(?i:.*${escapeRegExp(text.split(/\s/)[0])}.*)`;

const inServices: Search = async (text, signal) => {
  if (text.length > maxName) return { card: false };
  const { services } = await listServices(currentRange(), signal, firstWord(text));
  return named('service', services.map((s) => s.name).filter(having(text)), service);
};

const inMetrics: Search = async (text, signal) => {
  if (text.length > maxName) return { card: false };
  const names = await labelValues('__name__', currentRange(), signal, `{__name__=~${quote(firstWord(text))}}`);
  const mayBePaired = names.some((name) => /_(count|sum)$/.test(name));
  const others = mayBePaired
    ? await labelValues('__name__', currentRange(), signal, '{__name__=~".+_(count|sum)"}')
    : [];
  return named('metric', names.filter(having(text)), (name) => href('metrics', { q: firstQuery(name, others) }));
};

const inTargets: Search = async (text, signal) => {
  if (text.length > maxName || /\s/.test(text)) return { card: false };
  // These two have a series for each sender. A selector without a name would read every metric.
  const [range, targets] = [currentRange(), '__name__=~"up|target_info"'];
  const args = { 'match[]': `{${targets}}`, start: range.from / 1000, end: range.to / 1000, limit: sampledTargets };
  const sample = await getData<Labels[]>('api/v1/series', args, signal);
  const labels = sample.length ? likelyFields(text, sample, ['instance', 'pod', 'k8s_pod_name']) : [];
  const jobsBy = (label: string) => labelValues('job', range, signal, `{${targets}, ${quote(label)}=${quote(text)}}`);
  const jobs = (await Promise.all(labels.map(jobsBy))).flat();
  const known = slashed(jobs).length ? (await listServices(range, signal)).services.map(({ name }) => name) : [];
  const names = [...new Set(jobs.map((job) => serviceOfJob(job, known)))];
  return {
    where: labels.length ? `The series up and target_info, in ${labels.join(', ')}` : undefined,
    card: names.length > 0 && (
      <Card title={`${count(names.length, 'service')} with it as a label`}>
        <NameList names={names} link={service} limit={maxNames} />
      </Card>
    ),
  };
};

const inRules: Search = async (text, signal) => {
  if (text.length > maxName) return { card: false };
  const found = await getData<{ groups: Group[] }>('api/v1/rules', { 'rule_name[]': text }, signal).catch((error) => {
    // A reader who is narrowed to a selector sees no rules.
    if (!(error instanceof Refusal && error.status === 403)) throw error;
  });
  if (!found) return { card: false };
  const { groups } = found;
  const rules = groups.flatMap((group) => group.rules).slice(0, maxNames);
  const links = rules.map((rule): Offer => [`Graph ${rule.name}, which is ${stateOf(rule)}`, queryLink(rule)]);
  return { where: 'The whole names of rules', card: offers('This is a rule', links) };
};

const inSpans: Search = async (text, signal) => {
  const sample = text.length > maxName ? [] : (await searchTraces({}, sampledTraces, signal)).flatMap((t) => t.spans);
  if (!sample.length) return { card: false };
  const rows = sample.map((s) => Object.fromEntries([...s.resource, ...s.tags].map((t) => [t.key, String(t.value)])));
  const fields = likelyFields(text, rows, ['request.id', 'request_id', 'http.request.header.x-request-id']);
  const values = [quote(text), ...(/^[1-9]\d*$/.test(text) && BigInt(text) < 2n ** 63n ? [text] : [])];
  const inFields = fields.flatMap((name) => values.map((value) => `.${quote(name)} = ${value}`));
  // The indexes cannot answer an `||` of attributes and anything else, so that is a query of its own.
  const intrinsic = /^[0-9a-f]{16}$/.test(text) ? 'span:id' : !mayBeID(text) && 'name';
  const where = `Spans, in ${[...fields, intrinsic].filter(Boolean).join(', ')}`;
  for (const condition of [inFields.join(' || '), intrinsic && `${intrinsic} = ${quote(text)}`].filter(Boolean)) {
    const q = `{ ${condition} }`;
    const traces = await matchTraces(q, currentRange(), maxTraces, signal);
    if (!traces.length) continue;
    const title = `${traces.length < maxTraces ? '' : 'The newest '}${count(traces.length, 'trace')} with it in a span`;
    return {
      where,
      card: (
        <Card title={title} aside={<a href={href('traces', { q })}>Open in Traces</a>}>
          <TraceList traces={traces} />
        </Card>
      ),
    };
  }
  return { where, card: false };
};

const linesWith: Search = async (find, signal) => {
  const { entries, fields } = await findLines('{}', find, currentRange(), maxLines, signal);
  const title = (entries.length < maxLines ? '' : 'The newest ') + count(entries.length, 'line');
  return {
    where: `Lines, in ${searchedIn(fields)}`,
    card: entries.length > 0 && (
      <Card title={title} aside={<a href={href('logs', { q: '{}', find })}>Open in Logs</a>}>
        <Lines query="{}" entries={entries} />
      </Card>
    ),
  };
};

const inLines: Search = async (text, signal) => {
  // A pasted stack trace is usually stored as many lines.
  const line = [...text.split('\n')[0].trim()].slice(0, maxSought).join('');
  // A header, a pair or an address also stands for the trace's id in it.
  const [id = line.toLowerCase()] = line.split(/\s+/).length <= 2 ? traceIDsIn(line) : [];
  const found = await Promise.all(
    (id === line.toLowerCase() ? [line] : [line, id]).map((find) => linesWith(find, signal)),
  );
  const cards = found.map(({ card }) => card).filter(Boolean);
  return { where: found[0].where, card: cards.length > 0 && cards };
};

export const searches = [byTraceID, asQuery, asTime, inServices, inMetrics, inTargets, inRules, inSpans, inLines];

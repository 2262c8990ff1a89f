// What the page knows of LogQL: enough to colour it, complete it and add a filter. The node does the parsing.
import type { CompletionContext } from '@codemirror/autocomplete';
import { StreamLanguage } from '@codemirror/language';
import { getData } from '../lib/api';
import { bare, quote } from '../lib/format';

const words = `json logfmt regexp pattern unpack line_format label_format drop keep decolorize unwrap
  count_over_time rate bytes_over_time bytes_rate absent_over_time sum_over_time avg_over_time min_over_time
  max_over_time quantile_over_time sum avg min max count topk bottomk by without and or offset`.split(/\s+/);

/** Whether the query's answer is lines, rather than series. */
export const selectsLines = (query: string) => bare(query).trimStart().startsWith('{');

const rewriting = /\|\s*(line_format|label_format|drop|keep|decolorize|unpack)\b(?!\s*[=!<>])/;

/** A query up to its first stage that changes a line's text or its stream's labels. */
export const beforeRewriting = (query: string) => query.slice(0, rewriting.exec(bare(query))?.index);

/** The first query of lines in a query of series. */
export function linesIn(query: string): string | undefined {
  const found = /\{.*?(?=\s*(\[|\|\s*unwrap\b))/s.exec(bare(query));
  if (!found) return undefined;
  const unopened = found[0].split(')').length - found[0].split('(').length;
  return query.slice(found.index, found.index + found[0].replace(new RegExp(`(\\s*\\)){${unopened}}$`), '').length);
}

/** Narrows a query, at its end. Only the service can go in the selector, since every stream has it as a label. */
export function withFilter(query: string, name: string, operator: '=' | '!=', value: string): string {
  const [filter, syntax] = [name + operator + quote(value), bare(query)];
  if (name !== 'service_name' || beforeRewriting(query) !== query)
    return `${query.slice(0, syntax.trimEnd().length)} | ${filter}`;
  const head = query.slice(0, syntax.slice(0, syntax.indexOf('}')).trimEnd().length);
  return head + (head.endsWith('{') ? '' : ', ') + filter + query.slice(syntax.indexOf('}'));
}

/** Matches the text that the query's `|=` filters look for. */
export function soughtTexts(query: string): string[] {
  return [...query.matchAll(/\|=\s*(?:"([^"\\]+)"|`([^`]+)`)/g)].map((match) => match[1] ?? match[2]);
}

const selector = /^\s*\{\s*(\}|\w+\s*(=|!|$))/;
const call =
  /^[\s\d.(+*/-]*(sum|avg|min|max|count|stddev|stdvar|(approx_)?topk|bottomk|sort(_desc)?|label_replace|vector|(bytes_)?rate|rate_counter|\w+_over_time)\s*((by|without)\s*)?\(/i;

/** Whether a text is meant as a query, even a wrong one. `handler(x)`, `count(*)` and JSON are not. */
export function isLogQL(text: string): boolean {
  const syntax = bare(text);
  return selector.test(syntax.replace(/^[\s(]*/, '')) || (call.test(syntax) && /\{|vector/i.test(syntax));
}

/** Anything else, typed where a query belongs, is taken as text to look for. */
export const asQuery = (text: string) => (!text || isLogQL(text) ? text : `{} |= ${quote(text)}`);

async function complete(context: CompletionContext) {
  const names = (path: string) => getData<string[] | null>(`loki/api/v1/${path}`).catch(() => []);
  const before = context.state.sliceDoc(0, context.pos);
  const value = /\{(?:[^}]*,)?\s*(\w+)\s*(?:=~?|![=~])\s*"([^"]*)$/.exec(before);
  const word = context.matchBefore(/\w*/)!;
  const offer = (from: number, labels: string[] | null, validFor: RegExp) => ({
    from,
    validFor,
    options: (labels ?? []).map((label) => ({ label })),
  });
  if (value) return offer(context.pos - value[2].length, await names(`label/${value[1]}/values`), /^[^"]*$/);
  if (/["`]/.test(bare(before))) return null;
  if (/\{([^}]*,)?\s*\w*$/.test(bare(before))) return offer(word.from, await names('labels'), /^\w*$/);
  return context.explicit || /[|(]\s*\w+$/.test(before) ? offer(word.from, words, /^\w*$/) : null;
}

export const logQL = () =>
  StreamLanguage.define({
    token(stream) {
      if (stream.match(/^(?:"(?:[^"\\]|\\.)*"?|`[^`]*`?)/)) return 'string';
      if (stream.match(/^#.*/)) return 'comment';
      if (stream.match(/^\d[\w.]*/)) return 'number';
      if (stream.match(/^\w+/)) return words.includes(stream.current()) ? 'keyword' : 'labelName';
      return /[|=!~<>]/.test(stream.next()!) ? 'operator' : null;
    },
    languageData: { autocomplete: complete },
  });

import type { Labels } from '../lib/format';
import { href, type Params } from '../lib/route';
import { linesIn, withFilter } from '../logs/logql';

export interface Alert {
  labels: Labels;
  annotations: Labels;
  state: string;
  activeAt: string;
  value: string;
}

export interface Rule {
  type: 'alerting' | 'recording';
  name: string;
  query: string;
  language: string;
  labels?: Labels;
  state?: string;
  duration?: number;
  health: string;
  lastError?: string;
  /** Why nobody is told of its alerts. */
  undelivered?: string;
  lastEvaluation: string;
  alerts?: Alert[];
}

export interface Group {
  name: string;
  file: string;
  interval: number;
  rules: Rule[];
}

/** Most urgent first. A rule that has not been evaluated is never shown as quiet. */
export const states = ['failing', 'firing', 'pending', 'unknown', 'quiet', 'recording'] as const;
export type State = (typeof states)[number];

export const tones: Record<string, string> = { failing: 'bad', firing: 'bad', pending: 'warn', quiet: 'good' };

export function stateOf(rule: Rule): State {
  if (rule.health === 'err') return 'failing';
  if (rule.state === 'firing' || rule.state === 'pending') return rule.state;
  if (rule.health !== 'ok') return 'unknown';
  return rule.type === 'recording' ? 'recording' : 'quiet';
}

/** A range that ends now and shows how an alert began, whatever range the page was left at. */
export function sinceBefore(alerts: Alert[] = []): Params {
  const began = alerts.reduce((first, alert) => Math.min(first, Date.parse(alert.activeAt)), Date.now());
  const hours = Math.max(1, Math.ceil((1.25 * (Date.now() - began)) / 3600_000));
  return { from: `now-${hours}h`, to: undefined };
}

/** Only in a rule can TraceQL have an offset. */
const withoutOffset = (query: string) => query.replace(/\s+offset\s+\w+$/, '');

export const queryLink = (rule: Rule, range = sinceBefore(rule.alerts)) =>
  rule.language === 'traceql'
    ? href('traces', { q: withoutOffset(rule.query), ...range })
    : href(/logql/i.test(rule.language) ? 'logs' : 'metrics', { q: rule.query, ...range });

/** The query of the lines behind an alert, if its rule is about logs. */
export function linesOf(rule: Rule, { service_name: service }: Labels): string | undefined {
  const query = /logql/i.test(rule.language) ? linesIn(rule.query) : undefined;
  return query && service && !rule.labels?.service_name ? withFilter(query, 'service_name', '=', service) : query;
}

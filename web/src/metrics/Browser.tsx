import { count, quote } from '../lib/format';
import { jobMatcher } from '../lib/links';
import { useLoad } from '../lib/load';
import { href } from '../lib/route';
import { currentRange } from '../lib/time';
import { Names } from '../parts/Names';
import { Await, Empty, NothingYet } from '../parts/states';
import { labelValues } from '../services/directory';

/** A first query for a metric, from what its name and those beside it say of its type. */
export function firstQuery(name: string, others: string[], service?: string): string {
  const plain = /^[a-zA-Z_:][\w:]*$/.test(name);
  const matchers = [!plain && quote(name), service && jobMatcher(service)].filter(Boolean).join(', ');
  const selector = (plain ? name : '') + (matchers && `{${matchers}}`);
  const by = service ? 'instance' : 'job';
  if (name.endsWith('_bucket')) return `histogram_quantile(0.99, sum by (le, ${by}) (rate(${selector}[5m])))`;
  const partner = name.replace(/_(count|sum)$/, (end) => (end === '_sum' ? '_count' : '_sum'));
  const isCounter = name.endsWith('_total') || (partner !== name && others.includes(partner));
  return isCounter ? `sum by (${by}) (rate(${selector}[5m]))` : selector;
}

/** The names of the metrics, or of one service's, to start from. */
export function Browser({ service }: { service?: string }) {
  const names = useLoad(
    async (signal) => labelValues('__name__', currentRange(), signal, service && `{${jobMatcher(service)}}`),
    [service],
  );
  return (
    <Await of={names}>
      {(all) => {
        if (!all.length && service)
          return <Empty title={`No metrics of ${service}`}>No series in this time range has it as its job.</Empty>;
        if (!all.length) return <NothingYet signal="metrics" other=", or Prometheus's remote write to /api/v1/write" />;
        return (
          <Names
            names={all}
            label="Filter the metrics"
            title={(found) => count(found, 'metric') + (service ? ` of ${service}` : '')}
            link={(name) => href('metrics', { q: firstQuery(name, all, service) })}
          />
        );
      }}
    </Await>
  );
}

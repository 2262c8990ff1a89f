import { count, duration, whole } from '../lib/format';
import { trace } from '../lib/links';
import type { Summary } from '../lib/tempo';
import { clock } from '../lib/time';
import { LabelList, Table } from '../parts/bits';

export function TraceList({ traces, brief }: { traces: Summary[]; brief?: boolean }) {
  const longest = Math.max(1e-6, ...traces.map((t) => t.seconds));
  const head = ['~Start', 'Root span', '>Duration', ...(brief ? [] : ['~', '~>Services', '~>Spans'])];
  const rows = traces.map((t) => [
    <time class="dim">{clock(t.start)}</time>,
    <>
      <a class="root" href={trace(t.id)}>
        <b>{t.service}</b> {t.operation}
      </a>{' '}
      {t.failures > 0 && <span class="badge bad">{count(t.failures, 'error')}</span>}
      {t.selected?.spans.map((labels) => (
        <div>
          <LabelList labels={labels} />
        </div>
      ))}
      {!!t.selected?.more && <div class="dim">and {count(t.selected.more, 'more span')}</div>}
    </>,
    t.rounded && !t.seconds ? '< 1 ms' : duration(t.seconds),
    <div class="meter">
      <i class={t.failures ? 'failed' : undefined} style={{ width: `${(100 * t.seconds) / longest}%` }} />
    </div>,
    <span title={t.services.join(', ')}>{t.services.length}</span>,
    whole(t.spans),
  ]);
  return <Table head={head} rows={rows.map((cells) => cells.slice(0, head.length))} />;
}

import { useEffect, useRef, useState } from 'preact/hooks';
import { change, get, getData } from '../lib/api';
import { duration, type Labels } from '../lib/format';
import { submitted } from '../lib/keys';
import { useLoad } from '../lib/load';
import { refresh } from '../lib/route';
import { Card, LabelList, Table } from '../parts/bits';

export interface Silence {
  id: string;
  labels: Labels;
  endsAt: string;
  createdBy: string;
  comment: string;
}

const path = 'api/v1/silences';
const lengths = { '1h': '1 hour', '4h': '4 hours', '1d': '1 day', '1w': '1 week' };

/** The tenant's silences, and whether the user may change them. It asks nothing unless they are wanted. */
export function useSilences(wanted: boolean, every: number) {
  const { data = [], error } = useLoad(wanted && ((signal) => getData<Silence[]>(path, {}, signal)), [], every);
  const me = useLoad(wanted && ((signal) => get<{ rights: string[] }>('api/v1/whoami', {}, signal)), []);
  return { all: data, error, mayChange: !!me.data?.rights.includes('rules') };
}
export type Silencing = ReturnType<typeof useSilences>;

export const isSilenced = ({ all }: Silencing, alert: Labels) =>
  all.some(({ labels }) => Object.entries(labels).every(([name, value]) => (alert[name] ?? '') === value));

/** Makes a change, and then shows its effect or says why it has failed. */
function useChange(done?: () => void) {
  const [{ busy, problem }, setState] = useState<{ busy?: boolean; problem?: string }>({});
  const make = async (...request: Parameters<typeof change>) => {
    setState({ busy: true });
    try {
      await change(...request);
      setState({});
      done?.();
    } catch (error) {
      setState({ problem: (error as Error).message });
    }
    refresh(); // also after a failure, since the change may have been made
  };
  const trouble = problem && (
    <p class="bad" role="alert">
      {problem}
    </p>
  );
  return { make, busy, trouble };
}

export function NewSilence({ labels, onClose }: { labels: Labels; onClose: () => void }) {
  const { make, busy, trouble } = useChange(onClose);
  const reason = useRef<HTMLInputElement>(null);
  useEffect(() => reason.current?.focus(), [labels]);
  const submit = (event: Event) => make('POST', path, { ...submitted(event), labels: JSON.stringify(labels) });
  return (
    <Card title="New silence">
      <form class="silence" onSubmit={submit}>
        <p>
          Alertmanager will tell nobody of alerts that have all these labels: <LabelList labels={labels} />
        </p>
        <label>
          For{' '}
          <select name="duration">
            {Object.entries(lengths).map(([value, name]) => (
              <option value={value}>{name}</option>
            ))}
          </select>
        </label>
        <label>
          Why <input name="comment" maxLength={1000} required ref={reason} />
        </label>
        <button class="primary" disabled={busy}>
          Silence it
        </button>
        <button type="button" onClick={onClose}>
          Cancel
        </button>
        {trouble}
      </form>
    </Card>
  );
}

export function Silences({ of: { all, error, mayChange } }: { of: Silencing }) {
  const { make, busy, trouble } = useChange();
  if (error) return <p class="note">The silences cannot be shown: {error.message}</p>;
  const rows = all.map((s) => [
    <LabelList labels={s.labels} />,
    s.comment,
    s.createdBy,
    duration(Math.max(1, Math.round((Date.parse(s.endsAt) - Date.now()) / 1000))),
    mayChange && (
      <button class="link" disabled={busy} onClick={() => make('DELETE', `${path}/${encodeURIComponent(s.id)}`)}>
        End
      </button>
    ),
  ]);
  return all.length ? (
    <Card title="Silences" aside={trouble}>
      <Table head={['Labels', 'Why', '~By', '>Ends in', '>']} rows={rows} />
    </Card>
  ) : null;
}

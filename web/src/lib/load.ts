import { useEffect, useState } from 'preact/hooks';
import { refreshes, useParams } from './route';
import { useStore } from './store';

// Refreshing keeps a view current. It is off unless chosen, and each refresh asks the view's queries again. Turn it on for a
// view that is being watched. The gain was not measured, and no journal entry covers it.
/** The values of the parameter `every`, in seconds. */
export const repeats = { 0: 'Off', 10: '10 s', 60: '1 min' };

export interface Loaded<T> {
  data?: T;
  error?: Error;
  busy: boolean;
  seconds?: number;
}

/**
 * Runs load whenever its inputs, the time range or the way of reading change, on a refresh, and `every` seconds
 * after it ends, or as often as the user has chosen. The last answer stays only while the same question is asked again.
 */
export function useLoad<T>(
  load: ((signal: AbortSignal) => Promise<T>) | false,
  inputs: unknown[],
  every = 0,
): Loaded<T> {
  const { from, to, token, consistency, tenant, every: chosen = '' } = useParams();
  if (!every && Object.hasOwn(repeats, chosen)) every = Number(chosen);
  const question = JSON.stringify([!!load, inputs, from, to, token, consistency, tenant]);
  const [state, setState] = useState<Loaded<T> & { question?: string }>({ busy: false });

  useEffect(() => {
    if (!load) return;
    const abort = new AbortController();
    let timer: number | undefined;
    const run = async () => {
      const began = performance.now();
      const outcome = await load(abort.signal).then(
        (data) => ({ data }),
        (error: Error) => ({ error }),
      );
      if (abort.signal.aborted) return;
      setState({ ...outcome, question, busy: false, seconds: (performance.now() - began) / 1000 });
      if (every) timer = setTimeout(run, every * 1000);
    };
    setState((last) => ({ ...last, busy: true }));
    void run();
    return () => {
      abort.abort();
      clearTimeout(timer);
    };
  }, [question, every, useStore(refreshes)]);

  return state.question === question ? state : { busy: !!load };
}

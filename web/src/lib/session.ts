// Who the tab is signed in as: by a credential's secret, or by a token of the store's issuer, which is renewed before it ends.
import { go } from './route';
import { kept, Store } from './store';

/** The credential lasts as long as the tab, and is never part of an address. */
export const secret = kept('sessionStorage', 'secret');

/** What the tab must remember while it is away at the issuer. */
const departure = kept('sessionStorage', 'departure');
interface Departure {
  state: string;
  verifier: string;
  view: string;
}

/** How to get the next token. Its times are by this browser's clock. */
const renewal = kept('sessionStorage', 'renewal');
interface Renewal {
  token: string;
  due: number;
  ends: number;
}

interface Session {
  token: string;
  seconds: number;
  refresh_token?: string;
}

/** Whether a sign-in at the issuer is under way, or why it has failed. */
export const signingIn = new Store<{ busy?: boolean; problem?: string }>({});

const checkEvery = 1000;
const retryAfter = 10_000;
const redirect_uri = location.origin + location.pathname;

class Denial extends Error {}

async function step<T>(form: Record<string, string>): Promise<T> {
  const init = { method: 'POST', body: new URLSearchParams(form), signal: AbortSignal.timeout(20_000) };
  const reply = await fetch(new URL('api/v1/signin', document.baseURI), init);
  if (reply.ok) return reply.json();
  throw new (reply.status < 500 ? Denial : Error)((await reply.text()).trim() || reply.statusText);
}

function keep({ token, seconds, refresh_token }: Session) {
  const now = Date.now();
  renewal.set(
    refresh_token ? JSON.stringify({ token: refresh_token, due: now + seconds * 750, ends: now + seconds * 1000 }) : '',
  );
  secret.set(token);
}

/** Signs in with a credential's secret, or with none signs out. */
export function setSecret(value: string) {
  renewal.set('');
  signingIn.set({});
  secret.set(value);
}

async function attempt(work: () => Promise<void>) {
  signingIn.set({ busy: true });
  signingIn.set(
    await work().then(
      () => ({}),
      (error: Error) => ({ problem: error.message }),
    ),
  );
}

export const leaveForIssuer = () =>
  attempt(async () => {
    const { url, state, verifier } = await step<Departure & { url: string }>({ redirect_uri });
    departure.set(JSON.stringify({ state, verifier, view: location.hash }));
    location.assign(url);
  });

/** Ends the sign-in, if the issuer has sent the tab back here. */
export function returnFromIssuer() {
  const answer = new URLSearchParams(location.search);
  if (!answer.has('state')) return;
  const left: Partial<Departure> = JSON.parse(departure.value || '{}');
  departure.set('');
  go(location.pathname + (left.view ?? ''), 'replaceState');
  void attempt(async () => {
    const code = answer.get('code');
    if (answer.get('state') !== left.state) throw new Error('This tab did not begin that sign-in.');
    if (!code) throw new Error(`The issuer says: ${answer.get('error_description') ?? answer.get('error')}`);
    keep(await step<Session>({ redirect_uri, code, verifier: left.verifier ?? '' }));
  });
}

let renewing: Promise<void> | undefined;

async function renew(held: Renewal) {
  const before = renewal.value;
  const outcome = await step<Session>({ refresh_token: held.token }).catch((error: Error) => error);
  if (renewal.value !== before) return; // the person has signed out meanwhile
  if (outcome instanceof Denial) renewal.set('');
  else if (outcome instanceof Error) renewal.set(JSON.stringify({ ...held, due: Date.now() + retryAfter }));
  else keep(outcome);
}

/** Renews the token if that is due. It waits for the new one only if the old has ended, as after a laptop's sleep. */
export async function keepSignedIn() {
  const held: Renewal | null = JSON.parse(renewal.value || 'null');
  if (!held || Date.now() < held.due) return;
  renewing ??= renew(held).finally(() => (renewing = undefined));
  if (Date.now() > held.ends - checkEvery) await renewing;
}

setInterval(keepSignedIn, checkEvery);

import icon from '../icon.svg';
import { submitted } from '../lib/keys';
import { leaveForIssuer, setSecret, signingIn } from '../lib/session';
import { useStore } from '../lib/store';

/** `refused` is why the node does not take the tab's credential. */
export function SignIn({ issuer, refused }: { issuer?: string; refused?: string }) {
  const { busy, problem } = useStore(signingIn);
  const trouble =
    problem ?? (refused && `That credential is not valid, or has been revoked. The node says: ${refused}`);
  return (
    <form class="card signin fields" onSubmit={(event) => setSecret(submitted(event).secret)}>
      <h1>
        <img src={icon} alt="" /> Sign in to Pail
      </h1>
      {issuer && (
        <button type="button" class="primary" disabled={busy} onClick={leaveForIssuer}>
          Continue with {new URL(issuer).host}
        </button>
      )}
      <label>
        Credential{' '}
        <input
          name="secret"
          type="password"
          autocomplete="current-password"
          pattern="\s*[!-~]+\s*"
          required
          autofocus
        />
      </label>
      {trouble && !busy && (
        <p class="bad" role="alert">
          {trouble}
        </p>
      )}
      <button class={issuer ? '' : 'primary'}>Sign in</button>
      <p class="dim">
        It is the secret that <code>pail access add</code> printed. It is kept until you close this tab.
      </p>
    </form>
  );
}

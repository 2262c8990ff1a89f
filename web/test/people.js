import assert from 'node:assert/strict';
import { createHash, generateKeyPairSync, randomUUID, sign } from 'node:crypto';
import { once } from 'node:events';
import { createServer } from 'node:http';
import { text } from 'node:stream/consumers';
import { card, eventually, newProxy, newStore, pageTest, rows, texts, writeLogs } from './harness.js';

/** An issuer that signs in whoever comes. Its fields say as whom, for how long, and whether it fails. */
async function newIssuer() {
  const { publicKey, privateKey } = generateKeyPairSync('rsa', { modulusLength: 2048 });
  const codes = new Map();
  const token = (nonce) => {
    const exp = Math.floor(Date.now() / 1000) + issuer.seconds;
    const claims = {
      iss: issuer.url,
      aud: 'pail',
      sub: '1',
      email: 'ada@example.com',
      groups: issuer.groups,
      exp,
      nonce,
    };
    const signed = [{ alg: 'RS256' }, claims]
      .map((part) => Buffer.from(JSON.stringify(part)).toString('base64url'))
      .join('.');
    return `${signed}.${sign('sha256', Buffer.from(signed), privateKey).toString('base64url')}`;
  };
  const server = createServer(async (asked, reply) => {
    const { url } = issuer;
    const { pathname, searchParams } = new URL(asked.url, url);
    const json = (body, status = 200) =>
      reply.writeHead(status, { 'Content-Type': 'application/json' }).end(JSON.stringify(body));
    if (issuer.down) return json({}, 502);
    if (pathname === '/keys') return json({ keys: [publicKey.export({ format: 'jwk' })] });
    if (pathname === '/auth') {
      const code = randomUUID();
      codes.set(code, Object.fromEntries(searchParams));
      const answer = new URLSearchParams({
        state: searchParams.get('state'),
        ...(issuer.denies ? { error: 'access_denied' } : { code }),
      });
      return reply.writeHead(302, { Location: `${searchParams.get('redirect_uri')}?${answer}` }).end();
    }
    if (pathname !== '/token') {
      return json({
        issuer: url,
        jwks_uri: `${url}/keys`,
        authorization_endpoint: `${url}/auth`,
        token_endpoint: `${url}/token`,
      });
    }
    const form = Object.fromEntries(new URLSearchParams(await text(asked)));
    const began = codes.get(form.code);
    const proven =
      began?.code_challenge ===
      createHash('sha256')
        .update(form.code_verifier ?? '')
        .digest('base64url');
    if (issuer.denies || !(proven || form.refresh_token === 'again')) return json({ error: 'invalid_grant' }, 400);
    issuer.tokens++;
    json({ access_token: 'opaque', refresh_token: 'again', id_token: token(began?.nonce) });
  });
  server.on('connection', (socket) => socket.unref());
  await once(server.listen(0, '127.0.0.1').unref(), 'listening');
  const issuer = { url: `http://127.0.0.1:${server.address().port}`, groups: ['sre'], seconds: 3600, tokens: 0 };
  return issuer;
}

async function newSite(page) {
  const [issuer, store] = [await newIssuer(), newStore()];
  await store.pailLater('access', 'issuer', 'set', issuer.url, '--client-id', 'pail');
  store.pail('access', 'group', 'add', 'sre', '--tenant', 'acme', '--rights', 'manage');
  store.pail(
    'access',
    'group',
    'add',
    'web',
    '--tenant',
    'acme',
    '--rights',
    'read',
    '--match',
    '{service_name="web"}',
  );
  const agent = {
    Authorization: `Bearer ${store.pail('access', 'add', 'agent', '--tenant', 'acme', '--rights', 'write')}`,
  };
  const node = await store.startNode();
  page.mayVisit = issuer.url;
  const write = (service, line) => writeLogs(service, [{ line }], agent, node);
  const signIn = () => page.getByRole('button', { name: 'Continue with 127.0.0.1' }).click();
  return { issuer, store, node, write, signIn };
}

pageTest(
  'a person signs in at the issuer, behind a prefix, and a live view outlasts their tokens',
  async (page, open) => {
    const { issuer, node, write, signIn } = await newSite(page);
    issuer.seconds = 8;
    await open('logs', { q: '{service_name="vault"}', live: 1 }, await newProxy(node, '/pail'));
    await signIn();
    await write('vault', 'opened');
    await texts(page.locator('.entry .text'), ['opened']);
    assert.match(page.url(), /\/pail\/#\/logs\?q=/);
    await eventually(() => assert(issuer.tokens >= 3));
    await write('vault', 'closed');
    await texts(page.locator('.entry .text'), ['closed', 'opened']);
    assert.doesNotMatch(await page.locator('main').textContent(), /could not go on/);

    issuer.denies = true;
    await page.getByText('expired').waitFor();
    assert.doesNotMatch(page.url() + (await page.content()), /vault/);
  },
);

pageTest('a sign-in that fails says why, and one that is narrowed shows its selector', async (page, open) => {
  const { issuer, node, write, signIn } = await newSite(page);
  const alert = (about) => page.getByRole('alert').filter({ hasText: about }).waitFor();
  await Promise.all([write('web', 'mine'), write('vault', 'theirs')]);
  await open('logs', {}, node);
  await page.goto(`${node.url}/?code=stolen&state=planted`);
  await alert('This tab did not begin that sign-in');
  issuer.denies = true;
  await signIn();
  await alert('access_denied');
  Object.assign(issuer, { denies: false, groups: ['sales'] });
  await signIn();
  await alert(/ada@example.com.*no group.*sales/);

  await page.route('**/api/v1/signin', (route) => {
    issuer.down = route.request().postData().includes('code=');
    return route.continue();
  });
  await signIn();
  await alert('cannot reach the issuer');
  await page.unrouteAll();

  Object.assign(issuer, { down: false, groups: ['web'] });
  await open('logs', { q: '{service_name=~".+"}', consistency: 'strong' }, node);
  await signIn();
  await texts(page.locator('.entry .text'), ['mine']);
  await page.getByText('You see only the rows that match {service_name="web"}').waitFor();
  await texts(page.locator('header nav a'), ['Services', 'Map', 'Metrics', 'Logs', 'Traces']);
  await page.getByRole('button', { name: 'Sign out' }).click();
  assert.doesNotMatch(await page.evaluate(() => JSON.stringify(sessionStorage)), /again|eyJ/);
});

pageTest('a manager sees what their tenant has used, and who did what', async (page, open) => {
  const { store, node, write, signIn } = await newSite(page);
  await write('vault', 'opened');
  store.pail('access', 'limit', 'other', '--rate', '5');
  const q = '{service_name="vault"} != "hunter2" | job="" or job="<b>"';
  await open('logs', { q, consistency: 'strong' }, node);
  await signIn();
  await texts(page.locator('.entry .text'), ['opened']);
  await page.getByRole('link', { name: 'Usage' }).click();
  await rows(card(page, 'Services that sent the most'), ['vault | acme | logs | 1 | 0']);
  const events = card(page, 'Who did what');
  await texts(events.locator('code'), [
    'pail access add agent --tenant=acme --rights=write',
    'pail access group add web --tenant=acme --rights=read --match={service_name="web"}',
    'pail access group add sre --tenant=acme --rights=manage',
  ]);
  await page.getByRole('button', { name: 'Queries in the time range' }).click();
  await eventually(async () => {
    await page.keyboard.press('r');
    await events
      .getByRole('row', { name: /person:ada@example.com.*query_range.*!= \? .*"<b>" 200 \d+ B/ })
      .first()
      .waitFor({ timeout: 1000 });
  });
  await page.getByLabel('Month, in UTC').fill('2020-01');
  await page.getByText('Nothing was used in this month').waitFor();
});

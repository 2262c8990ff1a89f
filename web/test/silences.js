import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import { json } from 'node:stream/consumers';
import { card, eventually, newStore, pageTest, parameter, send, texts } from './harness.js';

/** An Alertmanager that keeps silences, and lists all of them whatever the filter. */
async function newAlertmanager() {
  const server = createServer(async (asked, reply) => {
    const [, route, id] = /\/api\/v2\/(\w+)\/?(\w*)/.exec(asked.url);
    if (manager.down) return reply.writeHead(502).end();
    if (route === 'silence') manager.silences[id].status.state = 'expired';
    if (route !== 'silences') return reply.end('{}');
    if (asked.method === 'GET') return reply.end(JSON.stringify(manager.silences));
    const silenceID = String(manager.silences.length);
    manager.silences.push({ ...(await json(asked)), id: silenceID, status: { state: 'active' } });
    reply.end(JSON.stringify({ silenceID }));
  });
  server.on('connection', (socket) => socket.unref());
  await once(server.listen(0, '127.0.0.1').unref(), 'listening');
  const manager = { silences: [], url: `http://127.0.0.1:${server.address().port}` };
  return manager;
}

pageTest("an alert is silenced in its tenant's own Alertmanager, by whoever may change rules", async (page, open) => {
  const [own, shared, store] = [await newAlertmanager(), await newAlertmanager(), newStore()];
  store.pail('access', 'alertmanager', 'set', 'shop', own.url);
  const [ada, viewer] = Object.entries({ ada: 'rules', viewer: 'read' }).map(([name, rights]) =>
    store.pail('access', 'add', name, '--tenant', 'shop', '--rights', rights),
  );
  const node = await store.startNode('--alertmanager', shared.url);
  const headers = { Authorization: `Bearer ${ada}` };
  const rules = [
    { alert: 'Hot', expr: 'vector(1)', labels: { oven: 'a "<b>" & ü' } },
    { alert: 'NoSpans', expr: '{ status = error } | rate() < 1 offset 1m' },
  ];
  const groups = [{ name: 'g', interval: '1s', rules }];
  await send('/api/v1/rules/files/f', { groups }, { method: 'PUT', headers, to: node });
  await eventually(async () =>
    assert.equal((await (await fetch(`${node.url}/api/v1/alerts`, { headers })).json()).data.alerts.length, 2),
  );
  const signIn = async (secret) => {
    await open('alerts', {}, node);
    await page.getByLabel('Credential').fill(secret);
    await page.keyboard.press('Enter');
  };
  const row = (name) => card(page, 'Active alerts').locator('tr', { hasText: name });

  await signIn(ada);
  await row('Hot').getByRole('button', { name: 'Silence' }).click();
  await page.getByLabel('For').selectOption('4 hours');
  await page.getByLabel('Why').fill('<i>new</i> door');
  own.down = true;
  await page.getByRole('button', { name: 'Silence it' }).click();
  await page.getByRole('alert').filter({ hasText: 'does not answer' }).waitFor();
  own.down = false;
  await page.getByRole('button', { name: 'Silence it' }).click();
  await texts(row('Hot').locator('.badge'), ['firing', 'silenced']);
  await texts(row('NoSpans').locator('.badge'), ['firing']);
  await card(page, 'Silences').getByText('<i>new</i> door').waitFor();
  const [{ matchers, createdBy, startsAt, endsAt }] = own.silences;
  assert.deepEqual(
    matchers.map((m) => `${m.name}=${m.value}`),
    ['pail_tenant=shop', 'alertname=Hot', 'oven=a "<b>" & ü'],
  );
  assert.deepEqual(
    [createdBy, Date.parse(endsAt) - Date.parse(startsAt)],
    ['credential:ada (through Pail)', 4 * 3600_000],
  );
  assert.deepEqual([own.silences.length, shared.silences.length], [1, 0]);

  await page.getByRole('button', { name: 'Sign out' }).click();
  await signIn(viewer);
  await texts(row('Hot').locator('.badge'), ['firing', 'silenced']);
  await texts(page.getByRole('button', { name: /^(Silence|End)$/ }), []);

  await page.getByRole('button', { name: 'Sign out' }).click();
  await signIn(ada);
  await card(page, 'Silences').getByRole('button', { name: 'End' }).click();
  await texts(row('Hot').locator('.badge'), ['firing']);
  assert.equal(own.silences[0].status.state, 'expired');

  await row('NoSpans').getByRole('link', { name: 'NoSpans' }).click();
  await page.getByLabel('TraceQL query').waitFor();
  assert.equal(parameter(page, 'q'), '{ status = error } | rate() < 1');
});

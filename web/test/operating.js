import assert from 'node:assert/strict';
import {
  eventually,
  newStore,
  node,
  pageTest,
  pail,
  parameter,
  send,
  startNode,
  texts,
  writeGauge,
  writeLogs,
} from './harness.js';

const rules = `
groups:
  - name: kitchen
    interval: 1s
    rules:
      - {alert: TooWarm, expr: fridge_degrees > 8, annotations: {summary: '{{ $labels.job }} is at {{ $value }}'}}
      - {alert: Frozen, expr: fridge_degrees < 0}
      - {alert: Ambiguous, expr: fridge_degrees + on () fridge_degrees}
      - {alert: Leaking, expr: 'sum(count_over_time({service_name="fridge"} |= "drip" [5m])) > 0', for: 1h}
`;

pageTest('rules show as failing, firing, pending or quiet, with their history', async (page, open) => {
  await open('alerts', { from: 'now-5m' });
  await page.getByText('No rules').waitFor();
  await Promise.all([
    writeGauge('fridge', 'fridge_degrees', [12]),
    writeGauge('cellar', 'fridge_degrees', [5]),
    writeLogs('fridge', [{ line: 'drip' }]),
  ]);
  await send('/api/v1/rules/files/kitchen', rules, { method: 'PUT' });
  const card = (name) => page.locator('section', { has: page.getByRole('heading', { name }) });
  await eventually(async () => {
    await page.keyboard.press('r');
    await page.waitForTimeout(400);
    const states = await card('Rules').locator('td:nth-child(-n+2)').allTextContents();
    assert.equal(states.join(' '), 'failing Ambiguous firing TooWarm pending Leaking quiet Frozen');
    assert.deepEqual(await page.locator('.strip a').evaluateAll((all) => all.map((a) => a.className)), [
      'pending',
      'firing',
    ]);
  });
  await card('Active alerts').getByText('fridge is at 12').waitFor();
  await page.getByText('Nobody is told of these alerts').waitFor();
  await card('Rules').getByRole('link', { name: 'Leaking' }).click();
  await page.getByLabel('LogQL query').waitFor();
  assert.match(parameter(page, 'q'), /drip/);
});

pageTest('the history of 30 days has the alert that fires now', async (page, open) => {
  const file = 'groups: [{name: g, interval: 1s, rules: [{alert: Hot, expr: vector(1)}]}]';
  await send('/api/v1/rules/files/f', file, { method: 'PUT' });
  await eventually(async () => {
    await open('alerts', { from: 'now-5m' });
    await page.reload();
    await page.locator('.history').waitFor({ timeout: 1000 });
  });
  await open('alerts', { from: 'now-30d' });
  await page.reload();
  await page.locator('.history, :text("No alert was")').first().waitFor();
  assert.doesNotMatch(await page.innerText('main'), /No alert was pending or firing/);
});

pageTest('an alert shows its description and runbook, and its graph ends now', async (page, open) => {
  const annotations = {
    summary: 'No ice',
    description: 'Only {{ $value }} <b>cube</b> left',
    runbook_url: 'https://wiki.example/ice',
    trap: 'javascript:alert(1)',
  };
  const groups = [{ name: 'bar', interval: '1s', rules: [{ alert: 'NoIce', expr: 'ice_cubes < 5', annotations }] }];
  await writeGauge('bar', 'ice_cubes', [1]);
  await send('/api/v1/rules/files/bar', { groups }, { method: 'PUT' });
  await eventually(async () => assert.match(await (await fetch(`${node.url}/api/v1/alerts`)).text(), /NoIce/));
  await open('alerts', { from: '2020-01-01T00:00Z', to: '2020-01-01T01:00Z' });
  const row = page.locator('tr', { hasText: 'No ice' });
  await texts(row.locator('.annotations p'), [
    'No ice',
    'Only 1 <b>cube</b> left',
    'Runbook: https://wiki.example/ice',
    'trap: javascript:alert(1)',
  ]);
  assert.equal(await row.locator('.annotations a').getAttribute('href'), annotations.runbook_url);
  await row.getByRole('link', { name: 'NoIce' }).click();
  await page.getByText('1 series').waitFor();
  assert.deepEqual([parameter(page, 'from'), parameter(page, 'to')], ['now-1h', null]);

  await open('find', { find: 'NoIce' });
  await page.getByRole('link', { name: 'Graph NoIce, which is firing' }).waitFor();
});

pageTest('an alert links to the lines behind it, whatever its labels call their service', async (page, open) => {
  const headers = { 'X-Scope-OrgID': 'linked' };
  const rules = [
    { alert: 'Declined', expr: 'sum(count_over_time({service_name="payment"} |= "declined [1]" [5m])) > 0' },
    { alert: 'Named', expr: 'vector(1)', labels: { job: 'payment', service: 'payment-http' } },
  ];
  const at = Date.now() - 30_000;
  const token = await writeLogs(
    'payment',
    [
      { line: 'paid', at: at - 1 },
      { line: 'declined [1]', at },
    ],
    headers,
  );
  await send(
    '/api/v1/rules/files/pay',
    { groups: [{ name: 'pay', interval: '1s', rules }] },
    { method: 'PUT', headers },
  );
  await eventually(async () =>
    assert.equal((await (await fetch(`${node.url}/api/v1/alerts`, { headers })).json()).data.alerts.length, 2),
  );
  for (const [alert, want] of [
    ['Declined', ['declined [1]']],
    ['Named', ['declined [1]', 'paid']],
  ]) {
    await open('alerts', { token, tenant: 'linked' });
    await page
      .locator('tr', { has: page.getByRole('link', { name: alert }) })
      .getByRole('link', { name: 'Logs' })
      .click();
    await texts(page.locator('.entry .text'), want);
  }
});

pageTest('the cluster shows every node, its acknowledgements, and one that stops answering', async (page, open) => {
  const other = await startNode('--roles', 'ingest', '--zone', 'east');
  await open('cluster');
  const row = (n) => page.locator('section', { hasText: 'Ack p99' }).locator('tr', { hasText: n.addr });
  await texts(row(other).locator('.badge'), ['up']);
  await writeLogs('probe', [{ line: 'to be timed' }]);
  await page.keyboard.press('r');
  await page.locator('.stat', { hasText: /^Acknowledgement, p99[\d.]+ .?s/ }).waitFor();
  await page.locator('.stat', { hasText: /^Visible within[\d.]+ .?s/ }).waitFor();
  await page.getByText("every node's meters").waitFor();
  await page.locator('tr', { hasText: /^Between zones[\d.]+ MB a second\$\d/ }).waitFor();
  const zone = page.locator('section', { hasText: 'Open lanes' }).locator('tr', { hasText: 'east' });
  await texts(zone.locator('td:nth-child(n+2):nth-child(-n+3)'), ['1', '0']);

  // A silent node soon stops being a member, and either is a true picture.
  other.child.kill('SIGKILL');
  await page.keyboard.press('r');
  await row(other)
    .filter({ has: page.locator('.badge.good') })
    .waitFor({ state: 'detached' });
  await texts(row(node).locator('.badge'), ['up']);
});

// This turns authentication on, so it comes last.
pageTest('with authentication on, the page asks for a credential and sends it with everything', async (page, open) => {
  const secret = pail('access', 'add', 'oncall', '--tenant', 'acme', '--rights', 'read,write');
  await eventually(async () => assert.equal((await fetch(`${node.url}/api/v1/labels`)).status, 401));
  const sockets = [];
  page.on('websocket', (socket) => sockets.push(socket.url()));
  await open('logs', { q: '{service_name="vault"}', live: 1 });
  await page.getByLabel('Credential').fill('a-guess');
  await page.keyboard.press('Enter');
  await page.getByText('That credential is not valid').waitFor();
  await page.getByLabel('Credential').fill(secret);
  await page.keyboard.press('Enter');
  await writeLogs('vault', [{ line: 'opened' }], { Authorization: `Bearer ${secret}` });
  await texts(page.locator('.entry .text'), ['opened']);
  assert(![page.url(), ...sockets].some((url) => url.includes(secret)));

  await page.getByRole('link', { name: 'Cluster' }).click();
  await page.getByText('Your credential does not allow this').waitFor();
  await page.getByRole('button', { name: 'Sign out' }).click();
  await page.reload();
  await page.getByRole('button', { name: 'Sign in' }).waitFor();
});

for (const how of ['with a node', 'without a node', 'by a reload that finds the secret revoked']) {
  pageTest(`signing out leaves nothing of the tenant, ${how}`, async (page, open) => {
    const store = newStore();
    const [first, second] = ['a', 'b'].map(
      (name) =>
        JSON.parse(store.pail('access', 'add', name, '--tenant', name, '--rights', 'read,write', '--json')).secret,
    );
    const guarded = await store.startNode();
    const signIn = async (secret) => {
      await page.getByLabel('Credential').fill(secret);
      await page.keyboard.press('Enter');
      await page.getByRole('button', { name: 'Sign out' }).waitFor();
    };
    const clean = () => eventually(async () => assert.doesNotMatch(page.url() + (await page.content()), /payroll/));
    await writeLogs('payroll', [{ line: 'paid' }], { Authorization: `Bearer ${first}` }, guarded);
    await open('logs', { q: '{service_name="payroll"}', consistency: 'strong' }, guarded);
    await signIn(first);
    await texts(page.locator('.entry .text'), ['paid']);
    await open('service', { name: 'payroll' }, guarded);
    await texts(page.locator('h1'), ['payroll']);

    const reachable = how !== 'without a node';
    if (!reachable) await page.route('**/api/**', (route) => route.abort());
    if (how.endsWith('revoked')) store.pail('access', 'remove', 'a');
    await (how.endsWith('revoked') ? page.reload() : page.getByRole('button', { name: 'Sign out' }).click());
    await clean();
    if (reachable) await signIn(second);
    await clean();
    await page.goBack();
    await clean();
  });
}

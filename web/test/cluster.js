// Each of these breaks a store of its own.
import assert from 'node:assert/strict';
import { rmSync, writeFileSync } from 'node:fs';
import { join, relative } from 'node:path';
import {
  card,
  eventually,
  gauge,
  newRemoteStore,
  newStore,
  pageTest,
  rows,
  send,
  texts,
  writeLogs,
} from './harness.js';

const problem = (page, title) => page.getByRole('status').filter({ hasText: title });
const lines = (length) => Array.from({ length }, (_, i) => ({ line: `line ${Math.sin(i)}` }));
const well = (page) => page.getByText('No problems seen');

pageTest('a killed node shows as down after the roster has dropped it, until it is replaced', async (page, open) => {
  const store = newStore();
  const first = await store.startNode();
  const victim = await store.startNode('--roles', 'ingest');
  const nodes = page.locator('.stat', { hasText: /^Nodes/ });
  await open('cluster', {}, first);
  await texts(nodes, ['Nodes2all answering']);
  await well(page).waitFor();

  victim.child.kill('SIGKILL');
  await card(page, 'Nodes').locator('tbody tr:first-child', { hasText: victim.addr }).getByText('gone').waitFor();
  await problem(page, '1 node is down').getByText(victim.addr).waitFor();
  await texts(nodes, ['Nodes1 of 21 down']);
  assert.equal(await well(page).count(), 0);

  await store.startNode('--roles', 'ingest');
  await well(page).waitFor();
});

pageTest('the cluster says who sends the most, and whose writes were refused', async (page, open) => {
  const store = newStore();
  await store.startNode();
  store.pail('access', 'limit', 'greedy', '--rate', '1');
  const node = await store.startNode('--roles', 'ingest'); // which knows the limit from its start
  const write = (tenant, service, length) => writeLogs(service, lines(length), { 'X-Scope-OrgID': tenant }, node);
  await eventually(() => assert.rejects(write('greedy', 'flood', 100), /rate/));
  await Promise.all([write('loud', 'siren', 20_000), write('default', 'bell', 5000), write('default', 'mouse', 10)]);
  await send('/v1/metrics', { resourceMetrics: ['a', 'b'].map((name) => gauge('dial', name, [1])) }, { to: node });

  await open('cluster', { consistency: 'strong' }, node);
  await problem(page, 'Writes are refused')
    .getByText(/greedy/)
    .waitFor();
  await texts(card(page, 'Nodes').locator('.badge'), ['refusing', 'up']);
  const logging = card(page, 'Tenants that send the most').locator('tr', { hasText: 'lines/s' });
  await texts(logging.locator('td:first-child'), ['loud', 'default', 'greedy']);
  const services = card(page, 'Your services that send the most');
  await texts(services.locator('td:first-child'), ['bell', 'mouse']);
  await services.getByRole('button', { name: 'Metrics' }).click();
  await rows(services, ['dial | 2 series']);
  await services.getByRole('button', { name: 'Traces' }).click();
  await services.getByText('No recent traces').waitFor();
});

pageTest('the cluster shows a block that is missing, and a corrupt catalog', async (page, open) => {
  const store = newStore();
  const writer = await store.startNode('--compact-interval', '1s');
  await writeLogs('archive', lines(10), {}, writer);
  await eventually(() => assert.match(store.pail('files', 'logs'), /blocks/));
  writer.child.kill('SIGKILL'); // with its caches
  const block = relative(store.path, store.pail('files', 'logs'));
  rmSync(join(store.path, block));

  const node = await store.startNode();
  await open('logs', { q: '{}' }, node);
  await page.getByText('Something in the bucket is damaged').waitFor();
  await page.getByRole('link', { name: 'Cluster' }).click();
  await problem(page, 'The store is damaged').getByText(block).waitFor();

  // The leader may be replacing it at that moment.
  await eventually(async () => {
    writeFileSync(join(store.path, 'catalog/current'), 'rubbish');
    await problem(page, 'The catalog is damaged').waitFor({ timeout: 1000 });
  });
});

pageTest('the cluster does not say that no write was refused while all are', async (page, open) => {
  const to = await newStore().startNode();
  for (const tenant of ['north', 'south'])
    await assert.rejects(send('/v1/logs', 'rubbish', { to, headers: { 'X-Scope-OrgID': tenant } }));
  await open('cluster', {}, to);
  assert.doesNotMatch(await page.getByRole('status').first().innerText(), /No problems seen/);
  for (const tenant of ['north', 'south']) await problem(page, 'Some writes are invalid').getByText(tenant).waitFor();
});

pageTest('the cluster says how many senders it leaves out', async (page, open) => {
  const to = await newStore().startNode();
  await Promise.all(
    Array.from({ length: 10 }, (_, i) => writeLogs('bell', lines(1), { 'X-Scope-OrgID': `t${i}` }, to)),
  );
  await open('cluster', {}, to);
  const tenants = card(page, 'Tenants that send the most');
  await tenants.getByRole('button', { name: 'Show 2 more' }).click();
  await tenants.locator('tbody tr').nth(9).waitFor();
});

pageTest('the cluster says that the bucket is failing while it is', async (page, open) => {
  const { link, startNode } = await newRemoteStore();
  const [bucket, node] = [link.to, await startNode()];
  await open('cluster', {}, node);
  await well(page).waitFor();

  link.to = undefined;
  await problem(page, 'The bucket is failing').getByText(node.addr).waitFor({ timeout: 60_000 });
  await page.reload();
  await problem(page, 'The bucket is failing').waitFor();
  assert.equal(await well(page).count(), 0);

  link.to = bucket;
  await well(page).waitFor({ timeout: 90_000 });
});

pageTest('the cluster shows the retention of each selector', async (page, open) => {
  const store = newStore();
  const node = await store.startNode();
  store.pail('retention', '--match', '{log_type="<b>audit</b>"}', '--tenant', 'acme', '--signal', 'logs', '1y');
  await open('cluster', {}, node);
  await texts(card(page, 'Retention by selector').locator('td'), ['{log_type="<b>audit</b>"}', 'acme', 'logs', '1y']);
});

// The live view behind a balancer.
import assert from 'node:assert/strict';
import { newProxy, newStore, node, pageTest, texts, writeLogs } from './harness.js';

const lines = (page) => page.locator('.entry .text');

pageTest('the live view works through a proxy that serves it under a prefix', async (page, open) => {
  const write = (line) => writeLogs('tap', [{ line }], { 'X-Scope-OrgID': 'proxied' });
  const params = { token: await write('first'), tenant: 'proxied', q: '{service_name="tap"}', live: 1 };
  await open('logs', params, await newProxy(node, '/tools/pail'));
  await texts(lines(page), ['first']);
  await write('second');
  await texts(lines(page), ['second', 'first']);
});

pageTest("the live view keeps its lines through its node's death, and goes on at another", async (page, open) => {
  const store = newStore();
  const [survivor, victim] = [await store.startNode(), await store.startNode('--roles', 'ingest')];
  const write = (line) => writeLogs('tap', [{ line }], {}, survivor);
  const proxy = await newProxy(victim);
  await open('logs', { token: await write('before'), q: '{service_name="tap"}', live: 1 }, proxy);
  await texts(lines(page), ['before']);

  victim.child.kill('SIGKILL');
  await page.getByText('Reconnecting').waitFor();
  await write('meanwhile');
  await lines(page).click();
  proxy.to = survivor;
  await texts(page.locator('.entry pre'), ['before']);

  await write('after');
  await page.getByRole('button', { name: 'Resume' }).click();
  await texts(lines(page), ['after', 'meanwhile', 'before']);
  assert.equal(await page.getByText('may have missed').count(), 0);
});

pageTest("the live view misses no old line across a break, and keeps the reader's place", async (page, open) => {
  const store = newStore();
  const [survivor, victim] = [await store.startNode(), await store.startNode('--roles', 'ingest')];
  const write = (some) => writeLogs('tap', some, {}, survivor);
  const proxy = await newProxy(victim);
  await open('logs', { token: await write([{ line: 'first' }]), q: '{service_name="tap"}', live: 1 }, proxy);
  await texts(lines(page), ['first']);
  // A new tail would not go back as far as these.
  const newest = Date.now() - 350_000;
  const old = Array.from({ length: 100 }, (_, i) => ({ line: `old ${i}`, at: newest - i }));
  await write(old);
  const row = page.getByText('old 60');
  await row.scrollIntoViewIfNeeded();
  const { y } = await row.boundingBox();

  victim.child.kill('SIGKILL');
  await page.getByText('Reconnecting').waitFor();
  await write([{ line: 'late', at: Date.now() - 400_000 }]);
  await write(old);
  await write([{ line: 'meanwhile' }]);
  proxy.to = survivor;
  await texts(lines(page), ['meanwhile', 'first', ...old.map(({ line }) => line), 'late']);
  assert(Math.abs((await row.boundingBox()).y - y) <= 1);
});

pageTest('the live view and the cluster say that their node has stopped answering', async (page, open) => {
  const own = await newStore().startNode();
  await open(
    'logs',
    { token: await writeLogs('tap', [{ line: 'first' }], {}, own), q: '{service_name="tap"}', live: 1 },
    own,
  );
  await texts(lines(page), ['first']);
  await page.waitForTimeout(14_000);
  await page.getByText('Following').waitFor(); // a quiet tail is no silent one
  own.child.kill('SIGSTOP');
  await page.getByText('No answer since').waitFor();
  own.child.kill('SIGCONT');
  await page.getByText('Following').waitFor();

  await open('cluster', {}, own);
  await page.getByText('Every node answers').waitFor();
  own.child.kill('SIGSTOP');
  await page.getByText('What is shown may be older').waitFor({ timeout: 40_000 });
  assert.doesNotMatch(await page.innerText('main'), /Every node answers|all answering/);
  own.child.kill('SIGCONT');
  await page.getByText('all answering').waitFor();
  assert.equal(await page.getByText('What is shown may be older').count(), 0);
});

// The live view behind a balancer.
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
  await page.getByText('may have missed').waitFor();
  await texts(page.locator('.entry pre'), ['before']);

  await write('after');
  await page.getByRole('button', { name: 'Resume' }).click();
  await texts(lines(page), ['after', 'meanwhile', 'before']);
});

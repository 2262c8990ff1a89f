import assert from 'node:assert/strict';
import { knownBug, newStore, send, writeGauge, writeLogs } from './harness.js';

knownBug('page-7', 'a line is shown with its white space, so that it can be found again', async (page, open) => {
  await open('logs', { token: await writeLogs('spaced', [{ line: 'a   b' }]), q: '{service_name="spaced"}' });
  assert.equal(await page.locator('.entry .text').innerText(), 'a   b');
});

knownBug('page-10', 'the cluster does not say that no write was refused while all are', async (page, open) => {
  const to = await newStore().startNode();
  for (let i = 0; i < 20; i++) await assert.rejects(send('/v1/logs', 'rubbish', { to }));
  await open('cluster', {}, to);
  assert.doesNotMatch(await page.getByRole('status').first().innerText(), /No problems seen/);
});

knownBug('page-11', 'the legend tells large values apart', async (page, open) => {
  const token = await Promise.all([1, 2].map((n) => writeGauge('disk', 'large', [1e9 + 1000 * n], { n: `${n}` })));
  await open('metrics', { token, q: 'large' });
  await page.locator('.legend').waitFor();
  assert.equal(new Set(await page.locator('tbody td:nth-child(4)').allTextContents()).size, 2);
});

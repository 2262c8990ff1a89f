import assert from 'node:assert/strict';
import { pageTest, parameter, send, texts, writeLogs } from './harness.js';

const lines = (page) => page.locator('.entry .text');

pageTest('lines are searched, counted and filtered by a click', async (page, open) => {
  const at = Date.now() - 5000;
  const token = [
    await writeLogs('till', [
      { at, line: 'card accepted', fields: { shop: 'north' } },
      { at: at + 1, line: 'card declined', level: 'ERROR', fields: { shop: 'a "quoted\\ name' } },
      { at: at + 2, line: 'cash taken', fields: { shop: 'north' } },
    ]),
    await writeLogs('door', [{ at: at + 3, line: 'card swiped' }]),
  ];
  await open('logs', { token });
  await page.getByLabel('LogQL query').fill('card');
  await page.keyboard.press('Enter');
  await texts(lines(page), ['card swiped', 'card declined', 'card accepted']);
  await page.getByRole('heading', { name: '3 lines, in bars of' }).waitFor();
  await texts(page.locator('.aside > span'), ['error 1', 'info 2']);

  await page.getByRole('button', { name: 'Exclude service_name=door' }).click();
  await texts(lines(page), ['card declined', 'card accepted']);
  await page.locator('summary', { hasText: 'shop' }).click();
  await page.getByRole('button', { name: 'a "quoted\\ name', exact: true }).click();
  await texts(lines(page), ['card declined']);
  assert.equal(parameter(page, 'q'), '{service_name!="door"} |= "card" | shop="a \\"quoted\\\\ name"');

  await open('logs', { token, q: 'sum(count_over_time({service_name="till"}[1h]))' });
  await texts(page.locator('tbody td:nth-child(4)'), ['3']);
});

pageTest('pushed logs have a service and levels', async (page, open) => {
  const at = `${Date.now() - 5000}000000`;
  const values = ['level=warn msg=low', '[ERROR] empty'].map((line) => [at, line]);
  const token = await send('/loki/api/v1/push', { streams: [{ stream: { app: 'kettle' }, values }] });
  await open('logs', { token });
  await page.getByRole('link', { name: 'kettle' }).click();
  await texts(page.locator('.aside > span'), ['error 1', 'warn 1']);
});

pageTest('HTML in a line, a field or a name is shown as text', async (page, open) => {
  const hostile = '<img src=x onerror=alert(1)><script>alert(2)</script><a href="javascript:alert(3)">&amp;</a>';
  const token = await writeLogs(hostile, [{ line: hostile, fields: { note: hostile } }]);
  await open('logs', { token, q: '{} |= "<img"' });
  await texts(lines(page), [hostile]);
  await lines(page).click();
  await texts(page.locator('.detail pre'), [hostile]);
  assert.equal(await page.locator('.detail .value', { hasText: hostile }).count(), 2);
  assert.equal(await page.locator('main').locator('img[src], script, a[href]:not([href^="#/"])').count(), 0);
  await assert.rejects(
    page.evaluate(() => (document.body.innerHTML = '<b></b>')),
    /TrustedHTML/,
    'the policy is a second defence',
  );
});

pageTest("the live tail shows the tenant's new lines, and holds still while one is open", async (page, open) => {
  const write = (line, tenant = 'acme') => writeLogs('pump', [{ line }], { 'X-Scope-OrgID': tenant });
  await open('logs', { token: await write('first'), tenant: 'acme', q: '{service_name="pump"}' });
  await page.getByRole('button', { name: 'Live' }).click();
  await page.getByText('Following').waitFor();
  await write('of another tenant', 'default');
  await write('second');
  await texts(lines(page), ['second', 'first']);
  await lines(page).first().click();
  await write('third');
  await page.waitForTimeout(1500);
  await texts(lines(page), ['second', 'first']);
  await page.getByRole('button', { name: 'Resume' }).click();
  await texts(lines(page), ['third', 'second', 'first']);

  await open('logs', { live: 1, q: '{service_name=}' });
  await page.getByText('The request is not valid').waitFor();
});

pageTest('the live tail says that it may have missed lines after a break', async (page, open) => {
  await open('logs', { token: await writeLogs('valve', [{ line: 'first' }]), q: '{service_name="valve"}' });
  await page.evaluate(() => {
    window.WebSocket = class extends WebSocket {
      constructor(...args) {
        super(...args);
        window.lastSocket = this;
      }
    };
  });
  await page.getByRole('button', { name: 'Live' }).click();
  await page.getByText('Following').waitFor();
  assert.equal(await page.getByText('may have missed').count(), 0);
  await page.evaluate(() => window.lastSocket.close());
  await writeLogs('valve', [{ line: 'second' }]);
  await page.getByText('may have missed').waitFor();
  await texts(lines(page), ['second', 'first']);
});

pageTest('"Show older lines" gets past 300 lines of one second', async (page, open) => {
  const at = Date.now() - 5000;
  const burst = Array.from({ length: 300 }, (_, i) => ({ at, line: `burst ${i}` }));
  const token = await writeLogs('syslog', [...burst, { at: at - 60_000, line: 'the cause' }]);
  await open('logs', { token, q: '{service_name="syslog"}' });
  for (let i = 0; i < 4; i++) {
    await page.waitForTimeout(1000);
    if (await page.getByText('the cause').count()) return;
    await page.getByText('Show older lines').click();
  }
  assert.fail('four clicks did not reach the older line');
});

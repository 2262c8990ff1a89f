import assert from 'node:assert/strict';
import { eventually, pageTest, parameter, texts, writeGauge } from './harness.js';

pageTest('a query is completed, graphed, tabled and shared', async (page, open) => {
  const token = [
    await writeGauge('oven', 'oven_degrees', [180, 220, 200]),
    await writeGauge('grill', 'oven_degrees', [300, 310]),
  ];
  await open('metrics', { token });
  await page.getByRole('link', { name: 'oven_degrees' }).waitFor();
  await page.keyboard.press('/');
  await page.keyboard.type('oven_d');
  await page.getByRole('option', { name: 'oven_degrees' }).click();
  await page.keyboard.press('Enter');
  await texts(page.locator('tbody td:nth-child(1)'), ['job=grill ', 'job=oven ']);
  await texts(page.locator('tbody td:nth-child(4)'), ['310', '220']);

  const plot = await page.locator('.u-over').boundingBox();
  await page.mouse.move(plot.x + plot.width - 8, plot.y + 5);
  await page.locator('.tooltip', { hasText: '310 {job="grill"}' }).waitFor();

  await page.getByRole('button', { name: 'Table' }).click();
  await page.reload();
  await texts(page.locator('tbody tr:has-text("job=oven") td:nth-child(2)'), ['200']);
  await page.locator('tr', { hasText: 'job=oven' }).getByRole('link', { name: 'Logs' }).click();
  assert.equal(parameter(page, 'q'), '{service_name="oven"}');
  assert.equal(parameter(page, 'token'), token.join(), 'the token goes along');
});

pageTest('the time range is typed in the local zone, dragged, and undone by going back', async (page, open) => {
  await open('metrics', { q: 'vector(1)' });
  await page.getByRole('button', { name: 'Last 15 minutes' }).click();
  await page.getByLabel('From').fill('2020-01-01 06:00');
  await page.getByLabel('To', { exact: true }).fill('2020-01-01 05:00');
  await page.keyboard.press('Enter');
  await page.getByText('That is not a range').waitFor();
  await page.getByLabel('To', { exact: true }).fill('2020-01-01 07:00');
  await page.keyboard.press('Enter');
  assert.equal(parameter(page, 'from'), '2020-01-01T00:30:00.000Z');

  await page.getByText('a point every 10 s').waitFor();
  const plot = await page.locator('.u-over').boundingBox();
  await page.mouse.move(plot.x + plot.width / 2, plot.y + 50);
  await page.mouse.down();
  await page.mouse.move(plot.x + plot.width * 0.75, plot.y + 50, { steps: 3 });
  await page.mouse.up();
  await eventually(() =>
    assert(Math.abs(Date.parse(parameter(page, 'from')) - Date.parse('2020-01-01T01:00Z')) < 10_000),
  );
  await page.goBack();
  await page.getByRole('button', { name: '2020-01-01 06:00:00 to 2020-01-01 07:00:00' }).waitFor();
});

pageTest('a graph refreshes by itself once asked to', async (page, open) => {
  await page.clock.install();
  await open('metrics', { q: 'kettle_degrees', consistency: 'strong' });
  await page.getByRole('button', { name: 'Last 15 minutes' }).click();
  await page.getByRole('button', { name: '1 min', exact: true }).click();
  await page.getByText('No series').waitFor();
  await writeGauge('kettle', 'kettle_degrees', [100]);
  await eventually(async () => {
    await page.clock.fastForward(60_000);
    await page.getByText('1 series').waitFor({ timeout: 5000 });
  });
});

pageTest('failures and empty answers say what happened', async (page, open) => {
  await open('metrics', { q: 'sum(' });
  await page.getByRole('alert').getByText('unclosed left parenthesis').waitFor();
  await page.locator('.cm-lintRange, .cm-lintPoint').first().waitFor({ state: 'attached' });
  await open('metrics', { q: 'no_such_metric' });
  await page.getByText('No series').waitFor();

  await page.getByRole('button', { name: 'Read options' }).click();
  await page.getByLabel('Commit token').fill('forged');
  await page.keyboard.press('Enter');
  await page.getByRole('alert').getByText(/token/).waitFor();

  await page.route('**/api/v1/query_range*', (route) => route.abort());
  await open('metrics', { q: 'vector(1)' });
  await page.getByText('The node cannot be reached').waitFor();
  await page.unrouteAll();
  await page.getByRole('button', { name: 'Try again' }).click();
  await page.getByText('1 series').waitFor();
});

pageTest('keys change the view and the theme, and the theme is kept', async (page, open) => {
  await open('metrics', { q: 'vector(1)', from: 'now-1h' });
  await page.getByText('1 series').waitFor();
  await page.keyboard.press('2');
  await page.getByLabel('LogQL query').waitFor();
  await page.keyboard.press('1');
  assert.deepEqual([parameter(page, 'q'), parameter(page, 'from')], ['vector(1)', 'now-1h']);
  await page.keyboard.press('d');
  await page.reload();
  assert.equal(await page.locator('html').getAttribute('data-theme'), 'dark');
});

pageTest('a graph of 30 days has the series that began a minute ago', async (page, open) => {
  const token = await writeGauge('oven', 'heat', [1, 2, 3]);
  await open('metrics', { token, q: 'heat', from: 'now-30d' });
  await page.getByText(/Nothing matches|drag to zoom/).waitFor();
  assert.doesNotMatch(await page.innerText('main'), /Nothing matches/);
});

pageTest("a link keeps the legend's choice", async (page, open) => {
  const token = [await writeGauge('left', 'hob_watts', [1]), await writeGauge('right', 'hob_watts', [2])];
  await open('metrics', { token, q: 'hob_watts' });
  await page.getByRole('button', { name: 'job=left' }).click();
  await texts(page.locator('.legend .off'), ['job=right ']);
  await page.reload();
  await texts(page.locator('.legend .off'), ['job=right ']);
});

pageTest('the legend, the ticks and the tooltip tell large values apart', async (page, open) => {
  const token = await Promise.all([1, 2].map((n) => writeGauge('disk', 'large', [1e9 + 1000 * n], { n: `${n}` })));
  await page.addInitScript(() => {
    window.painted = [];
    CanvasRenderingContext2D.prototype.fillText = (text) => window.painted.push(text);
  });
  await open('metrics', { token, q: 'large' });
  await texts(page.locator('tbody td:nth-child(4)'), ['1,000,002,000', '1,000,001,000']);
  await eventually(async () => assert((await page.evaluate('painted')).includes('1.000002G')));
  await open('metrics', { q: 'vector(1000001000)' });
  await page.getByText('1 series').waitFor();
  await page.locator('.u-over').hover();
  await page.locator('.tooltip', { hasText: '1,000,001,000' }).waitFor();
});

pageTest('a new query shows all its series', async (page, open) => {
  const token = [await writeGauge('left', 'fan_watts', [1]), await writeGauge('right', 'fan_watts', [2])];
  await open('metrics', { token, q: 'sum by (job) (fan_watts)' });
  await page.getByRole('button', { name: 'job=left' }).click();
  await page.getByLabel('PromQL query').press('End');
  await page.keyboard.insertText(' * 10');
  await page.getByRole('button', { name: 'Run' }).click();
  await texts(page.locator('tbody td:nth-child(4)'), ['20', '10']);
  await texts(page.locator('.legend .off'), []);
});

pageTest('only a count that has a sum is first drawn as a rate', async (page, open) => {
  const names = ['belt_queue_count', 'belt_wait_count', 'belt_wait_sum'];
  const token = await Promise.all(names.map((name) => writeGauge('belt', name, [42])));
  for (const view of ['metrics', 'find']) {
    for (const [name, q] of [
      ['belt_queue_count', 'belt_queue_count'],
      ['belt_wait_count', 'sum by (job) (rate(belt_wait_count[5m]))'],
    ]) {
      await open(view, { token, find: 'belt count' });
      await page.getByRole('link', { name }).click();
      assert.equal(parameter(page, 'q'), q);
    }
  }
});

import assert from 'node:assert/strict';
import { eventually, pageTest, parameter, spanID, texts, writeLogs, writeSpans } from './harness.js';

const at = Date.now() - 60_000;
const selected = (page) => page.locator('[role=treeitem][aria-selected=true] .what');
const inSight = (locator) =>
  locator.evaluate(async (element) => {
    await new Promise((done) => requestAnimationFrame(() => requestAnimationFrame(done)));
    const { left, top } = element.getBoundingClientRect();
    return element.contains(document.elementFromPoint(left + 5, top + 5));
  });

pageTest('a search leads to a trace, the trace to its logs, and a line back to its span', async (page, open) => {
  const id = '0000000000000000a1b2c3d4e5f60718';
  const token = [
    await writeSpans('shop', id, [{ id: 1, name: 'buy', at, ms: 900 }]),
    await writeSpans('bank', id, [
      { id: 2, parent: 1, name: 'charge', at: at + 100, ms: 700, failed: true, tags: { card: 'old one' } },
    ]),
    await writeSpans('bank', 'b'.repeat(32), [{ id: 1, name: 'audit', at }]),
    await writeLogs('bank', [
      { at, line: 'no funds', traceId: id, spanId: spanID(2) },
      { at, line: 'unrelated' },
    ]),
  ];
  await open('traces', { token });
  await page.getByLabel('Service').selectOption('bank');
  await page.getByRole('heading', { name: '2 traces' }).waitFor();
  await page.getByLabel('Tags').fill('card="old one"');
  await page.keyboard.press('Enter');
  await texts(page.locator('a.root'), ['shop buy']);
  await page.locator('a.root').click();
  await page.getByRole('link', { name: 'Logs of this trace' }).click();
  await texts(page.locator('.entry .text'), ['no funds']);
  await page.getByRole('link', { name: 'trace', exact: true }).click();
  await texts(selected(page), ['errorbank charge']);
  await page.locator('.spandetail').getByText('old one').waitFor();
});

pageTest(
  'a waterfall of 10,000 spans draws only what is in sight, and every span can be reached',
  async (page, open) => {
    // Half of them are one chain, and half are the root's own children.
    const spans = Array.from({ length: 10_000 }, (_, i) => ({
      id: i + 1,
      parent: i === 0 ? undefined : i < 5000 ? i : 1,
      name: `step ${i + 1}.`,
      at: at + i,
      ms: i ? 50 : 10_050,
    }));
    const id = 'c'.repeat(32);
    await open(`trace/${id}`, { token: await writeSpans('batch', id, spans) });
    await page.getByText('10,000 spans').waitFor();
    assert((await page.getByRole('treeitem').count()) < 100);

    const tree = page.getByRole('tree');
    await tree.press('End');
    await texts(selected(page), ['step 10000.']);
    assert(await inSight(selected(page)));

    await tree.press('Home');
    await texts(selected(page), ['batch step 1.']);
    await tree.press('ArrowDown');
    await tree.press('ArrowLeft');
    await texts(page.locator('[aria-selected=true] .badge'), ['4,998']);
    await tree.press('ArrowDown');
    await texts(selected(page), ['step 5001.']);

    await page.getByLabel('Find a span').fill('step 4321.');
    await page.keyboard.press('Enter');
    await texts(selected(page), ['step 4321.']);
    assert(await inSight(selected(page)), 'what hid it is unfolded');
    assert.equal(parameter(page, 'span'), spanID(4321));
    await page.reload();
    await texts(selected(page), ['step 4321.']);
    assert(await inSight(selected(page)));
  },
);

pageTest('no span is lost to a missing parent, a repeated id or a cycle', async (page, open) => {
  const id = 'd'.repeat(32);
  const spans = [
    [1, 99, 'orphan'],
    [2, 1, 'twin'],
    [2, 1, 'other twin'],
    [3, 4, 'hen'],
    [4, 3, 'egg'],
    [5, 5, 'itself'],
  ];
  const token = await writeSpans(
    'odd',
    id,
    spans.map(([id, parent, name], i) => ({ id, parent, name, at: at + i })),
  );
  await open(`trace/${id}`, { token });
  await texts(page.locator('.what'), ['odd orphan', 'twin', 'other twin', 'odd hen', 'egg', 'odd itself']);
  await open('trace/1234');
  await page.getByText('No such trace').waitFor();
});

pageTest("a trace's logs have its id in a field or in the text, each once", async (page, open) => {
  const short = 'e1e2e3e4e5e6e7e8';
  const id = short.padStart(32, '0');
  const token = [
    await writeSpans('kiosk', id, [{ id: 1, name: 'sell', at }]),
    await writeLogs('kiosk', [
      { at, line: 'in a field', traceId: id },
      { at: at + 1, line: `in both ${id}`, traceId: id },
      { at: at + 2, line: 'in neither' },
    ]),
    await writeLogs('proxy without spans', [{ at: at + 3, line: `GET / [${short}]` }]),
  ];
  await open(`trace/${id}`, { token });
  await page.getByRole('link', { name: 'Logs of this trace' }).click();
  await texts(page.locator('.entry .text'), [`GET / [${short}]`, `in both ${id}`, 'in a field']);
  await page.getByRole('heading', { name: '3 lines, in bars of' }).waitFor();
});

pageTest('"Errors only" keeps a "Longer than" that has only been typed', async (page, open) => {
  const token = [
    await writeSpans('lift', 'f1'.repeat(16), [{ id: 1, name: 'slow failure', at, ms: 900, failed: true }]),
    await writeSpans('lift', 'f2'.repeat(16), [{ id: 1, name: 'quick failure', at, failed: true }]),
    await writeSpans('lift', 'f3'.repeat(16), [{ id: 1, name: 'slow success', at, ms: 900 }]),
  ];
  await open('traces', { token, service: 'lift' });
  await page.getByRole('heading', { name: '3 traces' }).waitFor();
  await page.getByLabel('Longer than').fill('500ms');
  await page.getByRole('button', { name: 'Errors only' }).click();
  await texts(page.locator('a.root'), ['lift slow failure']);
});

pageTest("on a phone, a span's whole name, its bar and its details can be read", async (page, open) => {
  await page.setViewportSize({ width: 360, height: 740 });
  const id = 'ab'.repeat(16);
  const spans = [1, 2, 3, 4, 5].map((n) => ({
    id: n,
    parent: n - 1 || undefined,
    name: `GET /api/v1/orders/${n}/items`,
    at: at + n,
    ms: 50 - n,
  }));
  await open(`trace/${id}`, { token: await writeSpans('pocket', id, spans) });
  await page.getByText('orders/5/items').click();
  await eventually(async () => {
    assert(await inSight(selected(page)));
    assert(await inSight(page.locator('.spandetail dl').first()));
  });
  assert(await page.locator('.what').evaluateAll((all) => all.every((e) => e.scrollWidth <= e.clientWidth)));
  for (const part of ['.lane', '.spandetail']) assert((await page.locator(part).last().boundingBox()).width > 300);
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
});

pageTest('the form says that it cannot compare, and takes a long number for no trace', async (page, open) => {
  for (const tags of ['code>=500', 'code!=200', 'code>500', 'code=~5..']) {
    await open('traces', {});
    await page.reload();
    await page.getByLabel('Tags').fill(tags);
    await page.keyboard.press('Enter');
    await page.getByText('To compare, use TraceQL').waitFor();
  }
  await page.getByLabel('Tags').fill('7234567890123456789');
  await page.keyboard.press('Enter');
  await page.waitForURL(/#\/find/);
});

pageTest("TraceQL's list shows a short trace as short, and what select() asks for", async (page, open) => {
  const token = await writeSpans('blink', 'b1'.repeat(16), [
    { id: 1, name: 'wink', at, ms: 0.4, tags: { eye: 'left' } },
  ]);
  await open('traces', { token, q: '{ name = "wink" } | select(.eye)' });
  await texts(page.locator('tbody td:nth-child(3)'), ['< 1 ms']);
  await page.locator('tbody .pair', { hasText: 'eye=left' }).waitFor();
});

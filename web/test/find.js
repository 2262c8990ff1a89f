import assert from 'node:assert/strict';
import { card, send, eventually, pageTest, spanID, texts, writeGauge, writeLogs, writeSpans } from './harness.js';

/** Puts a text in the box, and waits until the page has finished with exactly these cards. */
async function find(page, text, headings) {
  await page.getByLabel('Find anything').fill(text);
  await page.keyboard.press('Enter');
  const printed = (words) => words.replace(/[\0- ]/g, '');
  await eventually(async () => assert.equal(printed(await page.title()), printed(`${text} · Pail`)));
  await page.getByRole('progressbar').waitFor({ state: 'detached' });
  await texts(page.locator('main h2, .failure'), headings);
}

pageTest('the box finds ids of traces, spans and requests, wherever they are', async (page, open) => {
  const [at, headers] = [Date.now() - 60_000, { 'X-Scope-OrgID': 'ids' }];
  const [id, old] = ['4bf92f3577b34da6a3ce929d0e0e4736', '5c'.repeat(16)];
  const request = '9b2e6a1c-0f4d-4c55-8a7e-3d1f0c2b9e77';
  await writeSpans('gate', id, [{ id: 0xabcdef, name: 'let in', at, tags: { 'ticket.ref': request } }], headers);
  await writeSpans('gate', old, [{ id: 1, name: 'last week', at: at - 7 * 86400_000 }], headers);
  const lines = [
    { at, line: 'by its field', traceId: id },
    { at: at + 1, line: `by its text ${id}` },
    { at: at + 2, line: 'of the request', fields: { ticket: request } },
    // These hide the others from the sample, which then tells only what a ticket looks like.
    ...Array.from({ length: 300 }, (_, i) => ({
      at: at + 3 + i,
      line: 'another',
      fields: { ticket: `${request.slice(0, -3)}${100 + i}` },
    })),
  ];
  await writeLogs('gate', lines, headers);
  await open('alerts', { tenant: 'ids', consistency: 'strong' });

  await find(page, ` ${id}\n`, [`Trace ${id}`, '2 lines']);
  await texts(page.locator('.entry .text'), [`by its text ${id}`, 'by its field']);
  await find(page, `traceparent: 00-${id.toUpperCase()}-00f067aa0ba902b7-01`, [`Trace ${id}`, '2 lines']);
  await find(page, old, [`Trace ${old}`]);
  await find(page, spanID(0xabcdef), ['1 trace with it in a span']);
  await find(page, 'let in', ['1 trace with it in a span']);
  await find(page, request, ['1 trace with it in a span', '1 line']);
  await page.getByRole('link', { name: 'Open in Logs' }).click();
  await page.getByRole('heading', { name: '1 line, in bars of' }).waitFor();
  await texts(page.locator('.entry .text'), ['of the request']);
  await page.goBack();
  await page.getByRole('link', { name: 'Open in Traces' }).click();
  await page.getByLabel('TraceQL query').waitFor();
  await texts(page.locator('a.root'), ['gate let in']);
});

pageTest('the box finds names, text, times and queries, and never fails to parse', async (page, open) => {
  const odd = ['toaster(x)', '{"slice":2}', '"} |= `\\', '<img src=y onerror=alert(1)>', 'héllo\t🍞 \u0007'];
  const token = [
    await writeLogs(
      'toaster',
      odd.map((text) => ({ line: `said ${text}.` })),
    ),
    await writeGauge('toaster', 'toaster_slices', [2]),
    await writeSpans('toaster', '7a'.repeat(16), [{ id: 1, name: 'pop', at: Date.now() - 1000 }]),
  ];
  await open('alerts', { token });
  for (const text of odd) {
    await find(page, text, ['1 line']);
    await texts(page.locator('.entry mark'), [text]);
  }
  await find(page, 'said toaster(x).\n  at main.go:12', ['1 line']);
  await find(page, 'TOASTER', ['1 service', '1 metric']);
  await find(page, '2020-01-01 06:00', ['This is a time']);
  await find(page, 'never written', []);
  await page.getByText('Nothing found').waitFor();
  for (const [query, language, shown] of [
    ['sum(toaster_slices)', 'PromQL', '1 series'],
    ['{service_name="toaster"} |= "slice"', 'LogQL', '1 line, in bars'],
    ['{ name = "pop" && status != error }', 'TraceQL', '1 trace'],
  ]) {
    await find(page, query, ['This is a query']);
    const offer = card(page, 'This is a query').getByRole('link');
    assert.equal(await offer.textContent(), `Run as ${language}`);
    await offer.click();
    await page.getByRole('heading', { name: shown }).waitFor();
  }
});

pageTest("the box finds a trace's lines however the id is written or pasted", async (page, open) => {
  const [short, headers] = ['0a1b2c3d4e5f6a7b', { 'X-Scope-OrgID': 'spellings' }];
  const long = short.padStart(32, '0');
  const fields = [
    { trace_id: short },
    { trace_id: long.toUpperCase() },
    { traceID: long },
    { traceId: short.slice(1) },
  ];
  const values = fields.map((metadata, i) => [`${Date.now() - 5000 - i}000000`, `line ${i}`, metadata]);
  await send('/loki/api/v1/push', { streams: [{ stream: { app: 'quiet' }, values }] }, { headers });
  await writeLogs(
    'loud',
    Array.from({ length: 200 }, () => ({ line: 'noise' })),
    headers,
  );
  const request = `req_${'9f'.repeat(16)}`;
  await writeLogs('quiet', [{ line: 'asked', fields: { request_id: request } }], headers);
  await open('find', { find: request, tenant: 'spellings', consistency: 'strong' });
  await texts(page.locator('.entry .text'), ['asked']);
  const order = '7234567890123456789';
  const at = `${Date.now() - 5000}000000`;
  const attributes = [{ key: 'request.id', value: { intValue: order } }];
  const span = {
    traceId: 'c'.repeat(32),
    spanId: spanID(1),
    name: 'order',
    startTimeUnixNano: at,
    endTimeUnixNano: at,
    attributes,
  };
  await send('/v1/traces', { resourceSpans: [{ scopeSpans: [{ spans: [span] }] }] }, { headers });
  await open('find', { find: order, tenant: 'spellings', consistency: 'strong' });
  await card(page, '1 trace with it in a span').waitFor();
  for (const find of [short, long, `"${short}"`, `trace_id=${long}`, `traceparent: 00-${long}-00f067aa0ba902b7-01`]) {
    await page.goto('about:blank');
    await open('find', { find, tenant: 'spellings', consistency: 'strong' });
    await texts(page.locator('.entry .text'), ['line 0', 'line 1', 'line 2', 'line 3']);
  }
});

pageTest('an id comes before the longer ones that begin with it', async (page, open) => {
  const at = Date.now() - 60_000;
  const longer = Array.from({ length: 300 }, (_, i) => ({ line: `done req-77${i}`, at: at + 1 + i }));
  await writeLogs('gate', [{ line: 'done req-77.', at }, ...longer], { 'X-Scope-OrgID': 'prefixes' });
  await open('alerts', { tenant: 'prefixes', consistency: 'strong' });
  await find(page, 'req-77', ['The newest 50 lines']);
  const first = page.locator('.entry:nth-child(-n+2) .text');
  await texts(first, ['done req-77.', 'done req-77299']);
  await page.getByRole('link', { name: 'Open in Logs' }).click();
  await page.getByRole('heading', { name: '301 lines, in bars of' }).waitFor();
  await texts(first, ['done req-77.', 'done req-77299']);
});

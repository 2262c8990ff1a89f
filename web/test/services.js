import assert from 'node:assert/strict';
import {
  card,
  eventually,
  gauge,
  pageTest,
  parameter,
  resource,
  rows,
  send,
  spanID,
  texts,
  writeLogs,
  writeSpans,
} from './harness.js';

// Every view is of a fixed range, so no figure depends on when it is asked for.
const end = Math.floor(Date.now() / 60_000) * 60_000;
const range = { from: new Date(end - 900_000).toISOString(), to: new Date(end).toISOString() };
const of = (tenant) => [{ 'X-Scope-OrgID': tenant }, { tenant, consistency: 'strong', ...range }];
const server = 2;
const list = (page) => page.locator('.servicelist');
const panels = (page) => page.locator('.panels header');

// In a longer range, PromQL counts such a counter for 395 s: its samples span 390, and it adds half a scrape.
const counter = (service, name, perSecond, labels) =>
  gauge(
    service,
    name,
    Array.from({ length: 40 }, (_, i) => 1000 + 10 * i * perSecond),
    labels,
    end + 10_000,
  );

const hostile = '<img src=x> "a" \\ (b|c) {d}';

async function writeShop(headers) {
  const resourceMetrics = [
    counter('eu/web', 'http_requests_total', 15, { code: '200' }),
    counter('us/web', 'http_requests_total', 3, { code: '404' }),
    counter('us/web', 'http_requests_total', 2, { code: '503' }),
    ...['eu/web', 'us/web'].flatMap((job) =>
      ['0.1', '+Inf'].map((le) => counter(job, 'http_request_duration_seconds_bucket', 10, { le })),
    ),
  ];
  await send('/v1/metrics', { resourceMetrics }, { headers });
  const at = end - 5000;
  const thirty = (more) => Array.from({ length: 30 }, (_, i) => ({ at: at + i, ...more(i) }));
  const id = 'a1'.repeat(16);
  await writeSpans('web', id, [{ id: 1, name: 'buy', at, ms: 500, kind: server }], headers);
  await writeSpans(
    'pay',
    id,
    thirty((i) => ({ id: 2 + i, parent: 1, name: 'charge', ms: 250, kind: server, failed: i < 6 })),
    headers,
  );
  await writeSpans('pay', id, [{ id: 50, parent: 2, name: 'not a request', at, ms: 400 }], headers);
  await writeSpans(
    hostile,
    id,
    [60, 61, 62].map((id) => ({ id, parent: 50, name: 'ask', at, kind: server })),
    headers,
  );
  await writeLogs(
    'web',
    [
      { at, line: 'sold' },
      { at: at + 1, line: 'declined', level: 'ERROR' },
    ],
    headers,
  );
  await writeLogs(
    'cron',
    thirty((i) => ({ line: `run ${i}`, level: i < 15 ? 'ERROR' : 'INFO' })),
    headers,
  );
}

pageTest('the page opens on the services, each measured by the best signal that it has', async (page, open) => {
  const [headers, params] = of('shop');
  await open('', params);
  await page.getByText('No services in this time range').waitFor();
  await writeShop(headers);
  await page.keyboard.press('r');
  const [web, pay, odd, cron] = [
    'web | 20/s | 10% | 790 | 99 ms | metrics',
    'pay | 0.1/s | 20% | 6 | 250 ms | traces',
    `${hostile} | 0.01/s | 0% | 0 | 1 ms | traces`,
    'cron | 0.1 lines/s | 50% | 15 | – | logs',
  ];
  await rows(list(page), [web, pay, odd, cron]);
  await page.getByRole('button', { name: 'Latency' }).click();
  await rows(list(page), [pay, web, odd, cron]);
  await page.getByLabel('Filter the services').fill('<IMG');
  await rows(list(page), [odd]);
  await page.getByRole('link', { name: hostile }).click();
  await texts(panels(page), ['Requests a second 0.3', 'Errors 0%', 'Latencyp99 1 msp50 1 ms']);
  await texts(page.locator('.call title'), [`pay → ${hostile}: 3 calls, 0% failed`]);
  assert.equal(await page.locator('main img').count(), 0);
});

pageTest('a service has its graphs, logs, traces and calls in one view', async (page, open) => {
  const [headers, params] = of('one-view');
  await writeShop(headers);
  await open('service', { ...params, name: 'web' });
  await texts(panels(page), ['Requests a second 20', 'Errors 10%', 'Latencyp99 99 msp50 50 ms']);
  await texts(page.locator('.entry .text'), ['declined', 'sold']);
  await texts(page.locator('a.root'), ['web buy']);
  await texts(page.locator('.call title'), ['web → pay: 30 calls, 20% failed']);
  await page.getByRole('button', { name: 'Errors only' }).click();
  await texts(page.locator('.entry .text'), ['declined']);
  await card(page, 'Newest failed traces').getByText('No traces').waitFor();

  await page.getByRole('button', { name: 'From traces' }).click();
  await texts(panels(page), ['Requests a second 0.1', 'Errors 0%', 'Latencyp99 500 msp50 500 ms']);
  await page.getByRole('link', { name: 'Latency' }).click();
  await page.getByLabel('TraceQL query').waitFor();
  await texts(page.locator('tbody td:nth-child(4)'), ['0.5']);
});

pageTest("all of a service's request metrics count, and no request twice", async (page, open) => {
  const [headers, params] = of('mixed');
  const modern = 'http_server_request_duration_seconds_count';
  const resourceMetrics = [
    counter('both', 'http_requests_total', 2, { code: '200' }),
    counter('both', 'grpc_server_handled_total', 23, { grpc_code: 'OK' }),
    counter('both', 'grpc_server_handled_total', 25, { grpc_code: 'Internal' }),
    counter('eu/split', modern, 10, { http_response_status_code: '200' }),
    counter('us/split', 'http_requests_total', 10, { code: '500' }),
    gauge('moved', modern, [10, 20, 30], { http_response_status_code: '200' }, end - 800_000),
    counter('moved', 'http_requests_total', 6, { code: '200' }),
    counter('moved', 'http_requests_total', 4, { code: '500' }),
    counter('moved', 'http_request_duration_seconds_count', 10),
    counter('moved', modern, 0.1, { http_response_status_code: '200', http_route: '/health' }),
    counter('untold', 'grpc_server_handling_seconds_count', 98),
    ...['200', '500'].map((code) => counter('untold', 'http_requests_total', 1, { code })),
    counter('cut', modern, 3, { http_response_status_code: '200' }),
    counter('cut', modern, 1, { error_type: 'timeout' }),
  ];
  await send('/v1/metrics', { resourceMetrics }, { headers });
  const want = [
    ['untold', 100, 50, '395'],
    ['both', 50, 50, '9,875'],
    ['split', 20, 50, '3,950'],
    ['moved', 10, 40, '1,580'],
    ['cut', 4, 25, '395'],
  ];
  await open('services', params);
  await rows(
    list(page),
    want.map(([name, rate, errors, failed]) => `${name} | ${rate}/s | ${errors}% | ${failed} | – | metrics`),
  );
  for (const [name, rate, errors] of want) {
    await open('service', { ...params, name });
    await texts(panels(page), [`Requests a second ${rate}`, `Errors ${errors}%`]);
  }
});

pageTest("a service's headline leaves out the seconds whose lines are still on their way", async (page, open) => {
  const [headers, { tenant, consistency }] = of('arriving');
  const steady = Array.from({ length: 1200 }, (_, i) => ({ at: end - 5050 - 100 * i, line: 'tick' }));
  await writeLogs('clock', steady, headers);
  await page.clock.setFixedTime(end);
  await open('service', { tenant, consistency, name: 'clock' });
  await texts(panels(page), ['Lines a second 10', 'Error lines 0%']);
});

pageTest('the map shows who calls whom, cycles too', async (page, open) => {
  const [headers, params] = of('map');
  await writeShop(headers);
  await writeSpans('web', 'a1'.repeat(16), [{ id: 70, parent: 2, name: 'call back', at: end - 5000 }], headers);
  await open('map', params);
  const pairs = ['web | pay | 30 | 20%', `pay | ${hostile} | 3 | 0%`, 'pay | web | 1 | 0%'];
  await rows(card(page, '3 pairs'), pairs);
  await texts(page.locator('.call.failing title'), ['web → pay: 30 calls, 20% failed']);
  await texts(page.locator('.map a title'), ['web', 'pay', hostile]);
  // Past 200 traces the node does the counting.
  const spans = Array.from({ length: 200 }, (_, i) => ({
    traceId: `${i + 1}`.padStart(32, '0'),
    spanId: spanID(1),
    name: 'ping',
    startTimeUnixNano: `${end - 4000 + 15 * i}000000`,
    endTimeUnixNano: `${end}000000`,
  }));
  await send('/v1/traces', { resourceSpans: [{ resource: resource('web'), scopeSpans: [{ spans }] }] }, { headers });
  await page.keyboard.press('r');
  await page.getByText("Every call of the range's last 15 min").waitFor();
  await rows(card(page, '3 pairs'), pairs);
  await page.getByLabel('Around').selectOption(hostile);
  await texts(page.locator('.map a title'), ['pay', hostile]);
  await page.locator('.map').getByRole('link', { name: 'pay' }).click();
  await texts(page.locator('h1'), ['pay']);
});

pageTest('a tenant with only metrics, or only logs, sees only those', async (page, open) => {
  const [headers, params] = of('only-metrics');
  const native = gauge('native', 'http_server_request_duration_seconds', []);
  native.scopeMetrics[0].metrics[0].gauge = undefined;
  native.scopeMetrics[0].metrics[0].exponentialHistogram = {
    aggregationTemporality: 2,
    dataPoints: Array.from({ length: 40 }, (_, i) => ({
      timeUnixNano: `${end - (39 - i) * 10_000}000000`,
      count: 1000 + 40 * i,
      sum: 1000 + 40 * i,
      positive: { offset: -1, bucketCounts: [1000 + 40 * i] },
    })),
  };
  const resourceMetrics = [
    native,
    counter('rpc', 'grpc_server_handled_total', 1, { grpc_code: 'Internal' }),
    counter('rpc', 'grpc_server_handled_total', 1, { grpc_code: 'NotFound' }),
    ...[1, 1, 0].map((up, i) => gauge('exporter', 'up', [up], { pod: `exporter-${i}` }, end)),
  ];
  await send('/v1/metrics', { resourceMetrics }, { headers });
  await open('services', params);
  await rows(list(page), [
    'native | 4/s | – | – | 993 ms | metrics',
    'rpc | 2/s | 50% | 395 | – | metrics',
    'exporter 1 of 3 down | – | – | – | – | no requests seen',
  ]);
  await page.getByLabel('Find anything').fill('exporter-2');
  await page.keyboard.press('Enter');
  await card(page, '1 service with it as a label').getByRole('link', { name: 'exporter' }).click();
  await texts(panels(page), ['Instances up 2']);
  await page.locator('.names').getByRole('link', { name: 'up', exact: true }).waitFor();
  assert.doesNotMatch(await page.innerText('main'), /lines|traces|Errors/);
  await open('map', params);
  await page.getByText('The map is drawn from traces').waitFor();

  const [logHeaders, logParams] = of('only-logs');
  await writeLogs('diary', [{ at: end - 1000, line: 'rain', level: 'ERROR' }], logHeaders);
  await open('service', { ...logParams, name: 'diary' });
  await texts(page.locator('.card > header'), [
    'Lines a second 0.1',
    'Error lines 100%',
    'Newest linesSearch its logs',
  ]);
});

pageTest('a signal that cannot be read is named, and the others are still shown', async (page, open) => {
  const [headers, params] = of('partly');
  await writeShop(headers);
  await page.route('**/tempo/api/metrics/**', (route) => route.fulfill({ status: 422, body: 'too many spans' }));
  await open('services', params);
  await page.locator('.note', { hasText: 'root spans are left out: too many spans' }).waitFor();
  await list(page).locator('tr', { hasText: 'web' }).getByText('20/s').waitFor();
  assert.doesNotMatch(await list(page).innerText(), /no requests seen/);
});

pageTest('no view is wider than a phone', async (page, open) => {
  const [headers, params] = of('phone');
  await writeShop(headers);
  await page.setViewportSize({ width: 360, height: 740 });
  for (const [view, more, drawn] of [
    ['services', {}, 'td:text("20/s")'],
    ['service', { name: 'web' }, '.map'],
    ['map', {}, 'h2:text("2 pairs")'],
    ['metrics', { q: 'http_requests_total' }, '.legend'],
    ['logs', { q: '{}' }, '.entry'],
    ['traces', {}, 'a.root'],
    ['find', { find: 'a1'.repeat(16) }, 'h2:text("Trace a1")'],
    ['cluster', {}, '.stat'],
  ]) {
    await open(view, { ...params, ...more });
    await page.locator(drawn).first().waitFor();
    await eventually(async () =>
      assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360, view),
    );
  }
});

pageTest('of 30,000 services, only those shown are measured until the user asks for all', async (page, open) => {
  const [headers, params] = of('crowd');
  const name = (i) => `service-${String(i).padStart(5, '0')}`;
  // Each even service calls the next, and the last fails.
  const resourceSpans = Array.from({ length: 30_000 }, (_, i) => {
    const span = {
      traceId: (1 + (i >> 1)).toString(16).padStart(32, '0'),
      spanId: spanID(1 + (i % 2)),
      parentSpanId: i % 2 ? spanID(1) : undefined,
      name: 'serve',
      kind: server,
      startTimeUnixNano: `${end - 40_000 + i}000000`,
      endTimeUnixNano: `${end - 39_999 + i}000000`,
      status: { code: i === 29_999 ? 2 : 0 },
    };
    return { resource: resource(name(i)), scopeSpans: [{ spans: [span] }] };
  });
  while (resourceSpans.length) await send('/v1/traces', { resourceSpans: resourceSpans.splice(0, 5000) }, { headers });
  const queries = [];
  page.on('request', (r) => r.url().includes('/tempo/') && queries.push(new URL(r.url()).searchParams.get('q')));

  await open('services', params);
  await page.getByRole('heading', { name: '30,000 services' }).waitFor();
  await texts(list(page).locator('td:nth-child(2)'), Array(100).fill('0.0167/s'));
  await page.getByLabel('Filter the services').fill('12345');
  await rows(list(page), ['service-12345 | 0.0167/s | 0% | 0 | 1 ms | traces']);
  await page.getByRole('link', { name: 'Map' }).click();
  await card(page, 'The calls in the newest 200 traces').getByText('Only the busiest 15 of the 200 pairs').waitFor();
  assert((await page.locator('option').count()) < 100);
  assert.deepEqual(
    queries.map((q) => q.match(/service-\d+/g)?.length),
    [100, 100, 100, 1, 1, 1],
  );

  await page.getByRole('button', { name: 'Count every call' }).click();
  await page.getByRole('heading', { name: '15,000 pairs' }).waitFor();
  await page.getByLabel('Around').fill(name(7));
  await page.keyboard.press('Enter');
  await rows(card(page, '1 pair'), ['service-00006 | service-00007 | 1 | 0%']);
  assert.equal(parameter(page, 'service'), name(7));

  await open('services', { ...params, order: 'errors' });
  await page.getByRole('button', { name: 'measure and rank all 30,000' }).click();
  await list(page)
    .locator('tbody tr:first-child', { hasText: /service-29999.*100%/ })
    .waitFor();
  assert.equal(await list(page).locator('tbody tr').count(), 100);
});

pageTest('a service with a slash in its name is one service', async (page, open) => {
  const headers = { 'X-Scope-OrgID': 'slashed' };
  const steady = Array.from({ length: 40 }, (_, i) => 100 * i);
  const metric = 'http_server_request_duration_seconds';
  const resourceMetrics = ['@shop/cart', 'staging/@shop/cart'].flatMap((job) => [
    gauge(job, `${metric}_count`, steady, { code: '500' }),
    ...['1', '+Inf'].map((le) => gauge(job, `${metric}_bucket`, steady, { le })),
  ]);
  const token = [
    await send('/v1/metrics', { resourceMetrics }, { headers }),
    await writeLogs('@shop/cart', [{ line: 'added' }], headers),
  ];
  await open('services', { token, tenant: 'slashed' });
  await page.locator('tbody tr', { hasText: /@shop\/cart.*100%.*990 ms/ }).waitFor();
  assert.equal(await page.locator('tbody tr').count(), 1);

  await open('metrics', { token, tenant: 'slashed', q: `${metric}_count{job="@shop/cart"}` });
  await page.locator('.legend').getByRole('link', { name: 'Logs' }).click();
  await texts(page.locator('.entry .text'), ['added']);
});

pageTest('a busier metric without a status does not hide the errors of another', async (page, open) => {
  const [headers, params] = of('muted');
  const resourceMetrics = [
    counter('till', 'http_request_duration_seconds_count', 12),
    ...['200', '500'].map((code) => counter('till', 'http_requests_total', 5, { code })),
  ];
  await send('/v1/metrics', { resourceMetrics }, { headers });
  await open('services', params);
  await list(page)
    .locator('tbody tr', { hasText: /till.*12.*50%/ })
    .waitFor();
  await open('service', { ...params, name: 'till' });
  await panels(page)
    .filter({ hasText: /Errors\s*50%/ })
    .waitFor();
});

pageTest('a service with a slash keeps its own errors when all of many are ranked', async (page, open) => {
  const [headers, params] = of('slashes');
  const names = ['@shop/cart', 'cart', ...Array.from({ length: 101 }, (_, i) => `other-${i}`)];
  const resourceMetrics = names.map((name, i) => counter(name, 'http_requests_total', 10, { code: i ? '200' : '500' }));
  await send('/v1/metrics', { resourceMetrics }, { headers });
  await writeLogs('@shop/cart', [{ line: 'added', at: end - 10_000 }], headers);
  await open('services', params);
  await page.getByRole('button', { name: /rank all/i }).click();
  await page.getByRole('searchbox').last().fill('other-99');
  await list(page)
    .locator('tbody tr', { hasText: /other-99.*0%/ })
    .waitFor();
  await page.getByRole('searchbox').last().fill('cart');
  await list(page)
    .locator('tbody tr', { hasText: /@shop\/cart.*100%/ })
    .waitFor();
});

pageTest('no failing service is hidden, and those with the most failures come first', async (page, open) => {
  const [headers, params] = of('failing');
  const resourceMetrics = [
    counter('worker', 'http_requests_total', 0.1, { code: '200' }),
    counter('busy', 'http_requests_total', 900, { code: '200' }),
    counter('busy', 'http_requests_total', 100, { code: '500' }),
    counter('tiny', 'http_requests_total', 0.2, { code: '500' }),
  ];
  await send('/v1/metrics', { resourceMetrics }, { headers });
  const spans = (count, from, more) =>
    Array.from({ length: count }, (_, i) => ({ id: 1 + i, name: 'do', at: from + 100 * i, kind: 5, ...more(i) }));
  const failed = () => ({ failed: true });
  await writeSpans('worker', 'b1'.repeat(16), spans(3000, end - 299_950, failed), headers);
  // These were sampled for their errors, so their share says nothing.
  await writeSpans('busy', 'b2'.repeat(16), spans(30, end - 60_000, failed), headers);
  await writeSpans('healed', 'b3'.repeat(16), spans(600, end - 800_000, failed), headers);
  await writeSpans(
    'healed',
    'b4'.repeat(16),
    spans(30, end - 60_000, () => ({})),
    headers,
  );
  await open('services', { ...params, order: 'errors' });
  await rows(list(page), [
    'busy | 1k/s | 10% | 39,500 | – | metrics',
    'worker | 0.1/s | 100% | 3,000 | – | metrics',
    'healed | 0.1/s | 0% | 600 | 1 ms | traces',
    'tiny | 0.2/s | 100% | 79 | – | metrics',
  ]);
});

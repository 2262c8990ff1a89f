import assert from 'node:assert/strict';
import { eventually, pageTest, parameter, send, texts, writeLogs } from './harness.js';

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

pageTest(
  'the live tail says that it may have missed lines only if it cannot go on from its cursor',
  async (page, open) => {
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
    await texts(lines(page), ['first']);
    await page.evaluate(() => window.lastSocket.close());
    await writeLogs('valve', [{ line: 'second' }]);
    await texts(lines(page), ['second', 'first']);
    assert.equal(await page.getByText('may have missed').count(), 0);

    await page.evaluate(() => {
      window.lastSocket.onmessage({ data: '{"streams": [], "cursor": "of-another-store"}' });
      window.lastSocket.close();
    });
    await writeLogs('valve', [{ line: 'third' }]);
    await page.getByText('may have missed').waitFor();
    await texts(lines(page), ['third', 'second', 'first']);
  },
);

pageTest('the live view says how many lines it leaves out, and shows a late one', async (page, open) => {
  await open('logs', { token: await writeLogs('hose', [{ line: 'first' }]), q: '{service_name="hose"}', live: 1 });
  await texts(lines(page), ['first']);
  await writeLogs(
    'hose',
    Array.from({ length: 300 }, (_, i) => ({ line: `burst ${i}` })),
  );
  await page.getByText('101 more are left out').waitFor();
  await writeLogs('hose', [{ line: 'the late cause', at: Date.now() - 60_000, level: 'ERROR' }]);
  await page.getByText('the late cause').waitFor();
  await page.getByText('102 more are left out').waitFor();
  assert.equal(await lines(page).count(), 200);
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

pageTest('text that only looks like a query is looked for, and an id in fields too', async (page, open) => {
  const plain = ['handler(x)', 'count(*)', '{"order":7}', 'rate (per second) # of calls'];
  const all = [...plain.map((text) => ({ line: `at ${text}.` })), { line: 'tagged', fields: { request_id: 'r-4471' } }];
  await open('logs', { token: await writeLogs('parser', all) });
  for (const [text, line] of [
    ...plain.map((text) => [text, `at ${text}.`]),
    ['r-4471', 'tagged'],
    ['count(', 'at count(*).'],
  ]) {
    await page.getByLabel('LogQL query').fill(text);
    await page.keyboard.press('Enter');
    await texts(lines(page), [line]);
  }
});

pageTest("a line's context has the lines of its stream on both sides", async (page, open) => {
  const at = Date.now() - 60_000;
  const steps = Array.from({ length: 41 }, (_, i) => ({
    at: at + i * 100,
    line: `step ${i}.`,
    level: i % 2 ? 'WARN' : 'INFO',
  }));
  const token = [await writeLogs('mill', steps), await writeLogs('next door', [{ at: at + 2001, line: 'noise' }])];
  await open('logs', { token, q: '{service_name="mill"} |= "step 20."' });
  await lines(page).click();
  await page.getByRole('button', { name: 'Lines around this' }).click();
  const all = steps.map((step) => step.line);
  await texts(page.locator('.context span'), all.slice(10, 31));
  await texts(page.locator('.context [aria-current=true] span'), ['step 20.']);
  await page.getByRole('button', { name: 'Show more' }).click();
  await texts(page.locator('.context span'), all);
});

pageTest('a refresh leaves a line open, even when newer ones fill the page', async (page, open) => {
  const at = Date.now() - 60_000;
  await writeLogs('tap', [{ at, line: 'the leak' }]);
  await open('logs', { consistency: 'strong', q: '{service_name="tap"}' });
  await lines(page).click();
  for (const [length, title] of [
    [1, '2 lines'],
    [250, 'The newest 200 lines'],
  ]) {
    await writeLogs(
      'tap',
      Array.from({ length }, (_, i) => ({ at: at + length + i, line: 'drip' })),
    );
    await page.getByRole('button', { name: 'Refresh' }).click();
    await page.getByRole('heading', { name: title, exact: true }).waitFor();
    await texts(page.locator('.detail pre'), ['the leak']);
  }
});

pageTest('typing over a marked bracket keeps to the security policy', async (page, open) => {
  await open('logs', { q: '{}' });
  const editor = page.getByLabel('LogQL query');
  await editor.focus();
  await page.locator('.cm-focused .cm-matchingBracket').first().waitFor();
  // In one go, so that the editor has not yet taken the mark away.
  await editor.evaluate((element) => {
    getSelection().selectAllChildren(element);
    document.execCommand('insertText', false, 'over');
  });
  await texts(editor, ['over']);
});

const push = (...streams) => send('/loki/api/v1/push', { streams });

pageTest("a line's context is around that line, whatever the query makes of it", async (page, open) => {
  const at = `${Date.now() - 5000}000000`;
  const frames = Array.from({ length: 40 }, (_, i) => `frame ${i}.`);
  const token = await push(
    { stream: { app: 'stack', pod: 'a' }, values: frames.map((line) => [at, line]) },
    { stream: { app: 'stack', pod: 'a', file: 'b' }, values: [[at, 'of another file']] },
    { stream: { app: 'stack', pod: 'b' }, values: [[at, 'of another pod']] },
  );
  await open('logs', { token, q: '{app="stack"} |= "frame 20."' });
  await lines(page).click();
  await page.getByRole('button', { name: 'Lines around this' }).click();
  await page.getByRole('button', { name: 'Show more' }).click();
  await texts(page.locator('.context span'), frames);
  for (const stage of ['', '| line_format "changed"', '| keep app', '| drop pod', '| label_format pod="b"']) {
    await page.goto('about:blank');
    await open('logs', { token, q: `{app="stack"} |= "frame 20." ${stage}` });
    await lines(page).click();
    await page.getByRole('button', { name: 'Lines around this' }).click();
    await texts(page.locator('.context span'), frames.slice(10, 31));
    await texts(page.locator('.context [aria-current="true"] span'), ['frame 20.']);
  }
});

pageTest('the histogram counts only the lines in the range', async (page, open) => {
  const from = Math.floor(Date.now() / 60_000) * 60_000 - 1_800_000 + 3000;
  const to = from + 900_000;
  const times = [from - 1, from, from + 60_000, to - 1, to, to + 1];
  const token = await writeLogs(
    'edges',
    times.map((at) => ({ at, line: `${at - from}` })),
  );
  await open('logs', {
    token,
    q: '{service_name="edges"}',
    from: new Date(from).toISOString(),
    to: new Date(to).toISOString(),
  });
  await texts(lines(page), ['899999', '60000', '0']);
  await page.getByRole('heading', { name: '3 lines, in bars of' }).waitFor();
});

pageTest(
  'a click on a value keeps the lines that have it as a label, as metadata or in their text',
  async (page, open) => {
    const at = Date.now() - 5000;
    const token = await push(
      { stream: { app: 'mixed', env: 'prod' }, values: [[`${at}000003`, '{"n":1}']] },
      {
        stream: { app: 'mixed' },
        values: [
          [`${at}000002`, '{"n":2}', { env: 'prod' }],
          [`${at}000001`, '{"env":"prod"}'],
          [`${at}000000`, '{}'],
        ],
      },
    );
    await open('logs', { token, q: '{app="mixed"} | json' });
    await lines(page).first().click();
    await page.locator('.detail').getByRole('button', { name: 'prod', exact: true }).click();
    await texts(lines(page), ['{"n":1}', '{"n":2}', '{"env":"prod"}']);
  },
);

pageTest('a line is shown with its white space, so that it can be found again', async (page, open) => {
  const token = await writeLogs('spaced', [{ line: 'a   b', fields: { user: 'c   d' } }]);
  await open('logs', { token, q: '{service_name="spaced"}' });
  await lines(page).click();
  assert.equal(await page.locator('.entry .text').innerText(), 'a   b');
  assert.equal(await page.locator('.entry dd .value', { hasText: 'c d' }).innerText(), 'c   d');
});

pageTest('a new query ends the search for an id', async (page, open) => {
  const token = await writeLogs('sieve', [{ line: 'about r-9001' }, { line: 'other' }]);
  await open('logs', { token, q: '{}', find: 'r-9001' });
  await texts(lines(page), ['about r-9001']);
  await page.getByLabel('LogQL query').fill('{service_name="sieve"} |= "other"');
  await page.getByRole('button', { name: 'Run' }).click();
  await texts(lines(page), ['other']);
  assert.equal(parameter(page, 'find'), null);
});

pageTest('an id of 64 bits that is padded to 128 is found in the text', async (page, open) => {
  const token = await writeLogs('padded', [{ line: 'served 7a3f9c2e5b1d4086' }]);
  await open('logs', { token, q: '{}', find: '7a3f9c2e5b1d4086'.padStart(32, '0') });
  await texts(lines(page), ['served 7a3f9c2e5b1d4086']);
});

pageTest("a line links to its trace, however it writes the trace's id", async (page, open) => {
  const [id, span, at] = ['7c'.repeat(16), '00f067aa0ba902b7', Date.now() - 60_000];
  const linked = [
    { line: 'in a field', fields: { traceId: id } },
    { line: 'in a dotted field', fields: { 'trace.id': id } },
    { line: `{"message":"flat","trace.id":"${id}"}` },
    { line: `{"message":"nested","trace": {"id": "${id}"}}` },
    { line: `INFO [shop,${id},${span}] 1 --- paid` },
    { line: `INFO [shop,${id},${span},true] 1 --- paid` },
    { line: `INFO 1 --- [shop] [main] [${id}-${span}] paid` },
    { line: `traceparent: 00-${id}-${span}-01` },
  ];
  const all = [...linked, { line: `a checksum [${id}] of trace_id=${id}00` }].map((one, i) => ({ ...one, at: at - i }));
  await open('logs', { token: await writeLogs('ids', all), q: '{service_name="ids"}' });
  await texts(
    lines(page),
    all.map(({ line }) => line),
  );
  const traces = await page
    .locator('.entry .head')
    .evaluateAll((heads) => heads.map((h) => h.querySelector('a')?.hash.slice(8, 40)));
  assert.deepEqual(traces, [...linked.map(() => id), undefined]);
});

pageTest('going back from a trace shows the same lines in the same place', async (page, open) => {
  const headers = { 'X-Scope-OrgID': 'places' };
  const batch = (name) =>
    Array.from({ length: 150 }, (_, i) => ({
      line: `${name} ${i}`,
      at: Date.now() - 150 + i,
      traceId: '8d'.repeat(16),
    }));
  await writeLogs('scroll', batch('old'), headers);
  for (const live of ['1', '']) {
    await writeLogs('scroll', batch(`before${live}`), headers);
    await open('logs', { tenant: 'places', consistency: 'strong', q: '{service_name="scroll"}', live });
    const row = page.locator('.entry', { hasText: `before${live} 95` });
    await row.waitFor();
    await page.getByRole('progressbar').waitFor({ state: 'detached' });
    await row.scrollIntoViewIfNeeded();
    await page.evaluate(() => new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve))));
    const { y } = await row.boundingBox();
    await row.getByRole('link').click();
    await row.waitFor({ state: 'detached' });
    await writeLogs('scroll', batch('meanwhile'), headers);
    await page.goBack();
    await eventually(async () => assert.equal((await row.boundingBox()).y, y));
  }
});

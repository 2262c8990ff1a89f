// Runs bin/pail on a temporary directory, and drives Chromium at it.
import assert from 'node:assert/strict';
import { execFile, execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { existsSync, mkdtempSync, rmSync } from 'node:fs';
import { createServer, request } from 'node:http';
import { tmpdir } from 'node:os';
import { delimiter, join } from 'node:path';
import { createInterface } from 'node:readline';
import { pipeline } from 'node:stream';
import { after, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';
import { promisify } from 'node:util';
import { chromium } from 'playwright-core';

const binary = fileURLToPath(new URL('../../bin/pail', import.meta.url));
const patience = 20_000;

/** Retries an assertion until it holds. */
export async function eventually(check) {
  for (const deadline = Date.now() + patience; ; await sleep(50)) {
    try {
      return await check();
    } catch (err) {
      if (Date.now() > deadline) throw err;
    }
  }
}

/** Waits until a locator's elements have exactly these texts. */
export const texts = (locator, want) => eventually(async () => assert.deepEqual(await locator.allTextContents(), want));

function findChromium() {
  const candidates = process.env.PATH.split(delimiter).flatMap((dir) =>
    ['chromium', 'chromium-browser', 'google-chrome'].map((name) => join(dir, name)),
  );
  return (
    process.env.CHROMIUM ?? candidates.find(existsSync) ?? assert.fail('install Chromium, or set CHROMIUM to its path')
  );
}

const directory = mkdtempSync(join(tmpdir(), 'pail-web-'));
const children = [];
process.on('exit', () => children.forEach((child) => child.kill('SIGKILL')));

/** Makes an empty bucket. `pail` runs a command on it and returns what that prints. */
export function newStore() {
  const path = mkdtempSync(join(directory, 'bucket-'));
  const bucket = `file://${path}`;
  return {
    path,
    pail: (...args) =>
      execFileSync(binary, [...args, '--bucket', bucket], { stdio: 'pipe' })
        .toString()
        .trim(),
    /** For a command that calls a server of this process. */
    pailLater: (...args) => promisify(execFile)(binary, [...args, '--bucket', bucket]),
    startNode: (...args) => serve(bucket, args),
  };
}

export const { pail, startNode } = newStore();

/** Makes an empty bucket on the stand-in for S3, which its nodes reach through a link. */
export async function newRemoteStore() {
  const child = spawn(`${binary}-lab`, ['s3', '--listen', '127.0.0.1:0'], { stdio: ['ignore', 'pipe', 'pipe'] });
  children.push(child);
  let log = '';
  for (const output of [child.stdout, child.stderr]) output.on('data', (text) => (log += text));
  const addr = await eventually(() => /127\.0\.0\.1:[1-9]\d*/.exec(log)[0]);
  const link = await newProxy({ addr });
  return { link, startNode: (...args) => serve(`s3://pail/store?endpoint=${link.url}`, args) };
}

/** An HTTP proxy that passes websockets and `Host`, under a prefix. Set `to` to change its target. Without one it answers 503. */
export async function newProxy(to, prefix = '') {
  const pass = ({ url, method, headers }) =>
    request(`http://${proxy.to.addr}`, { path: url.slice(prefix.length), method, headers, agent: false });
  const server = createServer((asked, reply) => {
    if (!proxy.to || !asked.url.startsWith(prefix)) return reply.writeHead(503).end();
    const onward = asked.pipe(pass(asked));
    onward.on('response', (answer) => pipeline(answer, reply.writeHead(answer.statusCode, answer.headers), () => {}));
    onward.on('error', () => reply.destroy());
  });
  server.on('upgrade', (asked, near) => {
    near.on('error', () => {});
    if (!proxy.to || !asked.url.startsWith(prefix)) return near.destroy();
    const onward = pass(asked).end();
    for (const failure of ['error', 'response']) onward.on(failure, () => near.destroy());
    onward.on('upgrade', ({ headers }, far, head) => {
      const lines = Object.entries(headers).map(([name, value]) => `${name}: ${value}\r\n`);
      near.write(`HTTP/1.1 101 Switching Protocols\r\n${lines.join('')}\r\n`);
      near.write(head);
      pipeline(near, far, near, () => {});
    });
  });
  server.on('connection', (socket) => socket.unref());
  await once(server.listen(0, '127.0.0.1').unref(), 'listening');
  const proxy = { to, url: `http://127.0.0.1:${server.address().port}${prefix}` };
  return proxy;
}

const labCredentials = {
  AWS_ACCESS_KEY_ID: 'lab',
  AWS_SECRET_ACCESS_KEY: 'lab',
  AWS_REGION: 'us-east-1',
  AWS_EC2_METADATA_DISABLED: 'true',
};

/** Starts a node, and waits until it is ready. */
async function serve(bucket, args) {
  const child = spawn(binary, ['serve', '--bucket', bucket, '--listen', '127.0.0.1:0', ...args], {
    stdio: ['ignore', 'ignore', 'pipe'],
    env: { ...process.env, ...labCredentials },
  });
  children.push(child);
  let log = '';
  createInterface(child.stderr).on('line', (line) => (log += `${line}\n`));
  return eventually(async () => {
    const addr = /serving.*?(127\.0\.0\.1:\d+)/.exec(log)?.[1];
    assert(addr && (await fetch(`http://${addr}/ready`)).ok, log);
    return { addr, url: `http://${addr}`, child };
  });
}

const [first, browser] = await Promise.all([startNode(), chromium.launch({ executablePath: findChromium() })]);
export const node = first;

const stop = (some) => Promise.all(some.map((child) => child.kill('SIGKILL') && once(child, 'exit')));

after(async () => {
  await browser.close();
  await stop(children);
  rmSync(directory, { recursive: true });
});

/**
 * A test with a page of its own. It fails if the page throws, breaks its own security policy, opens a dialog or asks
 * another origin for anything, but for one that it sets as `page.mayVisit`. The nodes that it starts end with it.
 */
export function pageTest(name, run) {
  test(name, async () => {
    const page = await browser.newPage({ viewport: { width: 1280, height: 800 }, timezoneId: 'Asia/Kolkata' });
    const [problems, older] = [[], children.length];
    let origin = node.url;
    page.setDefaultTimeout(patience);
    page.on('pageerror', (err) => problems.push(err.stack));
    page.on('dialog', (dialog) => problems.push(dialog.message()));
    page.on(
      'request',
      (request) =>
        [origin, page.mayVisit].some((at) => request.url().startsWith(`${at}/`)) || problems.push(request.url()),
    );
    page.on('console', (m) => /Content Security Policy/.test(m.text()) && problems.push(m.text()));
    const open = (view, params, at = node) => {
      origin = at.url;
      return page.goto(`${origin}/#/${view}?${new URLSearchParams(params)}`);
    };
    try {
      await run(page, open);
      assert.deepEqual(problems, []);
    } finally {
      await page.close();
      await stop(children.splice(older));
    }
  });
}

/** Sends a request that must succeed, and returns its commit token. */
export async function send(path, body, { method = 'POST', headers, to = node } = {}) {
  const init = { method, headers: { 'Content-Type': 'application/json', ...headers } };
  const reply = await fetch(to.url + path, { ...init, body: typeof body === 'string' ? body : JSON.stringify(body) });
  assert(reply.ok, await reply.text());
  return reply.headers.get('X-Commit-Token');
}

const nanoseconds = (ms) => `${ms}000000`;
const attributes = (pairs = {}) => Object.entries(pairs).map(([key, stringValue]) => ({ key, value: { stringValue } }));
export const resource = (service) => ({ attributes: attributes({ 'service.name': service }) });

export function writeLogs(service, lines, headers, to) {
  const logRecords = lines.map(({ line, at = Date.now(), level = 'INFO', fields, traceId, spanId }) => ({
    timeUnixNano: nanoseconds(at),
    severityText: level,
    body: { stringValue: line },
    attributes: attributes(fields),
    traceId,
    spanId,
  }));
  return send(
    '/v1/logs',
    { resourceLogs: [{ resource: resource(service), scopeLogs: [{ logRecords }] }] },
    { headers, to },
  );
}

export const spanID = (n) => n.toString(16).padStart(16, '0');

export function writeSpans(service, traceId, all, headers) {
  const spans = all.map(({ id, parent, name, at, ms = 1, failed, tags, kind }) => ({
    traceId,
    name,
    kind,
    spanId: spanID(id),
    parentSpanId: parent && spanID(parent),
    attributes: attributes(tags),
    startTimeUnixNano: nanoseconds(at),
    endTimeUnixNano: `${BigInt(nanoseconds(at)) + BigInt(Math.round(ms * 1e6))}`,
    status: { code: failed ? 2 : 0 },
  }));
  return send('/v1/traces', { resourceSpans: [{ resource: resource(service), scopeSpans: [{ spans }] }] }, { headers });
}

/** A gauge's values, ten seconds apart and ending ten seconds before a time. */
export function gauge(service, name, values, labels, end = Date.now()) {
  const dataPoints = values.map((asDouble, i) => ({
    asDouble,
    timeUnixNano: nanoseconds(end - (values.length - i) * 10_000),
    attributes: attributes(labels),
  }));
  return { resource: resource(service), scopeMetrics: [{ metrics: [{ name, gauge: { dataPoints } }] }] };
}

export const writeGauge = (...args) => send('/v1/metrics', { resourceMetrics: [gauge(...args)] });

/** The card with this heading. */
export const card = (page, name) => page.locator('section', { has: page.getByRole('heading', { name }) });

/** Waits until the rows of the tables in a locator are exactly these, with ` | ` between cells. */
export const rows = (locator, want) =>
  eventually(async () => {
    const join = (all) => all.map((row) => [...row.cells].map((cell) => cell.textContent.trim()).join(' | '));
    assert.deepEqual(await locator.locator('tbody tr').evaluateAll(join), want);
  });

/** A parameter in the page's address. */
export const parameter = (page, name) => new URLSearchParams(page.url().split('?')[1]).get(name);

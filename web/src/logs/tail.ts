import { useEffect, useState } from 'preact/hooks';
import { get, Refusal, socket } from '../lib/api';
import { useParams } from '../lib/route';
import { secret } from '../lib/session';
import { iso } from '../lib/time';
import { entriesOf, newestFirst, type Entry, type Stream } from './entries';

export interface Tail {
  entries: Entry[];
  /** How many lines have come, including those that later ones have pushed out. */
  received: number;
  open: boolean;
  /** Why the socket closed, while waiting to open another. */
  trouble?: string;
  /** When the node last said that the tail was up to date, if that is long ago. In Unix milliseconds. */
  silentSince?: number;
  /** When it last could not go on from its cursor, and so began again. In Unix milliseconds. */
  restarted?: number;
}

interface Message {
  streams: (Stream & { groups: (number | string)[] })[];
  cursor?: string;
}

const path = 'loki/api/v1/tail';
const noCursor = 'none';
const backlog = 5 * 60_000;
const drawEvery = 400;
const reopenAfter = 3000;
/** A node that is up to date repeats its cursor every 5 s. */
const silentAfter = 12_000;
/** A node gives up a poll after 30 s, and then says so. */
const deadAfter = 45_000;
/** The status with which a node closes a tail that cannot go on. */
const policyViolation = 1008;
/** So many groups are remembered, since a new node may take their retries for new lines. */
const mostGroups = 50_000;

/** One tail, through any number of connections. Each goes on from the cursor of the last. */
class Follower {
  /** Its entries are in the order of their coming, the last first, so that a late line is shown as long as any other. */
  private state: Tail = { entries: [], received: 0, open: false };
  private changed = false;
  private cursor = noCursor;
  private passed = new Set<number | string>();
  private connection?: WebSocket;
  private reopening?: number;
  private heard = Date.now();
  private current = Date.now();
  private stopped = new AbortController();

  constructor(
    private query: string,
    private limit: number,
  ) {
    this.open();
    // The node ends a tail when its token does, so it goes on from its cursor with each new one.
    const unlisten = secret.listen(() => this.reopen());
    this.stopped.signal.addEventListener('abort', unlisten);
  }

  /** The state, if it has changed since the last call. */
  look(): Tail | undefined {
    if (this.connection && Date.now() - this.heard > deadAfter) this.broke('the node does not answer');
    const silentSince = Date.now() - this.current > silentAfter ? this.current : undefined;
    if (silentSince !== this.state.silentSince) this.set({ silentSince });
    if (!this.changed) return undefined;
    this.changed = false;
    return { ...this.state, entries: newestFirst([...this.state.entries]) };
  }

  stop() {
    this.stopped.abort();
    clearTimeout(this.reopening);
    this.close();
  }

  private reopen() {
    clearTimeout(this.reopening);
    this.close();
    this.open();
  }

  private set(change: Partial<Tail>) {
    this.state = { ...this.state, ...change };
    this.changed = true;
  }

  private open() {
    const { query, limit, cursor } = this;
    const from = cursor === noCursor ? { limit, start: iso(Date.now() - backlog) } : {};
    const connection = socket(path, { query, cursor, ...from });
    this.connection = connection;
    this.heard = Date.now();
    // Lines are shown only once a cursor has followed them, so that none comes again after a break.
    let waiting: Message['streams'][] = [];
    connection.onopen = () => this.set({ open: true, trouble: undefined });
    connection.onmessage = ({ data }) => {
      const message: Message = JSON.parse(data);
      this.heard = Date.now();
      if (message.streams.length) waiting.push(message.streams);
      if (!message.cursor) return;
      this.take(waiting.flat(), message.cursor);
      waiting = [];
    };
    connection.onclose = ({ code, reason }) => {
      if (code === policyViolation) this.dropCursor();
      else if (!this.state.open && cursor !== noCursor) void this.askWhyRefused(cursor);
      this.broke(reason || 'the connection failed');
    };
  }

  private take(streams: Message['streams'], cursor: string) {
    if (this.cursor === noCursor) this.set({ entries: [], received: 0 });
    this.cursor = cursor;
    this.current = Date.now();
    const fresh = streams.map((s) => ({ ...s, values: s.values.filter((_, i) => !this.passed.has(s.groups[i])) }));
    for (const group of streams.flatMap((s) => s.groups)) this.passed.add(group);
    for (const group of this.passed) {
      if (this.passed.size <= mostGroups) break;
      this.passed.delete(group);
    }
    const come = newestFirst(entriesOf(fresh).reverse());
    if (!come.length) return;
    const { entries, received } = this.state;
    this.set({ entries: [...come, ...entries].slice(0, this.limit), received: received + come.length });
  }

  /** A browser does not say why a websocket was refused, but the same request over HTTP does. */
  private async askWhyRefused(cursor: string) {
    const error = await get(path, { query: this.query, cursor }, this.stopped.signal).catch((error: Error) => error);
    if (error instanceof Refusal && error.status === 400 && cursor === this.cursor && !this.state.open) {
      this.dropCursor();
      if (this.connection) this.broke(error.message);
    }
  }

  private dropCursor() {
    if (this.cursor !== noCursor) this.set({ restarted: Date.now() });
    this.cursor = noCursor;
    this.passed.clear();
  }

  private broke(trouble: string) {
    this.close();
    this.set({ open: false, trouble });
    this.reopening = setTimeout(() => this.open(), reopenAfter);
  }

  private close() {
    if (!this.connection) return;
    this.connection.onclose = null;
    this.connection.onmessage = null;
    this.connection.close();
    this.connection = undefined;
  }
}

/** Follows a query, keeping the lines that came last. */
export function useTail(query: string, limit: number): Tail {
  const { token, consistency } = useParams();
  const nothing = { entries: [], received: 0, open: false };
  const [tail, setTail] = useState<Tail>(nothing);
  useEffect(() => {
    const follower = new Follower(query, limit);
    const drawing = setInterval(() => {
      const changed = follower.look();
      if (changed) setTail(changed);
    }, drawEvery);
    setTail(nothing);
    return () => {
      clearInterval(drawing);
      follower.stop();
    };
  }, [query, limit, token, consistency]);
  return tail;
}

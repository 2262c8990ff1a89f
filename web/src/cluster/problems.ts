// What is wrong with a cluster. The thresholds are those of the alerts in deploy/monitoring.
import { count, duration, perSecond, sum, whole } from '../lib/format';
import type { ClusterState, Member } from './state';

/** The age of proof at which a node refuses bounded reads. */
export const staleness = 10;
export const maxBacklog = 300;
const maxCheckpointAge = 30;

export interface Problem {
  title: string;
  /** What the nodes say, or which they are. */
  facts: string[];
  advice: string;
  mild?: boolean;
}

const some = (texts: string[]) =>
  texts.length > 4 ? [...texts.slice(0, 3), `and ${whole(texts.length - 3)} more`] : texts;
const addresses = (nodes: Member[]) => [some(nodes.map((node) => node.addr)).join(', ')];

/** The members that do not answer, and the nodes that were members until lately. */
export const lostNodes = ({ members, absent, health }: ClusterState) => [
  ...(members ?? []).filter((m) => !health[m.node]),
  ...(absent ?? []),
];

export const refusedWrites = ({ health }: ClusterState) =>
  sum(Object.values(health).map((h) => h!.refused_writes_per_second));

/** Worst first. */
export function problemsOf(state: ClusterState): Problem[] {
  const { health, holes, unserved_shards: unserved, checkpoint_age_seconds: age, backlog } = state;
  const [members, departed] = [state.members ?? [], state.departed ?? []];
  const said = (problem: string) =>
    some(
      members.flatMap(({ node, addr }) =>
        (health[node]?.complaints ?? [])
          .filter((c) => c.problem === problem)
          .map((c) => `${addr}${c.age_seconds ? `, ${duration(Math.ceil(c.age_seconds))} ago` : ''}: ${c.text}`),
      ),
    );
  const reported = (title: string, facts: string[], advice: string, mild = false) =>
    facts.length > 0 && { title, facts, advice, mild };
  const [lost, refused] = [lostNodes(state), refusedWrites(state)];
  const stale = members.filter((m) => (health[m.node]?.proof_age_seconds ?? 0) > staleness);
  const lacks = (role: 'ingest' | 'query') => !members.some((m) => m[role] && health[m.node]);
  const problems: (Problem | false)[] = [
    reported('The catalog is damaged', said('catalog_damaged'), 'Leave the nodes running, and run pail repair.'),
    reported(
      'The store is damaged',
      [...(holes ? [`Compaction has left out ${count(holes, 'damaged part')} of commits.`] : []), ...said('damaged')],
      'Run pail fsck to see all that is affected. What a request has met is listed for 15 minutes, even once it is repaired.',
    ),
    reported('The bucket is failing', said('bucket_failing'), 'The nodes go on trying.'),
    lacks('ingest') && { title: 'No node takes writes', facts: [], advice: 'Start one with the role ingest.' },
    lacks('query') && { title: 'No node answers queries', facts: [], advice: 'Start one with the role query.' },
    reported(
      'Writes are refused',
      [...(refused ? [`${perSecond(refused)} a second got 429 or 503.`] : []), ...said('writes_refused')],
      'Senders should be retrying. A refusal is listed for a minute.',
    ),
    lost.length > 0 && {
      title: `${count(lost.length, 'node is', 'nodes are')} down`,
      facts: addresses(lost),
      advice:
        'Such a node has died, stopped or been cut off. Unless it is replaced within 3 minutes, the others take over its shards.',
    },
    departed.length > 0 && {
      title: `${count(departed.length, 'node has', 'nodes have')} gone in the last hour`,
      facts: addresses(departed),
      advice: 'No node with the same roles has joined since, so the others do the work.',
      mild: true,
    },
    unserved > 0 && {
      title: `${count(unserved, 'shard has', 'shards have')} no node that can answer`,
      facts: [],
      advice: 'Their queries wait or are refused until a query node has loaded them.',
    },
    stale.length > 0 && {
      title: 'Reads are refused as stale',
      facts: addresses(stale),
      advice: 'These nodes cannot prove that they have seen the newest writes.',
    },
    age > maxCheckpointAge && {
      title: `The newest checkpoint is ${duration(age)} old`,
      facts: [],
      advice: 'Nothing is compacted without one.',
    },
    backlog.epochs > maxBacklog && {
      title: `Compaction is ${count(backlog.epochs, 'epoch')} behind`,
      facts: [],
      advice: 'At 1,800, writes are refused.',
      mild: true,
    },
    reported(
      'Some writes are invalid or not allowed',
      said('writes_rejected'),
      'They got a status such as 400, 401 or 403, and senders do not retry them. Each is listed for a minute.',
      true,
    ),
    reported(
      'Some rows are rejected',
      said('rows_rejected'),
      'They are not stored, and senders do not retry them.',
      true,
    ),
  ];
  return problems.filter((problem) => problem !== false);
}

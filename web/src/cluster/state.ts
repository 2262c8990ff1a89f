/** The reply to GET /api/v1/cluster. */
export interface ClusterState {
  store: string;
  generation: number;
  stored: string;
  epoch: number;
  retention: { default: string; matches?: { tenant?: string; signal?: string; match: string; keep: string }[] };
  members: Member[] | null;
  /** Those that were members until lately, and have not been replaced. */
  absent: (Member & { since: string })[] | null;
  /** Those that the cluster has stopped waiting for, as far as the node that answers has seen. */
  departed: ClusterState['absent'];
  senders: { tenant?: string; signal: string; rows_per_second?: number; bytes_per_second?: number }[] | null;
  holes: number;
  unserved_shards: number;
  checkpoint_age_seconds: number;
  zones: Zone[];
  lanes: { lane: string; kind: string; writer: string; closed: boolean; commits: number; uncompacted: number }[] | null;
  retired_lanes: number;
  shards: { signal: string; keys: string; watermark: number; owners: string[] }[];
  backlog: { epochs: number; commits: number; merges: number };
  blocks: { signal: string; blocks: number; rows: number; bytes: number; oldest?: string; newest?: string }[];
  /** By node. One that did not answer has none. */
  health: Record<string, Health | undefined>;
  window_seconds: number;
  acknowledgement?: Latency;
  bill: {
    puts_per_second: number;
    lists_per_second: number;
    gets_per_second: number;
    stored_bytes: number;
    cross_zone_bytes_per_second: number;
    request_dollars: number;
    storage_dollars: number;
    cross_zone_dollars: number;
    dollars: number;
    method: string;
  };
}

export interface Latency {
  per_second: number;
  p50_seconds: number;
  p99_seconds: number;
}

export interface Member {
  node: string;
  addr: string;
  zone?: string;
  ingest: boolean;
  query: boolean;
}

export interface Zone {
  zone: string;
  ingesters: number;
  queriers: number;
  silent: number;
  flushers: number;
  flushes_per_second: number;
  open_lanes: number;
}

export interface Health {
  acknowledgement?: Latency;
  bucket_puts?: Latency;
  cores?: number;
  proof_age_seconds?: number;
  commits_behind: number;
  memory_bytes: number;
  refused_writes_per_second: number;
  complaints?: { problem: string; text: string; age_seconds?: number }[];
}

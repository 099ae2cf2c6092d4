import type { Connection } from './connection/connection.js';
import type { Requests } from './connection/requests.js';
import { type Key, sameBytes } from './kernel/keys.js';
import { Reader } from './kernel/reader.js';
import { allOf } from './kernel/selection.js';
import { objectAfter, readChange } from './kernel/writes.js';
import { objectOf } from './values/objects.js';
import { encodeValue } from './values/values.js';
import type { ShareIdentity } from './view/share-identity.js';
import type { ToGateway } from './wire/to-gateway.js';

const WORDS_PER_TTL = 8;
const CHECK_AFTER_MS = 1000;
const MOST_CHECKS_AT_ONCE = 1024;

/** What a share's map `$leases` has for an entry that is held. */
export interface LeaseNote {
  token: number | bigint;
  ttlMs: number;
}

export interface KeptLease {
  readonly share: ShareIdentity;
  /** The whole key of its note. */
  readonly note: Key;
  readonly token: bigint;
  readonly ttlMs: number;
}

/** Keeps a connection's open leases alive, and repeats the end of a closed one until its note has gone. */
export class LeaseKeeper {
  /** When each open lease's next word is due. */
  readonly #open = new Map<KeptLease, number>();
  /** When each closed lease's note is to be looked at, the earliest first. */
  readonly #closing = new Map<KeptLease, number>();
  readonly #beingChecked = new Set<KeptLease>();

  constructor(
    private readonly connection: Connection,
    private readonly requests: Requests,
  ) {}

  /** Opens the lease, or says once more that it is open. */
  keep(lease: KeptLease): void {
    this.#open.set(lease, performance.now() + lease.ttlMs / WORDS_PER_TTL);
    this.connection.send(wordOn(lease, false));
  }

  isOpen(lease: KeptLease): boolean {
    return this.#open.has(lease);
  }

  close(lease: KeptLease): void {
    if (this.#open.delete(lease)) this.#end(lease);
  }

  /** Returns the words that end all the leases which the cluster may still keep for this connection. */
  closeAll(): ToGateway[] {
    const leases = [...this.#open.keys(), ...this.#closing.keys(), ...this.#beingChecked];
    this.#open.clear();
    return leases.map((lease) => wordOn(lease, true));
  }

  /** Is called for ticks and for pulses, as a hidden page has hardly any ticks. */
  doWhatIsDue(): void {
    const nowMs = performance.now();
    for (const [lease, dueAtMs] of this.#open) if (nowMs >= dueAtMs) this.keep(lease);
    for (const [lease, dueAtMs] of this.#closing) {
      if (nowMs < dueAtMs || this.#beingChecked.size >= MOST_CHECKS_AT_ONCE) break;
      this.#checkEnd(lease);
    }
  }

  onWelcome(): void {
    for (const lease of this.#open.keys()) this.keep(lease);
    this.#repeatEnds();
  }

  #repeatEnds(): void {
    for (const lease of [...this.#closing.keys(), ...this.#beingChecked])
      this.connection.sendAtOnce(wordOn(lease, true));
  }

  #end(lease: KeptLease): void {
    this.#closing.set(lease, performance.now() + CHECK_AFTER_MS);
    this.connection.sendAtOnce(wordOn(lease, true));
  }

  /** The request is repeated through any outage, so it fails only if the share, the right to it or the connection has gone. */
  #checkEnd(lease: KeptLease): void {
    this.#closing.delete(lease);
    this.#beingChecked.add(lease);
    const { name: share, generation } = lease.share;
    this.requests.send(
      { kind: 'fetch', share, generation, time: 0, latest: true, selection: allOf(lease.note) },
      (reply) => {
        this.#beingChecked.delete(lease);
        if (!(reply instanceof Error) && hasNoteOf(lease, reply.extract.objects)) this.#end(lease);
      },
    );
  }
}

const wordOn = ({ share, token }: KeptLease, ends: boolean) =>
  ({ kind: 'keepLease', share: share.name, token, ends }) as const;

function hasNoteOf({ token, ttlMs }: KeptLease, fetched: Uint8Array): boolean {
  const own = objectOf(encodeValue({ token, ttlMs }));
  return new Reader(fetched).all(readChange).some((put) => sameBytes(objectAfter(put, undefined), own));
}

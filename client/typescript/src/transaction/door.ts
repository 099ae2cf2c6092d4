import { Backlog, type Traffic } from './backlog.js';
import { type Load, MIN_SIZE, Window } from './window.js';

/** What a full queue took on before it knew better is turned away after this long, to make way for fresh work. */
const STALE_MS = 2000;
const TOLERATED_MS = 2000;
/** A queue that is younger is only a burst. */
const SHORTEST_SPELL_MS = 500;
/** A server that takes over is up to speed sooner. */
const LONGEST_SPELL_MS = 5000;

/** How a call counts against the window. One that is `aside` waits for something that costs the cluster nothing. */
export type Standing = keyof Load | 'queued' | 'turnedAway' | 'aside';

/** One call's hold on the window. */
export interface Place {
  readonly standing: Standing;
  /** A call that has been let in never queues again: work that has been begun is finished ahead of new work. */
  become(standing: keyof Load | 'aside'): void;
}

/** Lets calls begin while the window has room. The others wait before their bodies run, with no snapshot to go stale. */
export class Door implements Traffic {
  readonly #window = new Window();
  readonly #load: Load = { inFlight: 0, awaitingTurns: 0 };
  /** Oldest first, each with what lets it in. */
  readonly #queue = new Map<Place, () => void>();
  readonly #backlog = new Backlog(MIN_SIZE, this, TOLERATED_MS);
  #queueSinceMs = 0;
  #isLettingIn = false;

  constructor(readonly callsInProgress: () => number) {}

  get isFull(): boolean {
    return this.#backlog.isFull;
  }

  mayBeInSlowSpell(): boolean {
    const ageMs = performance.now() - this.#queueSinceMs;
    return this.#queue.size > 0 && ageMs >= SHORTEST_SPELL_MS && ageMs < LONGEST_SPELL_MS;
  }

  /** Lets a call in, or queues it and calls back when it has left the queue. */
  enter(onDequeued: () => void): Place {
    let leaveBacklog: (() => void) | undefined;
    const place = {
      standing: 'queued' as Standing,
      become: (standing: Standing) => {
        if (this.#queue.delete(place)) leaveBacklog?.();
        this.#count(place.standing, -1);
        this.#count((place.standing = standing), 1);
        this.#letIn();
      },
    };
    if (this.#queue.size === 0 && this.#window.hasRoom(this.#load)) {
      place.become('inFlight');
    } else {
      const queuedMs = performance.now();
      if (this.#queue.size === 0) this.#queueSinceMs = queuedMs;
      leaveBacklog = this.#backlog.join();
      this.#queue.set(place, () => {
        place.become(this.isFull && performance.now() - queuedMs > STALE_MS ? 'turnedAway' : 'inFlight');
        onDequeued();
      });
    }
    return place;
  }

  /** Notes that an attempt which was sent then has come back in the view. */
  onBack(sentMs: number): void {
    this.#window.onBack(sentMs, performance.now(), this.#load);
  }

  #count(standing: Standing, by: number): void {
    if (standing === 'inFlight' || standing === 'awaitingTurns') this.#load[standing] += by;
  }

  #letIn(): void {
    if (this.#isLettingIn || !this.#window.hasRoom(this.#load)) return;
    this.#isLettingIn = true;
    for (const dequeue of this.#queue.values()) {
      if (!this.#window.hasRoom(this.#load)) break;
      dequeue();
    }
    this.#isLettingIn = false;
  }
}

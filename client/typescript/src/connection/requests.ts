import { errorFor, RefusedError } from '../errors.js';
import { utf8 } from '../kernel/keys.js';
import { refused } from '../outcomes.js';
import { encode, type Question, VERSION } from '../wire/to-gateway.js';
import type { Incoming, Problem } from '../wire/to-process.js';
import type { Connection } from './connection.js';
import { after } from './moment.js';

interface Replies {
  open: Incoming<'opened'>;
  reopen: Incoming<'opened'>;
  listShares: Incoming<'shareNames'>;
  locate: Incoming<'located'>;
  find: Incoming<'hits'>;
  fetch: Incoming<'fetched'>;
  openFeed: Incoming<'consumers'>;
  resumeFeed: Incoming<'consumers'>;
  createFeed: Incoming<'consumers'>;
  readFeed: Incoming<'feedPage'> | Incoming<'notRetained'>;
  keepPosition: Incoming<'consumers'>;
  listConsumers: Incoming<'consumers'>;
  removeConsumer: Incoming<'consumers'>;
  askPresent: Incoming<'present'>;
  findTime: Incoming<'timeFound'> | Incoming<'notRetained'>;
  findEnd: Incoming<'timeFound'>;
  restoreConsumer: Incoming<'consumers'>;
  listClosed: Incoming<'closedShares'>;
  endFilling: Incoming<'done'>;
  setFiller: Incoming<'done'>;
  keep: Incoming<'done'>;
  delete: Incoming<'done'>;
  resolve: Incoming<'resolved'>;
  adopt: Incoming<'adopted'>;
  admin: Incoming<'adminReply'>;
}

type Reply = Replies[keyof Replies];

interface Request {
  readonly question: Question;
  readonly onEnd: (reply: Reply | Error) => void;
  /** Whether it is worth repeating after a passing problem. */
  readonly isWanted: () => boolean;
  isDueAgain: boolean;
  /** The last that a gateway has given this order. The cluster carries the order out only with a ticket, and only once. */
  ticket?: Uint8Array;
}

const PASSING_PROBLEMS: Problem['code'][] = ['overloaded', 'unavailable', 'tryElsewhere'];

const MAX_NAMES = 250_000;
const MAX_BYTES_OF_NAMES = 32 << 20;

/** Throws for names that would be changed on the wire, or for which a gateway would end every session that repeats them. */
export function requireSendable(names: readonly string[]): void {
  const bytes = names.reduce((sum, name) => sum + utf8(name).length, 0);
  if (names.length <= MAX_NAMES && bytes <= MAX_BYTES_OF_NAMES) return;
  const limit = `One call may name ${MAX_NAMES} shares in ${MAX_BYTES_OF_NAMES} bytes`;
  throw new RefusedError(refused('tooLarge', `${limit}, and this one names ${names.length} in ${bytes}.`));
}

/** The requests that await their one reply. Each is repeated in every new session, and after a passing problem. */
export class Requests {
  /** The session's version of the protocol, or 0 if it is the oldest. */
  version = 0;
  readonly #byNumber = new Map<number, Request>();
  #lastNumber = 0;

  constructor(private readonly connection: Connection) {}

  /** Calls back before the next message is handled, which a promise would not. Returns the request's number. */
  send<Q extends Question>(
    question: Q,
    onEnd: (reply: Replies[Q['kind']] | Error) => void,
    isWanted = () => true,
  ): number {
    const request = (this.#lastNumber = (this.#lastNumber % 0x7fffffff) + 1);
    // What cannot be encoded fails here, even without a session, and is not kept for the next one.
    const message = encode({ ...this.#asSpoken(question), request });
    this.#byNumber.set(request, { question, onEnd: onEnd as Request['onEnd'], isWanted, isDueAgain: false });
    this.connection.send(message);
    return request;
  }

  ask<Q extends Question>(question: Q, timeoutMs: number): Promise<Replies[Q['kind']]> {
    return new Promise((resolve, reject) => {
      const request = this.send(question, (reply) => {
        clearTimeout(timer);
        if (reply instanceof Error) reject(reply);
        else resolve(reply);
      });
      const timer = after(timeoutMs, () => this.#end(request, this.connection.timeoutError('The request')));
      if (this.connection.state === 'closed') this.onTick();
    });
  }

  /** Stops repeating a request. A reply that still comes is ignored. */
  cancel(number: number): void {
    this.#byNumber.delete(number);
  }

  onWelcome(): void {
    for (const request of this.#byNumber.values()) request.isDueAgain = true;
    this.onTick();
  }

  onTick(): void {
    for (const [number, request] of this.#byNumber) {
      if (this.connection.state === 'closed') {
        this.#end(number, new RefusedError(this.connection.refusal()));
      } else if (request.isDueAgain) {
        this.#repeat(number, request);
      }
    }
  }

  onReply(reply: Reply | Incoming<'failed'> | Incoming<'ticket'>): void {
    if (reply.kind === 'ticket') return this.#confirm(reply);
    if (reply.kind !== 'failed') return this.#end(reply.request, reply);
    const request = this.#byNumber.get(reply.request);
    if (request?.isWanted() && request.question.kind !== 'admin' && PASSING_PROBLEMS.includes(reply.problem.code)) {
      request.isDueAgain = true;
    } else {
      this.#end(reply.request, errorFor(reply.problem));
    }
  }

  /** Confirms an order, unless its caller has given up. */
  #confirm({ request: number, ticket }: Incoming<'ticket'>): void {
    const request = this.#byNumber.get(number);
    if (!request?.isWanted()) return this.#end(number, this.connection.timeoutError('The order'));
    request.ticket = ticket;
    this.#repeat(number, request);
  }

  /** A gateway of the oldest version cannot pass over optional fields. */
  #asSpoken(question: Question): Question {
    return question.kind === 'readFeed' && this.version <= VERSION
      ? { ...question, collection: '', key: '' }
      : question;
  }

  #repeat(number: number, request: Request): void {
    request.isDueAgain = false;
    const order = { ...this.#asSpoken(request.question), request: number };
    this.connection.send(request.ticket ? { kind: 'confirm', ticket: request.ticket, order } : order);
  }

  #end(number: number, reply: Reply | Error): void {
    const request = this.#byNumber.get(number);
    if (request?.ticket && reply instanceof RefusedError && reply.reason !== 'invalid') {
      // Each gateway judges rights alone, and another may have accepted a copy of the order. So that is no denial.
      const message = `${reply.message} (The order may have been carried out, or may still be.)`;
      reply = new RefusedError(refused(reply.reason === 'denied' ? 'unavailable' : reply.reason, message));
    }
    this.#byNumber.delete(number);
    request?.onEnd(reply);
  }
}

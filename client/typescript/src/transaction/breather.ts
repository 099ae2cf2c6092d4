/** So many calls may end in one task, without having sent anything, before the next ones wait for a timer. */
const CALLS_IN_ONE_TASK = 16;

/**
 * Lets the process run its timers and read its sockets. A loop of calls that end without waiting for the cluster would else be an
 * endless chain of microtasks, and the news that ends their refusals would never be read.
 */
export class Breather {
  #nextTask: Promise<void> | undefined;
  #calls = 0;

  /** Counts such a call, and returns what it has to wait for, if anything. */
  afterUnsentCall(): Promise<void> | undefined {
    this.#nextTask ??= new Promise((resume) =>
      setTimeout(() => {
        [this.#nextTask, this.#calls] = [undefined, 0];
        resume();
      }),
    );
    return ++this.#calls > CALLS_IN_ONE_TASK ? this.#nextTask : undefined;
  }
}

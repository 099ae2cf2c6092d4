import { after } from '../connection/moment.js';

/** Lets one async function wait for conditions, up to a deadline. Whoever may have made one true calls `check`. */
export class Waiter {
  readonly #timer: ReturnType<typeof setTimeout>;
  #isExpired = false;
  #waiting: { condition: () => unknown; resume: (isMet: boolean) => void } | undefined;

  constructor(deadlineMs: number) {
    this.#timer = after(deadlineMs, () => this.expire());
  }

  /** Resolves to false if the deadline comes first. */
  until(condition: () => unknown): Promise<boolean> {
    return new Promise((resume) => {
      this.#waiting = { condition, resume };
      this.check();
    });
  }

  check(): void {
    const waiting = this.#waiting;
    const isMet = Boolean(waiting?.condition());
    if (!waiting || !(isMet || this.#isExpired)) return;
    this.#waiting = undefined;
    waiting.resume(isMet);
  }

  expire(): void {
    clearTimeout(this.#timer);
    this.#isExpired = true;
    this.check();
  }
}

export type Unsubscribe = () => void;

/** Callbacks of the application. They run in a microtask, so never inside the client, and may do anything. */
export class Listeners {
  readonly #callbacks = new Set<() => void>();
  #isDue = false;

  add(callback: () => void): Unsubscribe {
    const own = () => callback();
    this.#callbacks.add(own);
    return () => void this.#callbacks.delete(own);
  }

  /** Has every callback run once, however often this is called until then. */
  notify(): void {
    if (this.#isDue) return;
    this.#isDue = true;
    queueMicrotask(() => {
      this.#isDue = false;
      // A microtask each: one that throws is reported as uncaught, and does not keep the rest from running.
      for (const callback of this.#callbacks) queueMicrotask(() => this.#callbacks.has(callback) && callback());
    });
  }
}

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
      for (const callback of [...this.#callbacks]) {
        if (this.#callbacks.has(callback)) runGuarded(callback, 'A Hawser watcher failed. It stays subscribed.');
      }
    });
  }
}

/** An uncaught exception would end a Node process, and with it the transactions that wait for their outcomes. */
export function runGuarded(callback: () => void, complaint: string): void {
  try {
    callback();
  } catch (failure) {
    console.error(complaint, failure);
  }
}

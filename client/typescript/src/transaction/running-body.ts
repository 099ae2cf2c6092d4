interface Run {
  misuse: Error | undefined;
}

/** The run whose body is executing. Bodies are synchronous, so there is at most one, over all connections. */
let executing: Run | undefined;

export function setExecuting(run: Run | undefined): void {
  executing = run;
}

export const isExecuting = (): boolean => executing !== undefined;

/** Throws inside a body. That body's transaction fails too, even if it swallows the error or never awaits it. */
export function requireOutsideBody(
  why = 'Transactions cannot be nested, because the outer body may run again. Pass its transaction on, or start this one afterwards.',
): void {
  if (executing) throw (executing.misuse = new TypeError(why));
}

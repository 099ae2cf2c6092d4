/** As much of a WebSocket as the client needs. A browser's fits, and so does that of the package `ws`. */
export interface Socket {
  binaryType: string;
  readonly url?: string;
  readonly bufferedAmount?: number;
  addEventListener(type: 'open' | 'close', listener: () => void): void;
  addEventListener(type: 'error', listener: (event: object) => void): void;
  addEventListener(type: 'message', listener: (event: { data: unknown }) => void): void;
  send(packet: Uint8Array<ArrayBuffer>): void;
  close(): void;
  /** `ws` has this, and without it keeps a dead link, and so the process, for 30 s. */
  terminate?(): void;
}

export type SocketOpener = (url: string) => Socket;

export function isInBrowser(): boolean {
  const { process } = globalThis as { process?: { versions?: { node?: string } } };
  return !process?.versions?.node || typeof document !== 'undefined';
}

/** Finds the platform's WebSocket. Node has one from version 22. */
export async function defaultOpener(): Promise<SocketOpener> {
  if (typeof WebSocket !== 'undefined') return (url) => new WebSocket(url);
  const fallback = 'ws'; // In a variable, so that bundlers leave it alone.
  try {
    const ws = await import(/* @vite-ignore */ /* webpackIgnore: true */ fallback);
    return (url) => new ws.WebSocket(url);
  } catch (cause) {
    throw new Error("This runtime has no WebSocket. Run 'npm install ws', or use Node 22 or later.", { cause });
  }
}

/** Says why a socket has failed. Browsers keep that from pages, and Node's own WebSocket mostly does too. */
export function describeFailure(event: { message?: string; error?: { cause?: { message?: string } } }): string {
  const cause = event.error?.cause?.message || event.message;
  const isVague = !cause || cause.includes('non-101');
  return `it could not be reached (${isVague ? 'the platform hides why: check the address and its path, any proxy, and that the certificate is trusted' : cause})`;
}

/** Takes `host:port`, or a `ws:` or `wss:` address with or without a path. */
export function urlOf(address: string): string {
  const url = new URL(address.includes('://') ? address : `ws://${address}`);
  if (url.protocol !== 'ws:' && url.protocol !== 'wss:') throw new TypeError(`'${address}' is no WebSocket address.`);
  if (url.pathname === '/') url.pathname = '/hawser';
  return url.href;
}

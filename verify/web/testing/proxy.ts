import { once } from 'node:events';
import { type AddressInfo, connect, createServer, type Socket } from 'node:net';

type Direction = 'toGateway' | 'toProcess';

/** A TCP proxy on loopback that a test can stall and cut. */
export class Proxy {
  /** How much it has passed on. */
  readonly bytes = { toGateway: 0, toProcess: 0 };

  /** How long it keeps back all that it passes on, each way. */
  delayMs = 0;

  readonly #sources = new Map<Socket, Direction>();
  readonly #held = new Set<Direction>();
  readonly #server = createServer((socket) => this.#accept(socket));
  #isCut = false;

  private constructor(private readonly target: string) {}

  static async to(target: string): Promise<Proxy> {
    const proxy = new Proxy(target);
    await once(proxy.#server.listen(0, '127.0.0.1'), 'listening');
    return proxy;
  }

  get address(): string {
    return `127.0.0.1:${(this.#server.address() as AddressInfo).port}`;
  }

  /** Keeps back what travels one way, until `heal` passes it on or `cut` loses it. */
  hold(direction: Direction): void {
    this.#held.add(direction);
    for (const [source, its] of this.#sources) if (its === direction) source.pause();
  }

  /** Breaks every connection, and takes no new one until `heal`. */
  cut(): void {
    this.#isCut = true;
    for (const source of this.#sources.keys()) source.destroy();
  }

  heal(): void {
    this.#isCut = false;
    this.#held.clear();
    for (const source of this.#sources.keys()) source.resume();
  }

  close(): void {
    this.cut();
    this.#server.close();
  }

  #accept(process: Socket): void {
    if (this.#isCut) return void process.destroy();
    const [host, port] = this.target.split(':');
    const gateway = connect(Number(port), host);
    this.#forward(process, gateway, 'toGateway');
    this.#forward(gateway, process, 'toProcess');
  }

  #forward(source: Socket, sink: Socket, direction: Direction): void {
    this.#sources.set(source, direction);
    source.setNoDelay();
    source.on('data', (bytes) => {
      this.bytes[direction] += bytes.length;
      this.#afterDelay(() => sink.writable && sink.write(bytes));
    });
    source.on('error', () => sink.destroy());
    source.on('close', () => {
      this.#sources.delete(source);
      this.#afterDelay(() => sink.destroySoon());
    });
    if (this.#held.has(direction)) source.pause();
  }

  #afterDelay(action: () => unknown): void {
    if (this.delayMs > 0) setTimeout(action, this.delayMs);
    else action();
  }
}

import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { existsSync, readFileSync } from 'node:fs';
import { createInterface } from 'node:readline';

const COMMAND_FILE = new URL('../target/java-command.txt', import.meta.url);

/** One of the programs in src/test/java. It ends when its input does, and so at the latest with the test's process. */
export class JavaProgram {
  /** All that it has printed. */
  output = '';

  readonly #process;
  readonly #exited: Promise<unknown>;
  #unread: string[] = [];
  #hasEnded = false;
  #onNews = () => {};

  constructor(mainClass: string, args: string[], jvmOptions: string[] = []) {
    if (!existsSync(COMMAND_FILE)) throw new Error("Run './test verify/web' once, to build what these tests start.");
    const [java, ...classPath] = readFileSync(COMMAND_FILE, 'utf8').trim().split('\n');
    this.#process = spawn(java!, [...classPath, '-Xmx512m', ...jvmOptions, `dev.hawser.web.${mainClass}`, ...args]);
    this.#process.stdin.on('error', () => {}); // It has ended, which the next read reports.
    this.#process.stderr.on('data', (text) => (this.output += text));
    createInterface(this.#process.stdout).on('line', (line) => {
      this.output += `${line}\n`;
      this.#unread.push(line);
      this.#onNews();
    });
    this.#exited = once(this.#process, 'close').then(() => {
      this.#hasEnded = true;
      this.#onNews();
    });
  }

  /** Skips to the next line that matches, and returns the pattern's group. */
  async read(pattern: RegExp): Promise<string> {
    while (this.#unread.length > 0 || !this.#hasEnded) {
      if (this.#unread.length === 0) await new Promise<void>((resolve) => (this.#onNews = resolve));
      const match = pattern.exec(this.#unread.shift() ?? '');
      if (match) return match[1]!;
    }
    throw new Error(`The Java program ended before it printed ${pattern}:\n${this.output}`);
  }

  skipOutput(): void {
    this.#unread = [];
  }

  write(line: string): void {
    this.#process.stdin.write(`${line}\n`);
  }

  async stop(): Promise<void> {
    this.#process.stdin.end();
    await this.#exited;
  }
}

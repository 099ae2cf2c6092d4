import { execFile } from 'node:child_process';
import { mkdir, mkdtemp, rm, symlink, writeFile } from 'node:fs/promises';
import { createRequire } from 'node:module';
import { tmpdir } from 'node:os';
import { dirname, join } from 'node:path';
import { fileURLToPath } from 'node:url';
import { promisify } from 'node:util';
import { expect, onTestFinished, test } from 'vitest';

const run = promisify(execFile);
const { resolve } = createRequire(import.meta.url);

const APPLICATION = `
import { asNew, Hawser, type Shaped } from '@hawser/client';
export { HawserProvider } from '@hawser/client/react';

const BOX = { number: 'string', kg: 'number?' } as const;
const hawser = await Hawser.connect('127.0.0.1:7400');
const boxes = (await hawser.open('yard')).map('boxes').withShape(BOX);
export const box: Shaped<typeof BOX> = boxes.require(hawser.snapshot(), 'a');
hawser.watch((_, changes) => boxes.changes(changes));
await hawser.transact((tx) => boxes.put(tx, 'b', asNew({ number: 'MSKU1' })));
// @ts-expect-error Types that had decayed to any would let this pass.
await hawser.transact((tx) => boxes.put(tx, 'b', { number: 1 }));
`;

// journal/bugs/the-npm-types-do-not-compile.md
test("the packed package's types compile without skipLibCheck", async () => {
  const cwd = await mkdtemp(join(tmpdir(), 'hawser-package-'));
  onTestFinished(() => rm(cwd, { recursive: true }));
  const [source, installed] = [fileURLToPath(new URL('..', import.meta.url)), join(cwd, 'node_modules/@hawser/client')];
  // It has been built. Building it again would change the files that other tests are importing.
  const packed = await run('npm', ['pack', '--silent', '--ignore-scripts', '--pack-destination', cwd], { cwd: source });
  await mkdir(installed, { recursive: true });
  await run('tar', ['-xzf', packed.stdout.trim(), '--strip-components=1', '-C', installed], { cwd });
  await mkdir(join(cwd, 'node_modules/@types'));
  await symlink(dirname(resolve('@types/react/package.json')), join(cwd, 'node_modules/@types/react'));
  await writeFile(join(cwd, 'application.mts'), APPLICATION);

  const options = ['--strict', '--noEmit', '--module', 'nodenext', '--target', 'es2022', 'application.mts'];
  const compiled = await run(process.execPath, [resolve('typescript/bin/tsc'), ...options], { cwd }).catch(
    (failure: { stdout: string; message: string }) => ({ stdout: failure.stdout || failure.message }),
  );

  expect(compiled.stdout).toBe('');
});

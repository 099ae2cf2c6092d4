import { readFileSync } from 'node:fs';
import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import { runInNewContext } from 'node:vm';
import { expect, test } from 'vitest';
import { WebSocket } from 'ws';
import { Hawser } from '../src/index.js';
import { decodeValue, encodeValue } from '../src/values/values.js';

const stored = (value: unknown) => decodeValue(encodeValue(value));

test('maps and sets of numbers come back sorted', () => {
  const weights = [-7, 50, 100, 200, 300, 1000, 2n ** 60n];
  expect([...(stored(new Set(weights)) as Set<number>)]).toEqual(weights);
  expect([...(stored(new Map(weights.map((weight) => [weight, 'a']))) as Map<number, string>).keys()]).toEqual(weights);
});

test('a cycle is named, but an object may appear twice', () => {
  const bay: { ship?: unknown } = {};
  const ship = { bays: [bay, bay] };
  expect(stored(ship)).toEqual(ship);
  bay.ship = ship;
  expect(() => encodeValue(ship)).toThrow(/'\/bays\/\/ship' contains itself/);
});

test('values from another realm are stored like our own', () => {
  const text = '({ list: [1], set: new Set([2]), map: new Map([[3, { a: new Uint8Array([4]) }]]), at: new Date(5) })';
  const own = { list: [1], set: new Set([2]), map: new Map([[3, { a: new Uint8Array([4]) }]]), at: new Date(5) };
  expect(encodeValue(runInNewContext(text))).toEqual(encodeValue(own));
});

test('a field may have any name, and a number any size', () => {
  const record = JSON.parse('{"__proto__": {"a": 1}, "größe": "ü", "constructor": 2}');
  expect(Object.entries(stored(record) as object).sort()).toEqual(Object.entries(record).sort());
  const numbers = [0, 7, 31, 32, 47, 48, 49, 52].flatMap((bits) => [
    2 ** bits,
    2 ** bits - 1,
    -(2 ** bits),
    -1 - 2 ** bits,
  ]);
  expect(stored(numbers)).toEqual(numbers);
});

test("a proxy's refusal is named", async () => {
  const proxy = createServer((_, reply) => reply.writeHead(401).end());
  await new Promise<void>((listening) => proxy.listen(0, '127.0.0.1', listening));
  const address = `127.0.0.1:${(proxy.address() as AddressInfo).port}`;
  const connecting = Hawser.connect(address, { deadlineMs: 3000, openSocket: (url) => new WebSocket(url) });
  await expect(connecting).rejects.toThrow(/response: 401/);
  proxy.close();
});

test('the root package, which a git URL installs, offers what this one does', () => {
  const manifest = (path: string) => readFileSync(new URL(path, import.meta.url), 'utf8');
  const own = JSON.parse(manifest('../package.json'));
  const root = JSON.parse(manifest('../../../package.json').replaceAll('client/typescript/dist', 'dist'));
  for (const key of [
    'name',
    'version',
    'files',
    'exports',
    'dependencies',
    'peerDependencies',
    'peerDependenciesMeta',
  ]) {
    expect(root[key], key).toEqual(own[key]);
  }
});

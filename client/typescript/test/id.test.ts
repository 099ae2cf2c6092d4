import { expect, test } from 'vitest';
import { Reader } from '../src/kernel/reader.js';
import { Writer } from '../src/kernel/writer.js';
import { parseId, readId, writeId } from '../src/wire/id.js';

const REST = '-f123456789abcdef-000000012a05f200';

test.each(['00000000', '71234567', '0000000171234567', '7123456789abcdef'])(
  'an id of owner %s keeps its text',
  (owner) => {
    expect(parseId(owner + REST).owner).toBe(BigInt(`0x${owner}`));
    expect(readId(new Reader(writeId(new Writer(), owner + REST).finish()))).toBe(owner + REST);
  },
);

test.each(['0000000071234567', 'f123456789abcdef', '712345678'])('%s is no owner', (owner) => {
  expect(() => parseId(owner + REST)).toThrow('not a transaction id');
});

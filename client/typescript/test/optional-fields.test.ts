import { expect, test } from 'vitest';
import { MalformedError, Reader } from '../src/kernel/reader.js';
import { Writer } from '../src/kernel/writer.js';
import * as optionals from '../src/wire/optional-fields.js';
import { decodePacket } from '../src/wire/to-process.js';

// The same as in the kernel's OptionalFieldsTest.
const FIELDS = 'ff10' + '0102ac02' + '02050201610162' + '090301016b';

const unhex = (text: string) => new Uint8Array(Buffer.from(text, 'hex'));

test('the client passes over the optional fields of a newer gateway, and reads on', () => {
  expect(decodePacket(unhex(`${FIELDS}20072008`))).toEqual([
    { kind: 'done', request: 7 },
    { kind: 'done', request: 8 },
  ]);
  expect(() => decodePacket(unhex(FIELDS))).toThrow(MalformedError);
});

test('a field is read if it is there, and is undefined from an older gateway', () => {
  const kilogramsIn = (bytes: string) =>
    optionals.get(optionals.read(new Reader(unhex(bytes))), 1, (input) => input.varint());

  expect([FIELDS, 'ff03630105', '2007'].map(kilogramsIn)).toEqual([300, undefined, undefined]);
});

test("fields are written as Java's are, and empty ones cost no byte", () => {
  const out = new Writer();

  optionals.write(out, [[1, undefined]]);
  optionals.write(out, [
    [1, (field) => field.varint(300)],
    [2, (field) => field.list(['a', 'b'], (list, text) => list.string(text))],
    [3, undefined],
    [9, (field) => field.bool(true).key('k')],
  ]);

  expect(out.finish()).toEqual(unhex(FIELDS));
});

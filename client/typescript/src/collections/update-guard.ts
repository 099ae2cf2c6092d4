import { NO_BYTES, readFields, writeFields } from '../kernel/fields.js';
import type { Key } from '../kernel/keys.js';
import type { ShareWriter } from '../transaction/share-writer.js';
import { encodeExpected, matchesAsRead } from '../values/objects.js';
import { type Layout, TYPE_FIELD } from '../values/shape.js';
import { memberNameIn } from '../values/values.js';

/**
 * Adds the condition of an update: the object is a record, and the program reads the guarded values in its fields. If the layout is a whole
 * union's, the record must be one of its members, since a field of the same name may mean anything in another.
 *
 * A leader knows no types, and can only compare bytes. So it is given a stored form on which the condition has been found true here. If it
 * has another, its denial carries the object, and the condition judges that.
 */
export function guardUpdate(writer: ShareWriter, key: Key, onlyIf: object, layout: Layout | undefined): void {
  const [expected, members] = [encodeExpected(onlyIf), layout?.members];
  const holdsFor = (object: Uint8Array | undefined): object is Uint8Array =>
    object !== undefined &&
    (!members || members.has(memberNameIn(readFields(object))!)) &&
    matchesAsRead(object, expected, layout);
  if (!writer.leavesGuardToLeader(key)) {
    if (!holdsFor(writer.get(key))) writer.failGuard(key);
    return;
  }
  const likely = writer.likelyAtLeader(key);
  const ownForm = members ? encodeExpected({ [TYPE_FIELD]: [...members.keys()][0], ...onlyIf }) : expected;
  writer.conditions.set(key, holdsFor);
  writer.guard({ kind: 'matches', key, fields: holdsFor(likely) ? formIn(likely, ownForm) : ownForm });
}

/** Returns the fields that the guard names, as the object stores them. */
function formIn(object: Uint8Array, guard: Uint8Array): Uint8Array {
  const stored = readFields(object);
  return writeFields(new Map([...readFields(guard).keys()].map((name) => [name, stored.get(name) ?? NO_BYTES])));
}

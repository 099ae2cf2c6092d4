import { fromUtf8 } from '../kernel/keys.js';
import { type Refused, refused } from '../outcomes.js';
import type { ShareKey } from '../shortcut/hot-keys.js';
import { describeKey } from '../values/collection-keys.js';
import type { Part } from '../wire/attempt.js';
import type { Denial } from '../wire/to-process.js';

const ID_IS_UNUSABLE = 'Its id has been used, or is not from this time. Run it with a new id.';

/** Words a denial that is no other transaction's doing, and that no rerun would cure. Returns nothing for any other. */
export function refusalOf(denial: Denial): Refused | undefined {
  switch (denial.reason) {
    case 'objectTooLarge':
      return refused('tooLarge', `${describeKey(denial.key)} would grow past 1 MiB. Split it into several objects.`);
    case 'tooMuchWork':
      return refused('tooLarge', 'Its moves in lists, updates or guards go through too much data. Split the work.');
    case 'clusterFull':
      return refused(
        'clusterFull',
        "It would grow the data, and a server's memory is full. Delete some data, or ask the operator for more room.",
      );
    case 'quota':
      return refused(
        'quota',
        `It would grow a share beyond ${denial.found?.object ? fromUtf8(denial.found.object) : 'its quota'}. ` +
          "Delete some of the share's data, or ask the operator for more room.",
      );
    case 'readOnly':
      return refused(
        'readOnly',
        'An operator has made the cluster read-only, or is archiving a share that it writes. Run it again once the cluster takes writes, or on its successor.',
      );
    case 'idUnusable':
    case 'impossibleTime':
      return refused('invalid', ID_IS_UNUSABLE);
    default:
      return undefined;
  }
}

/** Returns the key at which a guard or a bound must have failed, unless several have one. It takes parts without their declarations. */
export function soleKeyThatMayFail(parts: readonly Part[]): ShareKey | undefined {
  const [first, ...others] = parts.flatMap(({ share, guards, writes }) =>
    [...guards, ...writes.filter(({ kind }) => kind === 'compute' || kind === 'add')].map(({ key }) => ({
      share,
      key,
    })),
  );
  return others.every(({ share, key }) => share === first?.share && key === first.key) ? first : undefined;
}

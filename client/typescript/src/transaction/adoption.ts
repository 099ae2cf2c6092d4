import { RefusedError } from '../errors.js';
import { refused, type Refused } from '../outcomes.js';
import type { TransactionId } from '../wire/id.js';
import type { CallContext } from './call-context.js';
import type { Waiter } from './waiter.js';

/** Gets the sole use of an id that another process minted, or says why not. */
export async function adopt(calls: CallContext, id: TransactionId, waiter: Waiter): Promise<Refused | undefined> {
  const { connection, requests } = calls;
  const adopter = crypto.getRandomValues(new BigInt64Array(1))[0]! | 1n;
  let reply: object | undefined;
  const request = requests.send({ kind: 'adopt', id, adopter }, (answer) => {
    reply = answer;
    waiter.check();
  });
  await waiter.until(() => reply || !connection.takesCommits);
  requests.cancel(request);
  if (reply instanceof RefusedError) return refused(reply.reason, reply.message);
  if (reply instanceof Error) throw reply;
  if (reply) return undefined;
  if (!connection.takesCommits) return connection.refusal();
  return refused('unavailable', 'Its id is from another connection, and not every group has answered for it.');
}

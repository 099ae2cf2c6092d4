import { encode } from '../wire/to-gateway.js';
import type { Session } from './session.js';

const LIMIT_MS = 30_000;
/** No other probe gets so high a number. */
const LAST_PROBE = 2 ** 52;

/** Keeps a closed connection's session until its gateway has read all of it, since closing a socket can drop what is on its way. */
export function closeOnceRead(session: Session, silenceMs: number): void {
  const end = () => {
    clearTimeout(limit);
    clearTimeout(silence);
    session.close();
  };
  const limit = setTimeout(end, LIMIT_MS);
  let silence = setTimeout(end, silenceMs);
  session.listener = {
    ...session.listener,
    onMessage(message) {
      clearTimeout(silence);
      if (message.kind === 'pulse' && message.probe === LAST_PROBE) end();
      else silence = setTimeout(end, silenceMs);
    },
    onBroken: end,
    onCrashed: end,
  };
  session.send(encode({ kind: 'probe', number: LAST_PROBE }));
  session.flush();
}

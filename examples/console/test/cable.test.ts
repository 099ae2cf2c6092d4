import { expect, onTestFinished, test, vi } from 'vitest';
import { Cable } from '../src/port/cable';

class FakeSocket extends EventTarget {
  close = vi.fn();
}

test('pulling the cable closes every socket, and not only the last that was opened', () => {
  vi.stubGlobal('WebSocket', FakeSocket);
  onTestFinished(() => void vi.unstubAllGlobals());
  const cable = new Cable();
  const sockets = [cable.open('ws://session'), cable.open('ws://candidate')];

  cable.setPlugged(false);

  for (const socket of sockets) expect(socket.close).toHaveBeenCalled();
});

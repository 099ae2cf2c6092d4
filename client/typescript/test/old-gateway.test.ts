import { expect, test } from 'vitest';
import { ScriptedGateway } from './support/scripted-gateway.js';

test('a gateway that cannot read the hello is named as too old', async () => {
  expect(String(await ScriptedGateway.failureAtOldRelease())).toMatch(/protocol versions .* version 7 or older/);
});

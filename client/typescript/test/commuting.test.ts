import { expect, test } from 'vitest';
import { ScriptedGateway } from './support/scripted-gateway.js';

const [READ, COMMUTE] = [0, 1];

test('adds that have lost ask side by side for turns that they can share, and claim a read only after losing in those', async () => {
  const { gateway, hawser, shares } = await ScriptedGateway.start();
  for (let call = 0; call < 2; call++) void hawser.tryTransact((tx) => shares[0]!.counter('lifts').add(tx, 1));
  await gateway.pulse();
  const sent = gateway.sent('submit');
  const { id, parts } = sent[0]!;
  const { key } = parts[0]!.writes[0]!;
  const modes = () => gateway.sent('askTurn').map(({ claims }) => claims.map(([, , mode]) => mode));

  for (const attempt of sent) await gateway.denyKey(attempt.id, key, 7);
  expect(modes()).toEqual([[COMMUTE], [COMMUTE]]);

  await gateway.grant(id, 7);
  await gateway.denyKey(id, key, 7, 0, 2);
  expect(modes().at(-1)).toEqual([READ, COMMUTE]);
});

import type { Hawser, SharedMap } from '@hawser/client';
import { useConnectionState, useLiveQuery, useSnapshotAge } from '@hawser/client/react';
import type { Container } from './move.js';

export function Slots({ hawser, slots }: { hawser: Hawser; slots: SharedMap<string, Container> }) {
  const full = useLiveQuery(hawser, (now) => slots.keys(now), [slots]);
  const state = useConnectionState(hawser);
  const ageMs = useSnapshotAge(hawser);
  return <p>{state === 'connected' ? full?.join(', ') : `${full?.length} full, ${Math.ceil(ageMs / 1000)} s ago`}</p>;
}

import { Hawser } from '@hawser/client';
import { Cable } from './cable';
import { type Area, areaIn, type Layout } from './model';

/** This page's connection, and the shares that it has open. */
export interface Port {
  readonly hawser: Hawser;
  readonly areas: readonly Area[];
  readonly planner: string;
  readonly cable: Cable;
}

export async function openPort(planner: string): Promise<Port> {
  const { gateways }: { gateways: string[] } = await (await fetch('/config.json')).json();
  const cable = new Cable();
  const hawser = await Hawser.connect(gateways, { openSocket: (url) => cable.open(url) });
  const shares = await hawser.open(await hawser.list('port/'));
  const areas = shares.map((share) => areaIn(share, share.map<Layout>('about').require(hawser.snapshot(), 'layout')));
  return { hawser, areas, planner, cable };
}

import { Hawser, type SharedMap } from '@hawser/client';
import { Cable } from './cable';
import { type Area, areaIn, type Layout } from './model';

/** This page's connection, and the shares that it has open. */
export interface Port {
  readonly hawser: Hawser;
  readonly areas: readonly Area[];
  readonly planner: string;
  readonly viewers: SharedMap<string, { planner: string; lookingAt: string }>;
  readonly cable: Cable;
  readonly gateways: readonly string[];
}

/** What the page's own server tells it. A secured cluster needs `wss://` addresses, and the planner's token. */
export interface Config {
  readonly gateways: readonly string[];
  readonly token?: string;
}

export async function fetchConfig(): Promise<Config> {
  return (await fetch('/config.json')).json();
}

export async function openPort(planner: string): Promise<Port> {
  const { gateways, token } = await fetchConfig();
  const cable = new Cable();
  const hawser = await Hawser.connect(gateways, { token, openSocket: (url) => cable.open(url) });
  try {
    const shares = await hawser.open(await hawser.list('port/'));
    const areas = shares.map((share) => areaIn(share, share.map<Layout>('about').require(hawser.snapshot(), 'layout')));
    const viewers = shares[0]!.map('viewers').withShape({ planner: 'string', lookingAt: 'string' });
    return { hawser, areas, planner, viewers, cable, gateways };
  } catch (failure) {
    hawser.close();
    throw failure;
  }
}

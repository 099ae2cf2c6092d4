import { afterAll, beforeAll, onTestFinished } from 'vitest';
import { JavaProgram } from '../../../../verify/web/testing/java.js';
import { Proxy } from '../../../../verify/web/testing/proxy.js';
import { type ConnectOptions, Hawser } from '../../src/index.js';

const ANSWER = /^= (.*)/;
const PATIENT: ConnectOptions = { deadlineMs: 60_000 };

/** Keeps a real cluster for the tests of one file. ClusterFixture.java has the kinds, and the commands of each. */
export function useCluster(kind: 'plain' | 'secured' | 'replicated' | 'with-gateway') {
  let program: JavaProgram;
  const cluster = {
    addresses: '',

    ask(command: string): Promise<string> {
      program.write(command);
      return program.read(ANSWER);
    },

    async connect(options: ConnectOptions = {}, addresses?: string): Promise<Hawser> {
      const hawser = await Hawser.connect(addresses ?? cluster.addresses, { ...PATIENT, ...options });
      onTestFinished(() => hawser.close());
      return hawser;
    },

    async connectByProxy(): Promise<[Hawser, Proxy]> {
      const proxy = await Proxy.to(cluster.addresses);
      onTestFinished(() => proxy.close());
      return [await cluster.connect({ shortcuts: 'toGivenGateways' }, proxy.address), proxy];
    },
  };
  beforeAll(async () => {
    program = new JavaProgram('ClusterFixture', [kind]);
    cluster.addresses = await program.read(ANSWER);
  });
  afterAll(() => program.stop());
  return cluster;
}

/** Runs the reference workloads on other systems, each behind a {@link peers.Peer}. Start at {@link peers.Bench}. */
package peers;

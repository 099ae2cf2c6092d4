package dev.hawser.server.gateway.affinity;

/**
 * What is known of one of the cluster's gateways.
 *
 * @param isStore whether its server also holds replicas
 * @param isReady whether it is up, and takes processes
 * @param load the sum of its processes' {@link Footprint#load}
 * @param stalledPercent for what part of the last two seconds it has stood still, or {@link #DOWN}
 */
public record GatewayLoad(int server, String address, boolean isStore, boolean isReady, int load, int stalledPercent) {
    public static final int DOWN = -1;

    boolean isUp() {
        return stalledPercent != DOWN;
    }

    GatewayLoad withLoad(int other) {
        return new GatewayLoad(server, address, isStore, isReady, other, stalledPercent);
    }
}

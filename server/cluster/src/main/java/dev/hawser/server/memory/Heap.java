package dev.hawser.server.memory;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How much of one server's heap is taken by data, and whether the cluster's data may still grow. Any thread may use it.
 *
 * <p>Data is counted, and not read off the collector. What a collector reports includes garbage that it has not got round
 * to, so it would refuse writes that fit, and go on refusing after a delete.
 */
public final class Heap {
    private static final int WARN_PERCENT = 40;

    /** The rest is for tails, work in progress, the writes that are under way, and the collector. */
    private static final int FULL_PERCENT = 50;

    /** How full a heap is. */
    public enum Level {
        ROOMY,
        NEARLY_FULL,
        FULL
    }

    /** What an operator is told. */
    public record Report(long dataBytes, long heapBytes) {
        public Level level() {
            long percent = percent();
            if (percent >= FULL_PERCENT) {
                return Level.FULL;
            }
            return percent >= WARN_PERCENT ? Level.NEARLY_FULL : Level.ROOMY;
        }

        /** Says what is wrong with a server whose heap is not roomy, and what to do. */
        public String describe(int server) {
            String consequence = level() == Level.FULL
                    ? "so writes that would grow the data are refused"
                    : "and from %d%% writes that would grow the data will be refused".formatted(FULL_PERCENT);
            return "data takes %d%% of the heap of server %d (%d of %d MB), %s. Delete some, raise 'memory', or add servers"
                    .formatted(percent(), server, dataBytes >> 20, heapBytes >> 20, consequence);
        }

        private long percent() {
            return 100 * dataBytes / heapBytes;
        }
    }

    private final long heapBytes;
    private final boolean hasGateway;
    private final Map<Integer, Long> bytesByReplica = new ConcurrentHashMap<>();
    private volatile long gatewayBytes;
    private volatile boolean clusterFull;

    public Heap(long heapBytes, boolean hasGateway) {
        this.heapBytes = heapBytes;
        this.hasGateway = hasGateway;
    }

    public void noteReplica(int group, long bytes) {
        bytesByReplica.put(group, bytes);
    }

    public void noteGateway(long bytes) {
        gatewayBytes = bytes;
    }

    /**
     * Adds up the data. Reads must go on however full the server is, and a read makes the gateway copy a share. So room
     * for a copy of all that the replicas hold counts as taken. So does room for their logs, which grow to half the size
     * of their data between checkpoints.
     */
    public Report report() {
        long storeBytes =
                bytesByReplica.values().stream().mapToLong(Long::longValue).sum();
        long logBytes = storeBytes / 2;
        long copyBytes = hasGateway ? Math.max(storeBytes, gatewayBytes) : 0;
        return new Report(storeBytes + logBytes + copyBytes, heapBytes);
    }

    /** Tells whether the heap of any running server is full. Any gateway may hold any share, so then no group may grow. */
    public boolean isClusterFull() {
        return clusterFull;
    }

    public void setClusterFull(boolean full) {
        clusterFull = full;
    }
}

package dev.hawser.server.store.log;

/** How far a leader lets shares grow. It is policy, and can only ask for a no, or spare a lease the no of a full cluster. */
public interface GrowthLimits {
    GrowthLimits NONE = new GrowthLimits() {
        @Override
        public boolean limitAnyShare() {
            return false;
        }

        @Override
        public long roomIn(int share) {
            return Long.MAX_VALUE;
        }

        @Override
        public boolean tryTakeFromLeaseReserve(int share, long bytes) {
            return false;
        }
    };

    boolean limitAnyShare();

    /** Returns by how many bytes the share may still grow, which is not negative. */
    long roomIn(int share);

    /** Tells whether taking a lease may grow the share by so much, though the cluster is full. */
    boolean tryTakeFromLeaseReserve(int share, long bytes);
}

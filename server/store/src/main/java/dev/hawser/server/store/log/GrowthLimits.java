package dev.hawser.server.store.log;

import org.jspecify.annotations.Nullable;

/** How far a leader lets shares grow. It is policy, and can only ask for a no, or spare a lease the no of a full cluster. */
public interface GrowthLimits {
    GrowthLimits NONE = new GrowthLimits() {
        @Override
        public boolean limitAnyShare() {
            return false;
        }

        @Override
        public boolean stopsGrowthBy(long owner) {
            return false;
        }

        @Override
        public @Nullable ShareRoom roomIn(int share) {
            return null;
        }

        @Override
        public boolean tryTakeFromLeaseReserve(int share, long bytes) {
            return false;
        }
    };

    boolean limitAnyShare();

    /** Tells whether the cluster counts as full for this identity. It can only if some share is limited. */
    boolean stopsGrowthBy(long owner);

    /** Returns null if the share has no limit. */
    @Nullable
    ShareRoom roomIn(int share);

    /** Tells whether taking a lease may grow the share by so much, though the cluster is full. */
    boolean tryTakeFromLeaseReserve(int share, long bytes);
}

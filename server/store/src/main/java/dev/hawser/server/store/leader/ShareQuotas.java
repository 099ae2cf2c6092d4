package dev.hawser.server.store.leader;

import dev.hawser.kernel.keys.IntMap;
import dev.hawser.server.directory.Quota;
import dev.hawser.server.directory.Quotas;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.shares.ShareObjects;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.log.GrowthLimits;
import dev.hawser.server.store.log.ShareRoom;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Holds a leader's shares to the sizes of their quotas, and keeps a little room for leases while the cluster is full. */
final class ShareQuotas implements GrowthLimits {
    private static final long MOST_BYTES_OF_A_LEASE = 4 << 10;
    private static final long RESERVE_BYTES = 4 << 20;

    /** Whoever has filled the cluster may write only some shares, and cannot use up the reserve of the others. */
    private static final long RESERVE_BYTES_OF_A_SHARE = 256 << 10;

    /** The deletes that a share remembers count beyond this part of its quota. */
    private static final int ALLOWANCE_PARTS = 4;

    private static final int MOST_CACHED = 1 << 16;

    private final GroupContext context;
    private final IntFunction<ShareObjects> objectsOf;
    private final ConfinedShares confined;
    private final ConfinedTenants tenants;
    private final Map<Integer, Long> reservedByShare = new HashMap<>();
    private long reservedBytes;
    private IntMap<Long> limits = new IntMap<>();
    private int cached;
    private Quotas quotas = Quotas.NONE;
    private boolean limitAnyShare;

    ShareQuotas(GroupContext context, IntFunction<ShareObjects> objectsOf) {
        this.context = context;
        this.objectsOf = objectsOf;
        confined = new ConfinedShares(context, objectsOf);
        tenants = new ConfinedTenants(context, objectsOf, share -> limitAnyShare && limitOf(share) != 0);
    }

    void take(ToGroup.WriterOf writer) {
        confined.take(writer);
    }

    void take(ToGroup.TenancyOf writer) {
        tenants.take(writer);
    }

    /** Takes in the latest quotas, before each batch. */
    @SuppressWarnings("ReferenceEquality") // An equal copy costs only the cache.
    GrowthLimits refreshed() {
        confined.refresh();
        Quotas latest = context.roster().quotas();
        if (latest != quotas || cached > MOST_CACHED) {
            quotas = latest;
            limitAnyShare = latest.limitAnySize();
            limits = new IntMap<>();
            cached = 0;
        }
        tenants.refresh();
        if (reservedBytes > 0 && !context.heap().isClusterFull() && !tenants.stopsAny()) {
            reservedBytes = 0;
            reservedByShare.clear();
        }
        return this;
    }

    @Override
    public boolean limitAnyShare() {
        return limitAnyShare || !confined.isEmpty() || tenants.stopsAny();
    }

    @Override
    public boolean stopsGrowthBy(long owner) {
        return tenants.stops(owner);
    }

    @Override
    public @Nullable ShareRoom roomIn(int share) {
        long limit = limitAnyShare ? limitOf(share) : 0;
        return limit == 0
                ? confined.roomIn(share)
                : new ShareRoom(limit, limit / ALLOWANCE_PARTS, objectsOf.apply(share));
    }

    private long limitOf(int share) {
        Long known = limits.get(share);
        if (known != null) {
            return known;
        }
        ShareEntry entry = context.roster().share(share);
        if (entry == null) {
            // This server has yet to hear of the share's creation.
            return 0;
        }
        Quota quota = quotas.strictest(entry.name(), Quota::bytesEach);
        long limit = quota == null ? 0 : quota.bytesEach();
        limits.put(share, limit);
        cached++;
        return limit;
    }

    @Override
    public boolean tryTakeFromLeaseReserve(int share, long bytes) {
        if (bytes > MOST_BYTES_OF_A_LEASE
                || reservedBytes + bytes > RESERVE_BYTES
                || reservedByShare.getOrDefault(share, 0L) + bytes > RESERVE_BYTES_OF_A_SHARE) {
            return false;
        }
        reservedBytes += bytes;
        reservedByShare.merge(share, bytes, Long::sum);
        return true;
    }
}

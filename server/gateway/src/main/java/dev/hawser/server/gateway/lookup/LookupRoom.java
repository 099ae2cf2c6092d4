package dev.hawser.server.gateway.lookup;

import dev.hawser.kernel.lookup.Extract;
import dev.hawser.kernel.lookup.Hit;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.memory.WorkAccount;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the hits that a gateway's lookups keep while they wait for other groups. Any thread may use it.
 *
 * <p>The lookup that has held room for longest always gets more, or all might fail halfway, again and again.
 */
public final class LookupRoom {
    /** So much has been reserved with the request. */
    public static final int RESERVED_BYTES = Extract.FULL_BYTES;

    /** However full the heaps are, one lookup may have the largest answers of two groups. */
    private static final long LEAST_FOR_ONE_BYTES = 16 << 20;

    private static final int OVERHEAD_BYTES_PER_HIT = 128;

    private static final Problem BUSY = new Problem(Problem.Code.OVERLOADED, "too many large lookups are under way");
    private static final Problem TOO_LARGE = new Problem(
            Problem.Code.INVALID,
            "the objects with that value exceed a gateway's memory for work in progress; index a field that tells them apart, or scan the shares");

    private final LongSupplier workBytes;
    private final Set<Claim> oldestFirst = new LinkedHashSet<>();
    private final WorkAccount.Part account;

    public LookupRoom(LongSupplier workBytes, WorkAccount work) {
        account = work.newPart(0);
        this.workBytes = workBytes;
    }

    public Claim newClaim() {
        return new Claim();
    }

    /** What one lookup holds. */
    public final class Claim {
        private long answerBytes;
        private long hitCount;
        private long chargedBytes;
        private boolean isClosed;

        private Claim() {}

        /** Takes room for one group's hits, or returns why there is none. */
        @Nullable
        Problem add(List<Hit> hits) {
            hitCount += hits.size();
            answerBytes += hits.stream()
                    .mapToLong(hit -> hit.share().length()
                            + hit.key().length()
                            + hit.object().length())
                    .sum();
            if (answerBytes > Math.max(LEAST_FOR_ONE_BYTES, workBytes.getAsLong())) {
                return TOO_LARGE;
            }
            long dueBytes = answerBytes + OVERHEAD_BYTES_PER_HIT * hitCount - RESERVED_BYTES - chargedBytes;
            return dueBytes <= 0 || (!isClosed && tryTake(dueBytes)) ? null : BUSY;
        }

        private boolean tryTake(long bytes) {
            synchronized (oldestFirst) {
                boolean isOldest =
                        oldestFirst.isEmpty() || oldestFirst.iterator().next().equals(this);
                if (!isOldest
                        && account.takenBytes() + bytes > Math.min(workBytes.getAsLong() / 2, account.roomBytes())) {
                    return false;
                }
                oldestFirst.add(this);
                account.add(bytes);
                chargedBytes += bytes;
                return true;
            }
        }

        /** Other groups may still answer a lookup that has failed. */
        public void close() {
            isClosed = true;
            giveBack();
        }

        void giveBack() {
            if (chargedBytes > 0) {
                synchronized (oldestFirst) {
                    oldestFirst.remove(this);
                    account.add(-chargedBytes);
                }
            }
            answerBytes = 0;
            hitCount = 0;
            chargedBytes = 0;
        }
    }
}

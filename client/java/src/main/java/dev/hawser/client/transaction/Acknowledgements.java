package dev.hawser.client.transaction;

import dev.hawser.kernel.commit.Acknowledgement;
import dev.hawser.kernel.keys.KeyHash;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.wire.ToGateway;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Mints the library's ids of one origin, and makes the acknowledgements by which groups forget their outcomes. Any thread may use it.
 *
 * <p>Each id whose outcome has not been delivered is a gap between two ranges of delivered births, and delivering it joins the two. An
 * unknown stays a gap for ever. An acknowledgement names the ranges that have grown most recently, as TCP's selective acknowledgements do, so no
 * unknown or long call holds back the outcomes after it.
 */
final class Acknowledgements {
    /** A shorter range that follows a call in progress is not named, as it will mostly have joined the one below in a moment. */
    private static final int CALLS_WORTH_A_RANGE = 64;

    /** A range that has not grown during so many deliveries has reached the groups in use, and is named no longer. */
    private static final int DELIVERIES_WORTH_REPEATING = 1_024;

    /** With so many calls in progress, each acknowledgement says nearly what the last did. Only about one call in eight then carries any. */
    private static final int BUSY_CALLS = 4;

    private static final Acknowledgement NO_NEWS = new Acknowledgement.Delivered(List.of());

    private final long owner;
    private final long origin;

    /** The gaps whose ranges the next acknowledgement names, the one that has grown last at the end. */
    private final List<Gap> named = new ArrayList<>();

    private Gap highest = new Gap(-1, null);
    private long deliveries;
    private int inProgress;

    Acknowledgements(long owner, long origin) {
        this.owner = owner;
        this.origin = origin;
    }

    /** An id whose outcome has not been delivered, and the range of delivered births that follows it. */
    final class Gap {
        private final long birth;

        /** It is null once the gap can never close, so that nothing keeps the gaps below it in memory. */
        private @Nullable Gap below;

        private @Nullable Gap above;
        private long rangeEnd;
        private long callsInRange;
        private long grownAtDelivery;
        private final boolean carriesNews;

        private Gap(long birth, @Nullable Gap below) {
            this.birth = birth;
            this.below = below;
            rangeEnd = birth + 1;
            carriesNews = inProgress < BUSY_CALLS || KeyHash.of(birth) % 8 == 0;
        }

        TxId id() {
            return new TxId(owner, origin, birth);
        }

        Acknowledgement acknowledgement() {
            return carriesNews ? Acknowledgements.this.acknowledgement() : NO_NEWS;
        }

        /** Hears that the caller has been told. Only the first such news counts. */
        void onTold(boolean isKnown) {
            end(this, isKnown);
        }
    }

    /** Mints an id that is born at the time, or just after the last. */
    synchronized Gap mint(long earliestBirth) {
        var gap = new Gap(Math.max(highest.rangeEnd, earliestBirth), highest);
        highest.rangeEnd = gap.birth;
        highest.above = gap;
        highest = gap;
        inProgress++;
        return gap;
    }

    /** Returns the message for a connection that closes, whose last outcomes no attempt will acknowledge. It has none if nothing was delivered. */
    synchronized Optional<ToGateway.Acknowledge> last() {
        return named.isEmpty()
                ? Optional.empty()
                : Optional.of(new ToGateway.Acknowledge(new TxId(owner, origin, 0), acknowledgement()));
    }

    private synchronized Acknowledgement acknowledgement() {
        List<Acknowledgement.Births> ranges = new ArrayList<>(named.size());
        for (Gap gap : named) {
            ranges.add(new Acknowledgement.Births(gap.birth + 1, gap.rangeEnd));
        }
        return new Acknowledgement.Delivered(ranges);
    }

    private synchronized void end(Gap gap, boolean isKnown) {
        Gap below = gap.below;
        if (below == null) {
            return;
        }
        gap.below = null;
        inProgress--;
        if (!isKnown) {
            name(gap);
            return;
        }
        deliveries++;
        named.remove(gap);
        below.rangeEnd = gap.rangeEnd;
        below.callsInRange += gap.callsInRange + 1;
        below.above = gap.above;
        if (gap.above == null) {
            highest = below;
        } else if (gap.above.below != null) {
            gap.above.below = below;
        }
        gap.above = null;
        if (below.below == null || below.callsInRange >= CALLS_WORTH_A_RANGE) {
            name(below);
        }
    }

    private void name(Gap gap) {
        if (gap.callsInRange == 0) {
            return;
        }
        gap.grownAtDelivery = deliveries;
        named.remove(gap);
        named.add(gap);
        while (named.size() > Acknowledgement.Delivered.MAX_RANGES
                || deliveries - named.get(0).grownAtDelivery > DELIVERIES_WORTH_REPEATING) {
            named.remove(0);
        }
    }
}

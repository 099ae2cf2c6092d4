package dev.hawser.server.store.log;

import dev.hawser.server.peers.AttemptId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * How much the shares that have a limit may yet grow by the attempts that a leader has let pass. An attempt is charged from its vote
 * until it is aborted, or until the share's size shows its writes. Those that an earlier leader has prepared are not charged.
 */
public final class GrowthUnderWay {
    private record Charge(int share, long bytes) {}

    /** The charges of the commits in one batch, and its index once it has been applied. */
    private static final class Committed {
        final List<Charge> charges = new ArrayList<>();
        long index;
    }

    private final LongSupplier shownIndex;
    private final Map<Integer, Long> bytesByShare = new HashMap<>();
    private final List<Charge> expected = new ArrayList<>();
    private final Map<AttemptId, List<Charge>> prepared = new HashMap<>();
    private final Deque<Committed> unapplied = new ArrayDeque<>();
    private final Deque<Committed> unshown = new ArrayDeque<>();

    /** Takes the index of the last batch that the shares' sizes show. */
    public GrowthUnderWay(LongSupplier shownIndex) {
        this.shownIndex = shownIndex;
    }

    long in(int share) {
        releaseShown();
        return bytesByShare.getOrDefault(share, 0L);
    }

    /** Forgets what was expected of the last attempt, which has not passed. */
    void beginAttempt() {
        expected.clear();
    }

    void expect(int share, long bytes) {
        if (bytes > 0) {
            expected.add(new Charge(share, bytes));
        }
    }

    public void beginBatch() {
        unapplied.add(new Committed());
    }

    /** Charges the attempt that was last looked at, which has committed. */
    public void onCommitted() {
        if (!expected.isEmpty()) {
            unapplied.getLast().charges.addAll(chargeExpected());
        }
    }

    /** Charges the attempt that was last looked at, which has been prepared. */
    public void onPrepared(AttemptId attempt) {
        if (!expected.isEmpty()) {
            prepared.put(attempt, chargeExpected());
        }
    }

    public void onDecided(AttemptId attempt, boolean hasCommitted) {
        List<Charge> charges = prepared.isEmpty() ? null : prepared.remove(attempt);
        if (charges != null && hasCommitted) {
            unapplied.getLast().charges.addAll(charges);
        } else if (charges != null) {
            release(charges);
        }
    }

    /** Hears that the oldest batch has been applied, with this index. */
    public void onApplied(long index) {
        Committed batch = unapplied.remove();
        if (!batch.charges.isEmpty()) {
            batch.index = index;
            unshown.add(batch);
        }
        releaseShown();
    }

    private List<Charge> chargeExpected() {
        List<Charge> charges = List.copyOf(expected);
        expected.clear();
        charges.forEach(charge -> add(charge.share, charge.bytes));
        return charges;
    }

    private void releaseShown() {
        while (!unshown.isEmpty() && unshown.element().index <= shownIndex.getAsLong()) {
            release(unshown.remove().charges);
        }
    }

    private void release(List<Charge> charges) {
        charges.forEach(charge -> add(charge.share, -charge.bytes));
    }

    private void add(int share, long bytes) {
        bytesByShare.merge(share, bytes, (old, more) -> old + more == 0 ? null : old + more);
    }
}

package dev.hawser.checker;

import dev.hawser.checker.history.ListId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One list: the order of its values as the reads show it, and who appended them. */
final class ListHistory {
    final ListId id;

    /** Its place among all lists. */
    final int number;

    /** The committed transactions whose appends no read shows. They come after all the others. */
    final List<Transaction> unseenWriters = new ArrayList<>(0);

    /** The length that it had when everything was over, or -1 if nobody looked. */
    int settledLength = -1;

    private final Map<Long, Attempt> appenders = new HashMap<>();
    private final Map<Long, Integer> positions = new HashMap<>();
    private long[] order = {};
    private @Nullable Transaction[] earliestFrom = new Transaction[0];
    private @Nullable Transaction[] firstConfirmedFrom = new Transaction[0];

    ListHistory(ListId id, int number) {
        this.id = id;
        this.number = number;
    }

    void expect(long value, Attempt attempt) {
        if (appenders.put(value, attempt) != null) {
            throw new IllegalArgumentException("The workload appended " + value + " to " + id + " more than once.");
        }
    }

    Seen see(long[] values) {
        int common = Math.min(values.length, order.length);
        if (!Arrays.equals(values, 0, common, order, 0, common)) {
            return new Seen(this, values.length, values);
        }
        for (int position = order.length; position < values.length; position++) {
            positions.putIfAbsent(values[position], position);
        }
        if (values.length > order.length) {
            order = values;
        }
        return new Seen(this, values.length, null);
    }

    /** Prepares the questions about what lies beyond a read, once all outcomes are known. */
    void index() {
        earliestFrom = lowestFrom(writer -> writer.hasTime() ? writer.time : Long.MAX_VALUE);
        firstConfirmedFrom = lowestFrom(writer -> writer.confirmedNanos);
    }

    int length() {
        return order.length;
    }

    long valueAt(int position) {
        return order[position];
    }

    long[] prefix(int length) {
        return Arrays.copyOf(order, length);
    }

    /** Returns where the value first appears, or -1 if no read shows it. */
    int positionOf(long value) {
        return positions.getOrDefault(value, -1);
    }

    @Nullable
    Attempt appenderAt(int position) {
        return position < 0 || position >= order.length ? null : appenders.get(order[position]);
    }

    @Nullable
    Transaction writerAt(int position) {
        Attempt attempt = appenderAt(position);
        return attempt == null ? null : attempt.transaction();
    }

    /** Of the commits that a read of this length lacks, returns the one with the lowest known time. */
    @Nullable
    Transaction earliestBeyond(int length) {
        return earliestFrom[length];
    }

    /** Of the commits that a read of this length lacks, returns the one that was confirmed first. */
    @Nullable
    Transaction firstConfirmedBeyond(int length) {
        return firstConfirmedFrom[length];
    }

    private @Nullable Transaction[] lowestFrom(ToLongFunction<Transaction> measure) {
        @Nullable Transaction[] lowest = new Transaction[order.length + 1];
        Transaction best = null;
        for (Transaction writer : unseenWriters) {
            best = lower(best, writer, measure);
        }
        for (int position = order.length; position >= 0; position--) {
            best = lower(best, writerAt(position), measure);
            lowest[position] = best;
        }
        return lowest;
    }

    private static @Nullable Transaction lower(
            @Nullable Transaction best, @Nullable Transaction other, ToLongFunction<Transaction> measure) {
        long bound = best == null ? Long.MAX_VALUE : measure.applyAsLong(best);
        return other != null && measure.applyAsLong(other) < bound ? other : best;
    }

    @Override
    public String toString() {
        return id.toString();
    }
}

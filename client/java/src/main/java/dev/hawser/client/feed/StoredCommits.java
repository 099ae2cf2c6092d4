package dev.hawser.client.feed;

import dev.hawser.FeedCommit;
import dev.hawser.client.backup.Increment;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.history.ListedShare;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Makes the commits of a feed from the increments of a continuous backup. It gives a commit only once its time is whole, as a restore takes
 * no other.
 */
public final class StoredCommits {
    private final Positions positions;
    private final Predicate<ListedShare> isWantedShare;
    private final HistoryPosition after;
    private final Deque<RecordedCommit> unfinished = new ArrayDeque<>();

    /** The last record that lies before the start and has a whole time, and any later ones whose time is not yet whole. */
    private final Deque<HistoryPosition> beforeStart = new ArrayDeque<>();

    private long wholeTime;

    /** Takes the increments that follow a base, and gives the commits after a position, which must not lie before that. */
    public StoredCommits(long history, long baseTime, HistoryPosition after, Predicate<ListedShare> isWantedShare) {
        positions = new Positions(history);
        this.isWantedShare = isWantedShare;
        this.after = after;
        wholeTime = baseTime;
        beforeStart.add(HistoryPosition.after(baseTime));
    }

    /** Throws an {@link IllegalArgumentException} if the text is no position of that history. */
    public static HistoryPosition parse(long history, String position) {
        return new Positions(history).parse(position);
    }

    public static String positionAfter(long history, long time) {
        return new Positions(history).format(HistoryPosition.after(time));
    }

    /** Returns the commits that the increment makes whole. */
    public List<FeedCommit> take(Increment increment) {
        Map<Integer, String> names = new HashMap<>();
        for (ListedShare share : increment.shares()) {
            if (isWantedShare.test(share)) {
                names.put(share.id(), share.name());
            }
        }
        var wanted = new ByteWriter();
        for (HistoryRecord record : HistoryRecord.readAll(increment.records())) {
            if (record.position().isAfter(after)) {
                record.writeOnly(names::containsKey, wanted);
            } else {
                beforeStart.add(record.position());
            }
        }
        for (HistoryRecord record : HistoryRecord.readAll(wanted.toSlice())) {
            if (unfinished.isEmpty()
                    || record.position().isAfter(unfinished.getLast().end())) {
                unfinished.add(new RecordedCommit(positions, record));
            }
            unfinished.getLast().add(record, names);
        }
        wholeTime = increment.through().wholeTime();
        HistoryPosition last = beforeStart.remove();
        while (!beforeStart.isEmpty() && beforeStart.element().time() <= wholeTime) {
            last = beforeStart.remove();
        }
        beforeStart.addFirst(last);
        List<FeedCommit> whole = new ArrayList<>();
        while (!unfinished.isEmpty() && unfinished.element().time() <= wholeTime) {
            whole.add(unfinished.remove());
        }
        return whole;
    }

    /** Returns the time up to which it has given all commits. */
    public long wholeTime() {
        return wholeTime;
    }

    public long lastTimeBeforeStart() {
        return beforeStart.element().time();
    }

    /** Tells whether the last commit before the start, of those so far, is the one that the start names. */
    public boolean agreesWithStart() {
        return after.agreesWith(beforeStart.element());
    }
}

package dev.hawser.cli.backup;

import dev.hawser.cli.transfer.LoadNote;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.objects.Change;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Finds the shares in a continuous backup's logs that no application has seen: those that are still closed at the end, and those that were discarded. */
final class UnopenedShares {
    private final Closures closures = new Closures();
    private final Map<Integer, Unopened> byId = new HashMap<>();
    private final Set<Integer> discarded = new HashSet<>();

    private static final class Unopened {
        final Set<Long> commitTimes = new HashSet<>();
        String name = "";

        /** A filler notes that before it opens the share. */
        boolean isFinished;
    }

    UnopenedShares(Manifest base) {
        closures.take(base);
        base.ids().stream().filter(closures::isListedClosed).forEach(id -> byId.put(id, new Unopened()));
    }

    void take(LoggedIncrement logged) {
        for (HistoryRecord record : HistoryRecord.readAll(logged.increment().records())) {
            for (HistoryRecord.Changes next = record.changes(); next.advance(); ) {
                if (!closures.isListedOpen(next.share())) {
                    take(next, record.position().time());
                }
            }
        }
        if (logged.closures() != null) {
            closures.take(logged.closures());
            byId.keySet().removeIf(closures::isListedOpen);
        }
        for (ListedShare listed : logged.increment().shares()) {
            Optional.ofNullable(byId.get(listed.id())).ifPresent(share -> share.name = listed.name());
        }
    }

    private void take(HistoryRecord.Changes next, long time) {
        if (next.deletesShare()) {
            // One that may have been open is shown with its deletion, so no copy keeps anything of it.
            Unopened deleted = byId.remove(next.share());
            if (deleted != null && !deleted.isFinished) {
                discarded.add(next.share());
            }
            return;
        }
        LoadNote note = next.change() instanceof Change.Put put ? LoadNote.in(put.key(), put.object()) : null;
        if (closures.isListedClosed(next.share()) || (note != null && note.filler() != 0)) {
            byId.computeIfAbsent(next.share(), id -> new Unopened());
        }
        Unopened share = byId.get(next.share());
        if (share != null) {
            share.commitTimes.add(time);
            share.isFinished |= note != null && note.filler() == 0;
        }
    }

    boolean isDiscarded(int id) {
        return discarded.contains(id);
    }

    /** Returns the commit times of the shares that are still closed, by their names. */
    Map<String, Set<Long>> stillClosed() {
        Map<String, Set<Long>> closed = new HashMap<>();
        byId.forEach((id, share) -> {
            if (!share.isFinished || closures.isListedClosed(id)) {
                closed.put(share.name, share.commitTimes);
            }
        });
        return closed;
    }
}

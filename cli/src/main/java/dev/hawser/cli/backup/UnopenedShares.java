package dev.hawser.cli.backup;

import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.server.host.imports.LoadNote;
import java.io.IOException;
import java.nio.file.Path;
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

    /** A base goes by the notes, which are finished a little before the directory opens a share. So a later listing may call these closed. */
    private final Set<Integer> openInBase = new HashSet<>();

    private static final class Unopened {
        final Set<Long> commitTimes = new HashSet<>();
        String name = "";

        /** The keys of the notes that name a filler. A restore also copies finished notes, which say nothing of this share. */
        final Set<Key> fillersNotes = new HashSet<>();

        boolean hasBegun;

        /** A filler notes that before it opens the share. */
        boolean isFinished;

        void take(Change change) {
            if (namesAFiller(change)) {
                hasBegun = true;
                fillersNotes.add(change.key());
            } else {
                fillersNotes.remove(change.key());
            }
        }

        void endCommit() {
            isFinished |= hasBegun && fillersNotes.isEmpty();
        }
    }

    /** It reads the base only if that has a closed share. */
    UnopenedShares(Manifest base, Path baseFile) throws IOException {
        closures.take(base);
        base.ids().stream().filter(closures::isListedClosed).forEach(id -> byId.put(id, new Unopened()));
        base.ids().stream().filter(closures::isListedOpen).forEach(openInBase::add);
        if (byId.isEmpty()) {
            return;
        }
        try (BackupFile file = BackupFile.open(baseFile)) {
            for (Block block = file.nextBlock(); block != null; block = file.nextBlock()) {
                Unopened share = byId.get(base.ids().get(block.share()));
                if (share != null) {
                    block.objects().forEach(share::take);
                }
            }
        }
    }

    private static boolean namesAFiller(Change change) {
        LoadNote note = change instanceof Change.Put put ? LoadNote.in(put.key(), put.object()) : null;
        return note != null && note.filler() != 0;
    }

    void take(LoggedIncrement logged) {
        for (HistoryRecord record : HistoryRecord.readAll(logged.increment().records())) {
            Set<Unopened> changed = new HashSet<>();
            for (HistoryRecord.Changes next = record.changes(); next.advance(); ) {
                if (!closures.isListedOpen(next.share()) && !openInBase.contains(next.share())) {
                    take(next, record.position().time(), changed);
                }
            }
            changed.forEach(Unopened::endCommit);
        }
        if (logged.closures() != null) {
            closures.take(logged.closures());
            byId.keySet().removeIf(closures::isListedOpen);
        }
        for (ListedShare listed : logged.increment().shares()) {
            Optional.ofNullable(byId.get(listed.id())).ifPresent(share -> share.name = listed.name());
        }
    }

    private void take(HistoryRecord.Changes next, long time, Set<Unopened> changed) {
        if (next.deletesShare()) {
            // One that may have been open is shown with its deletion, so no copy keeps anything of it.
            Unopened deleted = byId.remove(next.share());
            if (deleted != null && !deleted.isFinished) {
                discarded.add(next.share());
            }
            return;
        }
        Change change = next.change();
        if (closures.isListedClosed(next.share()) || namesAFiller(change)) {
            byId.computeIfAbsent(next.share(), id -> new Unopened());
        }
        Unopened share = byId.get(next.share());
        if (share != null) {
            share.commitTimes.add(time);
            share.take(change);
            changed.add(share);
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

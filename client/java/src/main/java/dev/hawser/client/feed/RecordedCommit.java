package dev.hawser.client.feed;

import dev.hawser.FeedChange;
import dev.hawser.FeedCommit;
import dev.hawser.TransactionId;
import dev.hawser.client.collections.RecordedChange;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.Notes;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.values.CollectionKey;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** The records of one commit. */
final class RecordedCommit implements FeedCommit {
    private record Part(HistoryRecord record, Map<Integer, String> names) {}

    private record ObjectKey(int share, Key key) implements Comparable<ObjectKey> {
        @Override
        public int compareTo(ObjectKey other) {
            return share != other.share ? Integer.compare(share, other.share) : key.compareTo(other.key);
        }
    }

    private final Positions positions;
    private final HistoryRecord first;
    private final List<Part> parts = new ArrayList<>(1);
    private final Map<Integer, Pages> keyNotes = new HashMap<>(0);
    private Predicate<RecordedChange> isShown = change -> !Notes.areIn(change.collection());

    RecordedCommit(Positions positions, HistoryRecord first) {
        this.positions = positions;
        this.first = first;
    }

    void add(HistoryRecord record, Map<Integer, String> names) {
        parts.add(new Part(record, names));
    }

    /** Is called once the commit is whole, in the order of the commits. */
    void takeNotesFrom(KeyNotes reader) {
        if (!reader.isEmpty()) {
            forEachChange((share, next) -> {
                Pages notes = reader.follow(next);
                if (notes != null) {
                    keyNotes.put(next.share(), notes);
                }
            });
        }
    }

    long bytes() {
        return parts.stream().mapToLong(part -> part.record.bytes().length()).sum();
    }

    /** Gives its records away, each as a commit of its own. They are cut alike whenever they are read. */
    List<RecordedCommit> takeRecords() {
        List<RecordedCommit> records = new ArrayList<>();
        for (Part part : parts) {
            var single = new RecordedCommit(positions, part.record);
            single.parts.add(part);
            single.isShown = isShown;
            records.add(single);
        }
        parts.clear();
        return records;
    }

    RecordedCommit showingOnly(Predicate<RecordedChange> wanted) {
        isShown = wanted;
        return this;
    }

    HistoryPosition end() {
        return first.position().endOfCommit();
    }

    @Override
    public TransactionId id() {
        TxId id = first.position().id();
        return new TransactionId(id.owner(), id.origin(), id.birth());
    }

    @Override
    public long time() {
        return first.position().time();
    }

    @Override
    public Instant timeOfDay() {
        return Instant.EPOCH.plus(first.stamp().timeOfDayMicros(), ChronoUnit.MICROS);
    }

    @Override
    public String identity() {
        return first.stamp().identity();
    }

    @Override
    public String label() {
        return first.stamp().label();
    }

    @Override
    public String position() {
        return positions.format(end());
    }

    @Override
    public List<FeedChange> changes() {
        Map<ObjectKey, RecordedChange> changes = new LinkedHashMap<>();
        forEachChange((share, next) -> {
            Change change = next.change();
            CollectionKey collection = CollectionKey.owning(change.key());
            if (collection != null) {
                byte[] before = next.before();
                changes.merge(
                        new ObjectKey(next.share(), change.key()),
                        new RecordedChange(
                                share,
                                collection,
                                change.key(),
                                before,
                                change.applyTo(before),
                                keyNotes.getOrDefault(next.share(), Pages.EMPTY)),
                        RecordedChange::then);
            }
        });
        List<RecordedChange> shown = new ArrayList<>(changes.values());
        shown.removeIf(change -> change.saysNothing() || !isShown.test(change));
        return Collections.unmodifiableList(shown);
    }

    @Override
    public List<String> deletedShares() {
        List<String> deleted = new ArrayList<>();
        forEachChange((share, next) -> {
            if (next.deletesShare()) {
                deleted.add(share);
            }
        });
        return Collections.unmodifiableList(deleted);
    }

    private void forEachChange(BiConsumer<String, HistoryRecord.Changes> action) {
        for (Part part : parts) {
            for (HistoryRecord.Changes next = part.record.changes(); next.advance(); ) {
                action.accept(
                        ListedShare.of(next.share(), Objects.requireNonNull(part.names.get(next.share())))
                                .name(),
                        next);
            }
        }
    }

    @Override
    public String toString() {
        return "Commit " + id() + " at " + time();
    }
}

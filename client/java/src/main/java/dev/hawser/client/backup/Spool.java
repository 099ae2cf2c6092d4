package dev.hawser.client.backup;

import dev.hawser.client.copy.ContentsEditor;
import dev.hawser.client.copy.Pages;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.objects.Change;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Shares that are being put together from copies and increments. It sorts their changes by share into scratch space, and applies them when a share is read. */
public final class Spool {
    /** Room outside the heap. */
    public interface Scratch {
        /** Copies the bytes, and returns the means to read them back. */
        Supplier<Slice> keep(Slice bytes);
    }

    private static final int PIECE_BYTES = 1 << 20;

    private final Scratch scratch;
    private final int maxBufferedBytes;
    private final Predicate<String> isWanted;
    private final Map<Integer, Spooled> byId = new TreeMap<>();
    private final Set<Integer> deleted = new HashSet<>();
    private long bufferedBytes;

    private final class Spooled {
        final ListedShare share;
        final boolean keepsObjects;
        final List<Supplier<Slice>> pieces = new ArrayList<>(0);
        ByteWriter buffer = new ByteWriter(0);
        long bytes;
        boolean isWritten;

        Spooled(ListedShare share) {
            this.share = share;
            keepsObjects = isWanted.test(share.name());
        }

        void add(Change change) {
            isWritten = true;
            if (!keepsObjects) {
                return;
            }
            int sizeBefore = buffer.size();
            change.write(buffer);
            bufferedBytes += buffer.size() - sizeBefore;
            if (bufferedBytes >= maxBufferedBytes) {
                byId.values().forEach(Spooled::flush);
            } else if (buffer.size() >= PIECE_BYTES) {
                flush();
            }
        }

        void flush() {
            if (buffer.size() > 0) {
                pieces.add(scratch.keep(new Slice(buffer.array(), 0, buffer.size())));
                bytes += buffer.size();
                bufferedBytes -= buffer.size();
                buffer = new ByteWriter(0);
            }
        }

        boolean isUnwritten() {
            return !isWritten;
        }
    }

    /** The shares whose names are not wanted stay empty. They are listed, to tell which references are alive. */
    public Spool(Scratch scratch, int maxBufferedBytes, Predicate<String> isWanted) {
        this.isWanted = isWanted;
        this.scratch = scratch;
        this.maxBufferedBytes = maxBufferedBytes;
    }

    /** Returns what takes the objects of a share's copy. */
    public Consumer<Change> addCopy(ListedShare share) {
        return byId.computeIfAbsent(share.id(), id -> new Spooled(share))::add;
    }

    /** Takes the commits up to a time. A share without a copy must have had no commit before the first increment. */
    public void add(Increment increment, long throughTime) {
        add(increment, throughTime, HistoryRecord.Changes::change);
    }

    /** Does the same for commits that the copies may already have. It keeps each one's result, since an add must not be made twice. */
    void addOverlapping(Increment increment, long throughTime) {
        add(increment, throughTime, next -> {
            Change change = next.change();
            byte[] after = change.applyTo(next.before());
            return after == null ? change : new Change.Put(change.key(), after);
        });
    }

    private void add(Increment increment, long throughTime, Function<HistoryRecord.Changes, Change> toChange) {
        Map<Integer, ListedShare> unknown = new TreeMap<>();
        for (ListedShare share : increment.shares()) {
            if (!byId.containsKey(share.id()) && !deleted.contains(share.id())) {
                unknown.put(share.id(), share);
            }
        }
        for (HistoryRecord record : HistoryRecord.readAll(increment.records())) {
            if (record.position().time() <= throughTime) {
                add(record, unknown, toChange);
            }
        }
        if (increment.through().wholeTime() <= throughTime) {
            unknown.forEach((id, share) -> byId.put(id, new Spooled(share)));
            increment.gone().forEach(this::removeIfUnwritten);
            if (increment.listsAll()) {
                keepOnly(increment.shares());
            }
        }
    }

    private void add(
            HistoryRecord record, Map<Integer, ListedShare> unknown, Function<HistoryRecord.Changes, Change> toChange) {
        for (HistoryRecord.Changes next = record.changes(); next.advance(); ) {
            ListedShare created = unknown.remove(next.share());
            if (created != null) {
                byId.put(created.id(), new Spooled(created));
            }
            Spooled share = byId.get(next.share());
            if (share != null && next.deletesShare()) {
                deleted.add(next.share());
                byId.remove(next.share());
                bufferedBytes -= share.buffer.size();
            } else if (share != null) {
                share.add(toChange.apply(next));
            }
        }
    }

    /** Adds a share that has no objects, unless it is there or a record has deleted it. */
    public void addUnlessDeleted(ListedShare share) {
        if (!isDeleted(share)) {
            byId.computeIfAbsent(share.id(), id -> new Spooled(share));
        }
    }

    public void removeIfUnwritten(int id) {
        byId.computeIfPresent(id, (unused, share) -> share.isUnwritten() ? null : share);
    }

    /** Tells whether a record has deleted the share. */
    public boolean isDeleted(ListedShare share) {
        return deleted.contains(share.id());
    }

    /** Tells whether one of its shares has been given no change. */
    public boolean isUnwritten(ListedShare share) {
        return Objects.requireNonNull(byId.get(share.id())).isUnwritten();
    }

    /** Drops the unwritten shares that a list lacks. A written one goes only with the record of its deletion, as a list has no exact time. */
    private void keepOnly(List<ListedShare> list) {
        Set<Integer> ids = list.stream().map(ListedShare::id).collect(Collectors.toSet());
        byId.values().removeIf(spooled -> spooled.isUnwritten() && !ids.contains(spooled.share.id()));
    }

    /** Returns the shares by name. Of several with one name, at most one has been written, and otherwise the latest counts. */
    public List<ListedShare> shares() {
        Map<String, Spooled> byName = new TreeMap<>();
        byId.values()
                .forEach(next -> byName.merge(
                        next.share.name(),
                        next,
                        (earlier, later) -> earlier.isUnwritten() || !later.isUnwritten() ? later : earlier));
        return byName.values().stream().map(spooled -> spooled.share).toList();
    }

    /** Returns the size of all changes that the share has been given. */
    public long bytesOf(ListedShare share) {
        return flushed(share).bytes;
    }

    /** Goes through a share in the order of its keys, and needs no memory for all of it. */
    public Iterator<Change.Put> objectsOf(ListedShare share) {
        return new MergedChanges(flushed(share).pieces, scratch, maxBufferedBytes / 4);
    }

    /** Returns all of a share, in memory. */
    public Pages read(ListedShare share) {
        var objects = new ContentsEditor(Pages.EMPTY, 0, Runnable::run);
        var changes = new ByteWriter();
        for (Supplier<Slice> piece : flushed(share).pieces) {
            Slice bytes = piece.get();
            changes.writeRaw(bytes.array(), bytes.offset(), bytes.length());
            // Scattered changes rewrite every page, so a large share takes many at once.
            if (changes.size() >= Math.min(maxBufferedBytes, objects.fold().bytes() / 4)) {
                objects.applyInBulk(changes.toSlice());
                changes = new ByteWriter();
            }
        }
        objects.applyInBulk(changes.toSlice());
        return objects.fold();
    }

    private Spooled flushed(ListedShare share) {
        Spooled spooled = Objects.requireNonNull(byId.get(share.id()));
        spooled.flush();
        return spooled;
    }
}

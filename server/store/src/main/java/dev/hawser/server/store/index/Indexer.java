package dev.hawser.server.store.index;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.keys.IntMap;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.ChangeCursor;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.IndexEntry;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.memory.Size;
import dev.hawser.server.shares.ObjectTable;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.log.FeedStep;
import dev.hawser.server.store.safety.GroupState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the indexes of one replica's state. It follows each batch's entries, and reads the shares that are new to an index a slice at a time,
 * between batches. Followers do so too, so a new leader has them at once.
 */
public final class Indexer {
    private static final int BYTES_PER_OBJECT = 1_024;
    private static final long PAUSE_MICROS = 100;

    private final GroupContext context;
    private final GroupState state;
    private final Map<Long, ValueIndex> indexes;
    private final ChangeCursor change = new ChangeCursor();
    private @Nullable Shares shares;
    private boolean isSliceDue;
    private long movesFollowed;

    public Indexer(GroupContext context, GroupState state) {
        this.context = context;
        this.state = state;
        indexes = state.indexes();
    }

    /** Takes the directory, at every tick. */
    public void keep(Directory directory) {
        Map<Long, IndexEntry> wanted = new TreeMap<>();
        Stream.concat(directory.indexes().all().stream(), state.uniqueIndexes().all().stream())
                .forEach(entry -> wanted.put(entry.serial(), entry));
        indexes.keySet().retainAll(wanted.keySet());
        for (IndexEntry entry : wanted.values()) {
            ValueIndex index = indexes.get(entry.serial());
            boolean isNew = index == null;
            if (index == null) {
                index = new ValueIndex(entry, context.loop().random().nextLong());
                index.highestWrittenShare = state.highestShare();
                index.builtAt = state.last();
                indexes.put(entry.serial(), index);
            }
            if (isNew || !directory.shares().equals(shares)) {
                var matching = new IntMap<ShareEntry>();
                entry.sharesAmong(directory.shares()).forEach(share -> matching.put(share.id(), share));
                index.matching = matching;
                // A directory from before the index may not have the moves that brought its shares together.
                index.isSplit = directory.indexes().all().contains(entry)
                        && matching.values().stream().anyMatch(entry::isAstray);
                index.highestKnownShare = directory.shares().highestId();
            }
            followMoves(index);
        }
        shares = directory.shares();
        if (!isSliceDue) {
            readSlice();
        }
    }

    private void followMoves(ValueIndex index) {
        for (IndexedShare share : index.shares.values()) {
            if (!serves(share.entry) || moveOf(share.entry) != share.move) {
                index.drop(share);
                index.builtAt = state.last();
            }
        }
        for (ShareEntry share : index.matching.values()) {
            if (index.shares.get(share.id()) == null && serves(share)) {
                index.add(share, moveOf(share));
            }
        }
    }

    private boolean serves(ShareEntry share) {
        return !state.deleted().contains(share.id())
                && state.moves().serves(share.id(), share.firstGroup() == context.group() ? 0 : 1);
    }

    private int moveOf(ShareEntry share) {
        return state.moves().placeOf(share.id()).move();
    }

    private void readSlice() {
        isSliceDue = false;
        for (ValueIndex index : indexes.values()) {
            if (index.unread.isEmpty() || !mayGrow(index)) {
                continue;
            }
            for (int left = context.sizeOf(Size.OBJECTS_PER_INDEX_SLICE); left > 0 && !index.unread.isEmpty(); ) {
                left = read(index, index.unread.element(), left - 1);
            }
            index.endBatch();
            index.builtAt = state.last();
            if (!index.unread.isEmpty() && !isSliceDue) {
                isSliceDue = true;
                context.loop().schedule(PAUSE_MICROS, () -> state.whenCaughtUp(context.loop(), this::readSlice));
            }
        }
    }

    private boolean mayGrow(ValueIndex index) {
        if (!context.heap().isClusterFull()) {
            return true;
        } else if (index.entry.isUnique()) {
            // Writes wait for an index that is enforced, even those that would make room.
            return state.uniqueIndexes().all().contains(index.entry);
        }
        // Nothing records which were whole before a restart. The oldest goes first, so that no newer one takes its
        // room.
        return context.heap().hasRoomForIndexes()
                && indexes.values().stream()
                        .noneMatch(other -> other.entry.serial() < index.entry.serial()
                                && !other.entry.isUnique()
                                && !other.unread.isEmpty());
    }

    /** Reads about so many objects, and returns how many more the slice has room for. */
    private int read(ValueIndex index, IndexedShare share, int room) {
        KeyRange unread = Objects.requireNonNull(share.unread);
        int left = room;
        for (ObjectTable.Walk walk = state.share(share.entry.id()).objects().scan(unread); walk.next(); ) {
            byte[] key = walk.key().bytes();
            if (left < 0) {
                share.unread = new KeyRange(Key.wrap(key), unread.to());
                return left;
            }
            byte[] object = walk.value();
            left -= 1 + object.length / BYTES_PER_OBJECT;
            if (index.covers(key, 0, key.length)) {
                index.set(share, key, 0, key.length, index.valueOf(object), 0);
            }
        }
        share.unread = null;
        index.unread.remove();
        return left;
    }

    /** Follows a batch that has just been applied. */
    public void onApplied(FeedStep step) {
        if (indexes.isEmpty()) {
            return;
        }
        if (step.entries().length > FeedStep.MAX_BYTES) {
            // The step lacks some of its entries, so the next tick builds them all again.
            indexes.clear();
        }
        for (ValueIndex index : indexes.values()) {
            forEachChange(step.entries(), index, (share, time) -> index.expect(share, change));
            index.prefetch();
            forEachChange(step.entries(), index, (share, time) -> index.apply(share, change, time));
            index.endBatch();
        }
        change.release();
        // This cannot wait for the tick, as an index would pass for whole without a share that has arrived.
        if (movesFollowed != state.moves().changes()) {
            movesFollowed = state.moves().changes();
            for (ValueIndex index : indexes.values()) {
                index.highestWrittenShare = Math.max(index.highestWrittenShare, state.highestShare());
                followMoves(index);
            }
        }
    }

    private interface Visitor {
        /** Takes the share and the time of the change on which the cursor stands. */
        void visit(int share, long time);
    }

    private void forEachChange(byte[] entries, ValueIndex index, Visitor visitor) {
        for (var in = new ByteReader(entries); in.hasMore(); ) {
            int share = in.readInt();
            long time = LogEntry.readTime(in);
            for (int next = in.skipBytes(); next < in.position() && index.mayCover(share); next = change.end()) {
                change.moveTo(entries, next, in.position());
                visitor.visit(share, time);
            }
        }
    }

    /** Returns the names of the unique indexes in which several entries have one value. */
    public List<String> duplicated() {
        return indexes.values().stream()
                .filter(index -> index.someDuplicate() != Holders.NONE)
                .map(index -> index.entry.name())
                .toList();
    }

    /** Adds the indexes to what the state takes. */
    public Heap.Use addTo(Heap.Use use) {
        return new Heap.Use(
                use.objectBytes()
                        + indexes.values().stream()
                                .mapToLong(ValueIndex::heldBytes)
                                .sum(),
                use.historyBytes(),
                use.ownBytes());
    }

    public void stop() {
        indexes.clear();
    }
}

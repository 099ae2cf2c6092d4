package dev.hawser.cli.transfer;

import dev.hawser.cli.common.UnheldLease;
import dev.hawser.client.collections.InOrder;
import dev.hawser.client.copy.PageCursor;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.KeyTypeCheck;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.LeaseNote;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a file has for some keys of one collection, in a share that is in use. It is compared with the share inside the transaction that
 * writes it, which reads all that the comparison has looked at. So an entry that is left alone, as it is equal, is still equal at the commit.
 *
 * @param collection null for a single key that belongs to none
 * @param keys all of a list or a queue. Two orders cannot be merged, so that counts as one value
 */
record Portion(String share, Arrival file, @Nullable CollectionKey collection, KeyRange keys) {
    /** Takes what a comparison rests on, and what it has found to write. */
    interface Sink {
        void read(KeyRange range);

        void write(Change change);

        void write(UnheldLease lease);
    }

    /** Returns a portion for each of the file's collections in a share, in the order of their keys. */
    static List<Portion> allOf(String share, Arrival file) {
        List<Portion> portions = new ArrayList<>();
        for (Key key = file.objects().firstIn(KeyRange.ORDINARY); key != null; ) {
            CollectionKey collection = CollectionKey.owning(key);
            KeyRange range = InOrder.rangeOf(collection, key);
            portions.add(new Portion(share, file, collection, range));
            key = file.objects().firstIn(new KeyRange(range.to(), Key.RESERVED));
        }
        return portions;
    }

    boolean isSequence() {
        return collection != null
                && (collection.kind() == CollectionKind.LIST || collection.kind() == CollectionKind.QUEUE);
    }

    /** Divides what it has from a key on into portions of about so many bytes. */
    List<Portion> divide(Key from, int bytes) {
        Key start = Collections.max(List.of(from, keys.from()));
        if (!keys.contains(start) || file.objects().firstIn(new KeyRange(start, keys.to())) == null) {
            return List.of();
        } else if (isSequence()) {
            return List.of(this);
        }
        List<Portion> parts = new ArrayList<>();
        long sum = 0;
        for (PageCursor cursor = file.objects().scan(new KeyRange(start, keys.to())); cursor.next(); ) {
            if (sum >= bytes) {
                parts.add(new Portion(share, file, collection, new KeyRange(start, cursor.key())));
                start = cursor.key();
                sum = 0;
            }
            sum += CommitSize.bytesOf(new Change.Put(cursor.key(), cursor.value()));
        }
        parts.add(new Portion(share, file, collection, new KeyRange(start, keys.to())));
        return parts;
    }

    void writeTo(ShareWriter writer, Conflicts conflicts) {
        compare(writer.base().pages(), conflicts, new Sink() {
            @Override
            public void read(KeyRange range) {
                writer.dependOn(range);
            }

            @Override
            public void write(Change change) {
                writer.write(change);
            }

            @Override
            public void write(UnheldLease lease) {
                lease.writeIfFree(writer);
            }
        });
    }

    /** Throws if the user has not allowed a change that the share needs. */
    void compare(Pages held, Conflicts conflicts, Sink sink) {
        if (isSequence()) {
            compareSequence(held, conflicts, sink);
            return;
        }
        Key first = Objects.requireNonNull(file.objects().firstIn(keys));
        Key last = Objects.requireNonNull(file.objects().lastIn(keys));
        sink.read(new KeyRange(first, last.successor()));
        requireTypeOfKey(held, sink);
        boolean hasLeftOne = false;
        for (PageCursor cursor = file.objects().scan(keys); cursor.next(); ) {
            var put = new Change.Put(cursor.key(), cursor.value());
            UnheldLease lease = file.leased().leaseOf(put);
            byte[] there = held.get(put.key());
            if (lease != null) {
                conflicts.meetLease(share, put, there);
                if (there == null) {
                    conflicts.requireMayAdd(share, put.key());
                    sink.write(lease);
                }
            } else if (conflicts.isEntryToWrite(share, put, there, held)) {
                sink.write(put);
            } else {
                hasLeftOne = true;
            }
        }
        if (hasLeftOne) {
            // An equal value may have come under a lease.
            sink.read(LeaseNote.KEYS);
        }
    }

    private void requireTypeOfKey(Pages held, Sink sink) {
        // What is loaded may have two types itself, and an interrupted run have written only one.
        if (collection != null
                && collection.firstOfOtherType(file.objects()::firstIn) == null
                && held.firstIn(collection.range()) == null) {
            new KeyTypeCheck(collection).require(share, collection.firstOfOtherType(other -> {
                sink.read(other);
                return held.firstIn(other);
            }));
        }
    }

    private void compareSequence(Pages held, Conflicts conflicts, Sink sink) {
        sink.read(keys);
        if (held.firstIn(keys) == null) {
            conflicts.requireMayAdd(share, keys.from());
        } else if (asSeenIn(held).equals(asSeenIn(file.objects())) || !conflicts.mayOverwrite(share, keys.from())) {
            return;
        }
        InOrder.scan(held, keys, (key, object) -> {
            if (file.objects().get(key) == null) {
                sink.write(new Change.Delete(key));
            }
        });
        InOrder.scan(file.objects(), keys, (key, object) -> sink.write(new Change.Put(key, object)));
    }

    /** Returns what applications see, to which a list's positions and a queue's keys do not belong. */
    private List<Map.Entry<Key, ByteBuffer>> asSeenIn(Pages pages) {
        boolean isList = Objects.requireNonNull(collection).kind() == CollectionKind.LIST;
        List<Map.Entry<Key, ByteBuffer>> seen = new ArrayList<>();
        InOrder.visit(
                pages, keys, (key, object) -> seen.add(Map.entry(isList ? key : Key.EMPTY, ByteBuffer.wrap(object))));
        return seen;
    }
}

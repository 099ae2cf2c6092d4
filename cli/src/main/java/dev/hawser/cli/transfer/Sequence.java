package dev.hawser.cli.transfer;

import dev.hawser.client.collections.InOrder;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Loads a list or a queue. Two orders cannot be merged, so it counts as one value, which one commit keeps or replaces. */
final class Sequence implements Step {
    private final String share;
    private final CollectionKey collection;
    private final Pages wanted;
    private final Conflicts conflicts;
    private final long bytes;
    private final long items;

    /** Takes the share as it is to be, and as the cluster lately had it. */
    Sequence(String share, CollectionKey collection, Pages wanted, Pages held, Conflicts conflicts) {
        this.share = share;
        this.collection = collection;
        this.conflicts = conflicts;
        List<Change.Put> puts = objectsIn(wanted);
        // It waits for its transaction, and must not keep all of its share in memory.
        this.wanted = Pages.EMPTY.with(List.<Change>copyOf(puts));
        bytes = puts.stream().mapToLong(Step::bytesOf).sum()
                + objectsIn(held).stream()
                        .mapToLong(old -> old.key().length() + BYTES_PER_OBJECT)
                        .sum();
        items = 1L + puts.size() + held.count(collection.range());
    }

    static boolean isOne(CollectionKey collection) {
        return collection.kind() == CollectionKind.LIST || collection.kind() == CollectionKind.QUEUE;
    }

    @Override
    public String share() {
        return share;
    }

    @Override
    public Key end() {
        return collection.range().to();
    }

    @Override
    public long bytes() {
        return bytes;
    }

    @Override
    public long items() {
        return items;
    }

    /** Tells whether it is to be written into a share with these objects, or throws if it is refused. */
    boolean isNeededIn(Pages held) {
        return held.firstIn(collection.range()) == null
                || (!asSeenIn(held).equals(asSeenIn(wanted)) && conflicts.mayOverwrite(share, collection.prefix()));
    }

    /** Returns what applications see, to which a list's positions and a queue's keys do not belong. */
    private List<Map.Entry<Key, ByteBuffer>> asSeenIn(Pages pages) {
        List<Map.Entry<Key, ByteBuffer>> seen = new ArrayList<>();
        InOrder.visit(
                pages,
                collection.range(),
                (key, object) -> seen.add(Map.entry(
                        collection.kind() == CollectionKind.LIST ? key : Key.EMPTY, ByteBuffer.wrap(object))));
        return seen;
    }

    @Override
    public void write(ShareWriter writer) {
        writer.dependOn(collection.range());
        Pages held = writer.base().pages();
        if (isNeededIn(held)) {
            objectsIn(held).stream()
                    .filter(old -> wanted.get(old.key()) == null)
                    .forEach(old -> writer.write(new Change.Delete(old.key())));
            objectsIn(wanted).forEach(writer::write);
        }
    }

    private List<Change.Put> objectsIn(Pages pages) {
        List<Change.Put> objects = new ArrayList<>();
        InOrder.scan(pages, collection.range(), (key, object) -> objects.add(new Change.Put(key, object)));
        return objects;
    }

    @Override
    public String toString() {
        return "'%s' in the share '%s'".formatted(collection.name(), share);
    }
}

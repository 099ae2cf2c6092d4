package dev.hawser.server.store.types;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.KnownFields;
import dev.hawser.kernel.values.Narrowing;
import dev.hawser.kernel.values.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks {@link Guard.OnlyKnownFields}. A client has judged the objects of its snapshot, so only those that were written since are looked at.
 * An attempt that is denied thus always finds something new in its next run. A prepared writer of the key is no concern here, since its mark
 * has made the attempt wait.
 */
final class UnknownFields {
    /** A small attempt can name a whole share. Beyond this much, a later write conflicts as if its key had been read. */
    private static final long MAX_SEARCHED_BYTES = 8L * Fields.MAX_OBJECT_BYTES;

    private UnknownFields() {}

    /** Returns a key at which the part would remove what its program does not know, or null. */
    static @Nullable Key firstRemovedBy(Part part, long snapshot, DecidedWrites decided) {
        Map<Key, byte[]> trees = new HashMap<>();
        for (Guard guard : part.guards()) {
            if (guard instanceof Guard.OnlyKnownFields known) {
                // Checking each object against each of many trees could take minutes.
                trees.merge(known.key(), known.tree(), (one, other) -> Fields.NONE);
            }
        }
        if (trees.isEmpty()) {
            return null;
        }
        Map<Key, List<Write>> raced = new TreeMap<>();
        for (Write write : part.writes()) {
            if (!write.changesAnOrder() && decided.writtenAfter(part.share(), write.key(), snapshot) != null) {
                raced.computeIfAbsent(write.key(), any -> new ArrayList<>(1)).add(write);
            }
        }
        // The keys of one collection are neighbours, so each tree is decoded once.
        long searchedBytes = 0;
        Key decodedFor = Key.EMPTY;
        KnownFields known = KnownFields.ofRecord();
        for (Map.Entry<Key, List<Write>> entry : raced.entrySet()) {
            CollectionKey collection = CollectionKey.owning(entry.getKey());
            byte[] tree = collection == null ? null : trees.get(collection.prefix());
            byte[] object = tree == null ? null : decided.share(part.share()).objectAt(entry.getKey());
            if (collection == null || tree == null || object == null) {
                continue;
            }
            if (!collection.prefix().equals(decodedFor)) {
                decodedFor = collection.prefix();
                known = KnownFields.decode(tree);
            }
            searchedBytes += object.length;
            if (searchedBytes > MAX_SEARCHED_BYTES
                    || removesAny(entry.getValue(), known.outsideIn(object))
                    || mayRound(entry.getValue(), object)) {
                return entry.getKey();
            }
        }
        return null;
    }

    private static boolean removesAny(List<Write> writes, Set<String> fields) {
        return !fields.isEmpty() && writes.stream().anyMatch(write -> removesAny(write, fields));
    }

    private static boolean removesAny(Write write, Set<String> fields) {
        if (!write.isPatch() || write instanceof Write.Replace) {
            return true;
        }
        for (ByteReader in = new ByteReader(write.carriedFields()); in.hasMore(); in.skipBytes()) {
            if (fields.contains(Values.text(in.readSlice()))) {
                return true;
            }
        }
        return false;
    }

    /** Digits that the program cannot hold count as unknown too. {@link UnseenWrites} looks for those in patches. */
    private static boolean mayRound(List<Write> writes, byte[] object) {
        return writes.get(writes.size() - 1) instanceof Change.Put put
                && Narrowing.mayBeIn(put.object(), true, Set.of(), object);
    }
}

package dev.hawser.cli.transfer;

import dev.hawser.cli.common.Futures;
import dev.hawser.client.backup.Spool;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.commit.Fingerprints;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Effects;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.ListOrder;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.KeyType;
import dev.hawser.kernel.values.Reference;
import dev.hawser.kernel.values.Values;
import dev.hawser.server.directory.Refusal;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.host.imports.LoadNote;
import dev.hawser.server.json.JsonEntry;
import dev.hawser.server.json.TypedJson;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks all of a file and sorts it by share, before anything is written. The lines are decoded on all processors, while the next are read. */
final class Staging {
    private static final int CHARS_AT_ONCE = 128 << 10;
    private static final int CHUNKS_AHEAD = 16;

    private final class Staged {
        final ListedShare share;
        final byte[] nameBytes;
        final Consumer<Change> changes;

        /** By their prefixes, the lengths of the lists and queues. */
        final Map<Key, Long> lengths = new HashMap<>();

        /** The prefixes of the maps whose keys' parts have been noted. */
        final Set<Key> noted = new HashSet<>();

        long objects;

        Staged(String name) {
            share = new ListedShare(shares.size(), name, 0);
            nameBytes = Values.utf8(name);
            changes = spool.addCopy(share);
        }

        void put(Change.Put put) {
            objects++;
            changes.accept(put);
        }

        long nextIndexIn(CollectionKey collection) {
            return lengths.merge(collection.prefix(), 1L, Long::sum) - 1;
        }
    }

    private final TextFile file;
    private final EntrySource source;
    private final Spool spool;
    private final Map<String, Staged> shares = new LinkedHashMap<>();
    private final Set<String> checkedNames = ConcurrentHashMap.newKeySet();
    private final Set<String> referenced = ConcurrentHashMap.newKeySet();
    private final Deque<CompletableFuture<List<JsonEntry>>> decoding = new ArrayDeque<>();
    private List<EntrySource.Line> chunk = new ArrayList<>();
    private int chunkChars;
    private long entries;
    private final MessageDigest digest = Fingerprints.sha256();
    private @Nullable String id;

    Staging(TextFile file, EntrySource source, Spool spool) {
        this.file = file;
        this.source = source;
        this.spool = spool;
    }

    /** Fills the spool. */
    Staging run() throws IOException {
        source.forEach(line -> {
            chunk.add(line);
            chunkChars += line.length();
            if (chunkChars >= CHARS_AT_ONCE) {
                decodeChunk(CHUNKS_AHEAD);
            }
        });
        decodeChunk(0);
        for (Staged staged : shares.values()) {
            if (spool.read(staged.share).size() < staged.objects) {
                refuseRepeatedKey(staged.share.name());
            }
        }
        id = LoadNote.idOf(digest);
        return this;
    }

    Spool spool() {
        return spool;
    }

    long entries() {
        return entries;
    }

    /** Returns what stands for the file's objects, whatever its name, encoding or line ends. */
    String id() {
        return Objects.requireNonNull(id);
    }

    /** Returns the shares whose generations references have yet to be given. */
    Set<String> referencedShares() {
        return referenced;
    }

    private void decodeChunk(int chunksAhead) {
        List<EntrySource.Line> lines = chunk;
        decoding.add(CompletableFuture.supplyAsync(
                () -> lines.stream().map(this::decode).toList()));
        chunk = new ArrayList<>();
        chunkChars = 0;
        while (decoding.size() > chunksAhead) {
            Futures.await(decoding.remove()).forEach(this::stage);
        }
    }

    private JsonEntry decode(EntrySource.Line line) {
        try {
            JsonEntry entry = line.entry().get();
            checkName(entry.share());
            var unused = Reference.replaceAll(entry.object(), reference -> {
                if (reference.generation() == TypedJson.CURRENT_GENERATION) {
                    checkName(reference.share());
                    referenced.add(reference.share());
                }
                return reference;
            });
            return entry;
        } catch (IllegalArgumentException | Refusal bad) {
            throw file.badLine(line.number(), String.valueOf(bad.getMessage()));
        }
    }

    private void checkName(String share) {
        if (!checkedNames.contains(share)) {
            Shares.checkName(Values.text(Slice.of(Values.utf8(share))));
            checkedNames.add(share);
            Refusal.unless(
                    checkedNames.size() <= Shares.MAX_SHARES, "a cluster has at most %d shares", Shares.MAX_SHARES);
        }
    }

    private void stage(JsonEntry entry) {
        Staged share = shares.computeIfAbsent(entry.share(), Staged::new);
        Key key = entry.key();
        addToDigest(share.nameBytes);
        addToDigest(key == null ? Fields.NONE : key.bytes());
        addToDigest(entry.object());
        if (key == null) {
            return;
        }
        entries++;
        CollectionKey collection = entry.collection();
        if (collection != null && collection.kind() == CollectionKind.QUEUE) {
            key = Effects.earlyAppendKey(key, share.nextIndexIn(collection));
        } else if (collection != null && collection.kind() == CollectionKind.LIST) {
            new ListOrder(collection.prefix())
                    .objectsAtIndex(Key.of(collection.textOf(key)), share.nextIndexIn(collection))
                    .forEach(share::put);
        } else if (collection != null
                && collection.kind().keyType() == KeyType.TUPLE
                && source.keyNames().size() > 1
                && share.noted.add(collection.prefix())) {
            share.put(KeyOrders.noteFor(collection, key, source.keyNames()));
        }
        share.put(new Change.Put(key, entry.object()));
    }

    private void addToDigest(byte[] part) {
        digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(part.length).array());
        digest.update(part);
    }

    /** Reads the file again, as keeping every key's line would cost each import the memory. */
    private void refuseRepeatedKey(String share) throws IOException {
        Map<Key, Long> lines = new HashMap<>();
        source.forEach(line -> {
            JsonEntry entry = decode(line);
            Key key = entry.key();
            CollectionKey collection = entry.collection();
            if (key != null
                    && entry.share().equals(share)
                    && (collection == null || collection.kind() != CollectionKind.QUEUE)) {
                Long earlier = lines.put(key, line.number());
                if (earlier != null) {
                    throw file.badLine(
                            line.number(),
                            "line %d already has the key %s in %s. Remove one%s"
                                    .formatted(
                                            earlier,
                                            CollectionKey.describe(key),
                                            share,
                                            !(source instanceof JsonLines)
                                                    ? ", or name the columns that tell rows apart with --key"
                                                    : ""));
                }
            }
        });
        throw new IllegalArgumentException(file.name() + " has a raw key that one of its lists or queues in " + share
                + " needs. Nothing was imported.");
    }
}

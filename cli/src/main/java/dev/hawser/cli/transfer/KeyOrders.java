package dev.hawser.cli.transfer;

import dev.hawser.Hawser;
import dev.hawser.Share;
import dev.hawser.client.backup.Spool;
import dev.hawser.client.collections.InOrder;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.KeyNames;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.KeyType;
import dev.hawser.server.host.imports.Batches;
import java.util.List;
import java.util.Locale;

/** Refuses a file whose keys have their parts in another order than a share has {@linkplain KeyNames noted}, as they would name other entries, and notes the file's own order. */
final class KeyOrders {
    private KeyOrders() {}

    /** Checks the columns that make the keys of all the file's maps. */
    static void require(List<String> columns, Spool spool, Hawser hawser, Generations generations) {
        if (columns.size() < 2) {
            return;
        }
        for (List<ListedShare> batch : Filling.batchesBySize(spool.shares(), spool)) {
            List<ListedShare> existing = batch.stream()
                    .filter(share -> generations.exists(share.name()))
                    .toList();
            List<Share> opened = existing.isEmpty() ? List.of() : generations.open(existing);
            for (ListedShare share : existing) {
                requireIn(share.name(), columns, Batches.heldIn(hawser, share.name()), spool.read(share));
            }
            opened.forEach(Share::close);
        }
    }

    private static void requireIn(String share, List<String> columns, Pages held, Pages wanted) {
        for (Key key = wanted.firstIn(KeyRange.ORDINARY); key != null; ) {
            CollectionKey map = CollectionKey.owning(key);
            InOrder.scan(held, KeyNames.KEYS, (note, names) -> {
                if (map != null && KeyNames.isNoteOf(note, map, columns.size())) {
                    require(share, note, names, columns);
                }
            });
            key = wanted.firstIn(new KeyRange(InOrder.rangeOf(map, key).to(), Key.RESERVED));
        }
    }

    /** Checks the file's names against the note that the share has under a key. */
    static void require(String share, Key key, byte[] note, List<String> names) {
        List<String> noted = KeyNames.namesIn(note);
        if (KeyNames.isReordered(inLowerCase(names), inLowerCase(noted))) {
            throw new IllegalArgumentException(
                    "The file's keys have the parts %s, but %s:%s says %s, so they would name other entries. Give the parts in that order."
                            .formatted(names, share, CollectionKey.describe(key), noted));
        }
    }

    private static List<String> inLowerCase(List<String> names) {
        return names.stream()
                .map(name -> asInJava(name).toLowerCase(Locale.ROOT))
                .toList();
    }

    /** Returns the note that keeps programs from reading keys like this one with their parts in another order. */
    static Change.Put noteFor(CollectionKey map, Key key, List<String> columns) {
        List<KeyType> types = map.partsOf(key).stream()
                .map(part ->
                        part instanceof String ? KeyType.STRING : part instanceof Long ? KeyType.INTEGER : KeyType.UUID)
                .toList();
        return KeyNames.noteOf(
                map, types, columns.stream().map(KeyOrders::asInJava).toList());
    }

    /** A note guards only the components whose names it has, so "Row No" and "ROW_NO" are noted as "rowNo". */
    private static String asInJava(String column) {
        var name = new StringBuilder();
        for (String word : column.split("[^\\p{L}\\p{N}]+", -1)) {
            if (!word.isEmpty()) {
                String plain = word.equals(word.toUpperCase(Locale.ROOT)) ? word.toLowerCase(Locale.ROOT) : word;
                char first = plain.charAt(0);
                name.append(name.isEmpty() ? Character.toLowerCase(first) : Character.toUpperCase(first))
                        .append(plain, 1, plain.length());
            }
        }
        return name.isEmpty() ? column : name.toString();
    }
}

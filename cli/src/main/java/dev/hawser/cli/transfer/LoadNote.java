package dev.hawser.cli.transfer;

import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.Values;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Records in a share that one of its lists or queues has been begun from certain items, and is not finished. The commit with the first
 * items writes it, and the commit with the last deletes it. The items alone cannot tell that from the finished load of a shorter file.
 */
final class LoadNote {
    private static final CollectionKey NOTES = CollectionKey.of("$imports", CollectionKind.STRING_MAP);
    private static final String FIELD = "unfinishedSha256";

    private final Key key;
    private final CollectionKey collection;
    private final Pages items;
    private byte @Nullable [] object;

    LoadNote(CollectionKey collection, Pages items) {
        key = NOTES.keyOf(collection.kind().name().toLowerCase(Locale.ROOT) + "/" + collection.name());
        this.collection = collection;
        this.items = items;
    }

    /** A note is not data, so it is neither exported nor loaded. */
    static Pages removeAllFrom(Pages share) {
        return share.with(Item.objectsIn(share, NOTES.range())
                .filter(note -> Fields.find(note.object(), FIELD) != null)
                .<Change>map(note -> new Change.Delete(note.key()))
                .toList());
    }

    boolean isIn(Pages share) {
        return matches(share.get(key));
    }

    /** The transaction then depends on the answer. */
    boolean isReadBy(ShareWriter writer) {
        return matches(writer.get(key));
    }

    void write(ShareWriter writer) {
        writer.write(new Change.Put(key, object()));
    }

    /** Deletes the collection's note, whichever load has written it. */
    void deleteAny(ShareWriter writer) {
        if (writer.get(key) != null) {
            writer.write(new Change.Delete(key));
        }
    }

    private boolean matches(byte @Nullable [] stored) {
        return stored != null && Arrays.equals(stored, object());
    }

    private synchronized byte[] object() {
        if (object == null) {
            object = Fields.of(FIELD, Values.ofString(HexFormat.of().formatHex(digest())));
        }
        return object;
    }

    private byte[] digest() {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            Item.objectsIn(items, collection.range())
                    .forEach(item -> digest.update(new ByteWriter()
                            .writeBytes(item.key().bytes())
                            .writeBytes(item.object())
                            .toArray()));
            return digest.digest();
        } catch (NoSuchAlgorithmException impossible) {
            throw new AssertionError(impossible);
        }
    }
}

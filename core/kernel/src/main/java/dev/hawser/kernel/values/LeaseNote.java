package dev.hawser.kernel.values;

import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Write;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Says that an entry is held under a lease. It is an ordinary object in the entry's share, so it moves and is backed up with that.
 *
 * @param token a random number that names the holder
 */
public record LeaseNote(Key entry, long token, long ttlMillis) {
    /** A holder must have time to find another gateway. */
    public static final long MIN_TTL_MILLIS = 2_000;

    public static final long MAX_TTL_MILLIS = 86_400_000;

    /** A note's key has the entry's in hexadecimal. */
    public static final int MAX_ENTRY_BYTES = 500;

    private static final CollectionKey NOTES = CollectionKey.of("$leases", CollectionKind.STRING_MAP);

    public static final KeyRange KEYS = NOTES.range();

    /** Returns the note in an object of {@link #KEYS}, or null if it is none. A client can put anything there. */
    public static @Nullable LeaseNote in(Key key, byte[] object) {
        try {
            Slice token = Fields.find(object, "token");
            Slice ttl = Fields.find(object, "ttlMs");
            Key entry = Key.wrap(HexFormat.of().parseHex(NOTES.textOf(key)));
            return token == null || ttl == null || CollectionKey.owning(entry) == null
                    ? null
                    : new LeaseNote(entry, Values.toLong(token), Values.toLong(ttl));
        } catch (MalformedException | IllegalArgumentException other) {
            return null;
        }
    }

    public static boolean namesAHolder(byte[] fields) {
        return Fields.find(fields, "token") != null;
    }

    /** Returns the keys of the notes, present or not, whose entries the writes delete without writing the note afterwards. That ends a lease. */
    public static Set<Key> endedBy(List<Write> writes) {
        Set<Key> notes = new TreeSet<>();
        for (Write write : writes) {
            notes.remove(write.key());
            Key note = write instanceof Change.Delete ? keyFor(write.key()) : null;
            if (note != null) {
                notes.add(note);
            }
        }
        return notes;
    }

    /** Returns the key of an entry's note, or null if the entry's key is too long to have one. */
    public static @Nullable Key keyFor(Key entry) {
        return entry.length() > MAX_ENTRY_BYTES ? null : keyOf(entry);
    }

    public Key key() {
        return keyOf(entry);
    }

    private static Key keyOf(Key entry) {
        return NOTES.keyOf(HexFormat.of().formatHex(entry.bytes()));
    }

    public byte[] object() {
        return Fields.merge(Fields.of("token", Values.ofLong(token)), Fields.of("ttlMs", Values.ofLong(ttlMillis)));
    }
}

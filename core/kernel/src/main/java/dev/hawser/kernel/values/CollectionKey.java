package dev.hawser.kernel.values;

import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The start of every key of one collection: its name, then its kind. No table of collections is kept, so two processes
 * agree on keys without having met, and any key explains itself.
 */
public final class CollectionKey {
    /** The name of the map in which a share notes the order of its keys' components. */
    public static final String KEY_NOTES = "$keys";

    /** Follows a list's prefix in the keys of its elements' values. The order has letters of its own. */
    private static final byte LIST_VALUES = 'v';

    private static final int MAX_NAME_LENGTH = 100;

    private final String name;
    private final CollectionKind kind;
    private final Key prefix;

    private CollectionKey(String name, CollectionKind kind, Key prefix) {
        this.name = name;
        this.kind = kind;
        this.prefix = prefix;
    }

    /**
     * Names a collection.
     *
     * @throws IllegalArgumentException if no collection can have that name
     */
    public static CollectionKey of(String name, CollectionKind kind) {
        if (name.isEmpty() || name.length() > MAX_NAME_LENGTH || name.chars().anyMatch(c -> c < ' ' || c == '/')) {
            throw new IllegalArgumentException("'" + name + "' cannot name a collection. Use 1 to " + MAX_NAME_LENGTH
                    + " characters, with no slash or control character.");
        }
        return new CollectionKey(
                name, kind, Key.wrap(KeyType.STRING.encode(name)).plus(new byte[] {(byte) kind.code()}));
    }

    /** Returns the collection that a key belongs to, or null if the key was not made by these rules. */
    public static @Nullable CollectionKey owning(Key key) {
        byte[] bytes = key.bytes();
        int end = 0;
        while (end < bytes.length && (bytes[end] & 0xFF) >= ' ') {
            end++;
        }
        CollectionKind kind = end > 0 && end < bytes.length ? CollectionKind.withCode(bytes[end]) : null;
        return kind == null || key.isReserved()
                ? null
                : new CollectionKey(
                        Values.text(new Slice(bytes, 0, end)), kind, Key.wrap(Arrays.copyOf(bytes, end + 1)));
    }

    /** Returns any key as a person would name it, such as {@code slots/A-12-3}. */
    public static String describe(Key key) {
        CollectionKey collection = owning(key);
        if (collection == null) {
            return key.toString();
        }
        String text = collection.textOf(key);
        return text.isEmpty() ? collection.name : collection.name + "/" + text;
    }

    public String name() {
        return name;
    }

    public CollectionKind kind() {
        return kind;
    }

    public Key prefix() {
        return prefix;
    }

    /** Returns every key of the collection. */
    public KeyRange range() {
        return KeyRange.withPrefix(prefix);
    }

    /** Returns the keys of all collections with this name, of any kind. */
    public KeyRange namesakes() {
        Key start = Key.wrap(Arrays.copyOf(prefix.bytes(), prefix.length() - 1));
        return new KeyRange(start, start.plus(new byte[] {' '}));
    }

    /** Returns the keys of the maps or sets that differ from this one only in the type of their keys. */
    public List<KeyRange> rangesOfOtherTypes() {
        Key start = namesakes().from();
        return kind.withOtherKeys().stream()
                .map(other -> KeyRange.withPrefix(start.plus(new byte[] {(byte) other.code()})))
                .toList();
    }

    /** Returns a key of a map or set that differs from this one only in the type of its keys, or null if there is none. */
    public @Nullable Key firstOfOtherType(Function<KeyRange, @Nullable Key> firstIn) {
        for (KeyRange other : rangesOfOtherTypes()) {
            Key found = firstIn.apply(other);
            if (found != null) {
                return found;
            }
        }
        return null;
    }

    /** Returns the key under which an entry of a map, an element of a set, or the value of a list's element is stored. */
    public Key keyOf(Object key) {
        Objects.requireNonNull(key, () -> "A key in '" + name + "' cannot be null.");
        Key stored = Key.wrap(kind.keyType().encodeAfter(entryPrefix().bytes(), key));
        if (stored.length() > Key.MAX_BYTES) {
            throw new IllegalArgumentException("A key in '" + name + "' takes " + stored.length()
                    + " bytes with the collection's name, and the limit is " + Key.MAX_BYTES + ". Use a shorter key.");
        }
        return stored;
    }

    /** Returns the keys that {@link #keyOf} can give. */
    public KeyRange entries() {
        return KeyRange.withPrefix(entryPrefix());
    }

    /** Undoes {@link #keyOf}. */
    public Object entryOf(Key stored) {
        return kind.keyType().decode(rest(stored, entryPrefix().length()));
    }

    /** Returns the parts of a tuple, or else the entry's key as its only part. */
    public List<?> partsOf(Key stored) {
        Object entry = entryOf(stored);
        return entry instanceof List<?> tuple ? tuple : List.of(entry);
    }

    /** Returns what follows the collection in a key, as text. It is empty for a counter and for the order of a list. */
    public String textOf(Key key) {
        Slice rest = rest(key, prefix.length());
        if (rest.length() == 0 || !entries().contains(key)) {
            return "";
        }
        try {
            return kind == CollectionKind.QUEUE
                    ? HexFormat.of().formatHex(Values.copy(rest))
                    : textOfEntry(entryOf(key));
        } catch (MalformedException cutShort) {
            return HexFormat.of().formatHex(Values.copy(rest));
        }
    }

    /** A part of a tuple is quoted if it could pass for several, or for a quoted one. */
    private static String textOfEntry(Object entry) {
        return entry instanceof List<?> tuple
                ? tuple.stream()
                        .map(Object::toString)
                        .map(part -> part.contains(", ") || part.startsWith("\"") ? Json.quote(part) : part)
                        .toList()
                        .toString()
                : entry.toString();
    }

    private Key entryPrefix() {
        return kind == CollectionKind.LIST ? prefix.plus(new byte[] {LIST_VALUES}) : prefix;
    }

    private static Slice rest(Key key, int start) {
        return new Slice(key.bytes(), start, key.length() - start);
    }
}

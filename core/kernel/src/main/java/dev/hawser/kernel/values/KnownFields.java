package dev.hawser.kernel.values;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.Fields;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The names of the fields that a program knows in one type of record, and in the records inside it. Lists, sets and the values of maps have
 * no names, so a node applies to each record in them. A node may contain itself, as a type may. Once it is built, any thread may use it.
 */
public final class KnownFields {
    /** The most that an encoded tree may take. */
    public static final int MAX_BYTES = 64 << 10;

    /** The field that says which record of a sealed type is stored. */
    public static final String TYPE_FIELD = "$type";

    private static final byte[] STORED_TYPE_FIELD = Values.utf8(TYPE_FIELD);

    /** A writer could nest values until the stack overflows. What lies deeper counts as unknown. */
    private static final int MAX_DEPTH = 100;

    private final boolean isChoice;

    /** A name whose node is null is known with all that it holds. */
    private final Map<String, @Nullable KnownFields> names = new TreeMap<>();

    private volatile byte @Nullable [] encoded;

    private KnownFields(boolean isChoice) {
        this.isChoice = isChoice;
    }

    /** Starts the node of a record, whose names are its fields. */
    public static KnownFields ofRecord() {
        return new KnownFields(false);
    }

    /** Starts the node of a sealed type, whose names are the values of {@link #TYPE_FIELD}. The nodes of its records name that field too. */
    public static KnownFields ofChoice() {
        return new KnownFields(true);
    }

    /** Adds a name, with the node of the records under it, or with null if whatever it holds is known. */
    public KnownFields add(String name, @Nullable KnownFields inside) {
        names.put(name, inside);
        return this;
    }

    /** Returns the names of the object's own fields that are unknown, or that hold an unknown one. */
    public Set<String> outsideIn(byte[] object) {
        Set<String> outside = new LinkedHashSet<>();
        KnownFields record = recordFor(Slice.of(object));
        for (ByteReader in = new ByteReader(object); record != null && in.hasMore(); ) {
            String name = Values.text(in.readSlice());
            if (!record.knows(name, in.readSlice(), 0)) {
                outside.add(name);
            }
        }
        return outside;
    }

    private boolean knows(String name, Slice value, int depth) {
        KnownFields inside = names.get(name);
        try {
            return inside == null ? names.containsKey(name) : inside.covers(value, depth + 1);
        } catch (MalformedException damaged) {
            return false;
        }
    }

    private boolean covers(Slice value, int depth) {
        if (depth > MAX_DEPTH) {
            return false;
        }
        if (Tag.RECORD.marks(value)) {
            KnownFields record = recordFor(Tag.RECORD.payload(value));
            for (ByteReader in = Tag.RECORD.payload(value).reader(); record != null && in.hasMore(); ) {
                if (!record.knows(Values.text(in.readSlice()), in.readSlice(), depth)) {
                    return false;
                }
            }
        } else if (Tag.LIST.marks(value) || Tag.SET.marks(value) || Tag.MAP.marks(value)) {
            for (ByteReader in = Tag.of(value).payload(value).reader(); in.hasMore(); ) {
                // No node describes the keys of a map, so none of their fields is known.
                if ((Tag.MAP.marks(value) && !ofRecord().covers(in.readSlice(), depth + 1))
                        || !covers(in.readSlice(), depth + 1)) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Returns the node that names these fields, or null if all are known. */
    private @Nullable KnownFields recordFor(Slice fields) {
        if (!isChoice) {
            return this;
        }
        String member = memberIn(fields);
        return member != null && names.containsKey(member) ? names.get(member) : ofRecord();
    }

    /** Returns the name of the record of a sealed type that has these fields, or null if they are of no such record. */
    public static @Nullable String memberIn(Slice fields) {
        Slice type = Fields.find(fields.array(), fields.offset(), fields.offset() + fields.length(), STORED_TYPE_FIELD);
        return type != null && Tag.STRING.marks(type) ? Values.toString(type) : null;
    }

    /** Returns the form that docs/wire-format.md describes. No name may be added afterwards. */
    public byte[] encode() {
        byte[] known = encoded;
        if (known == null) {
            known = encodeNodes();
            encoded = known;
        }
        return known;
    }

    private byte[] encodeNodes() {
        var out = new ByteWriter();
        List<KnownFields> nodes = new ArrayList<>(List.of(this));
        Map<KnownFields, Integer> numbers = new HashMap<>(Map.of(this, 1));
        for (int i = 0; i < nodes.size(); i++) {
            KnownFields node = nodes.get(i);
            out.writeBoolean(node.isChoice).writeVarint(node.names.size());
            node.names.forEach((name, inside) -> {
                if (inside != null && numbers.putIfAbsent(inside, nodes.size() + 1) == null) {
                    nodes.add(inside);
                }
                out.writeString(name).writeVarint(inside == null ? 0 : numbers.getOrDefault(inside, 0));
            });
        }
        // A tree that knows nothing is always safe. It only makes the leader deny more.
        return out.size() <= MAX_BYTES ? out.toArray() : ofRecord().encode();
    }

    /** Undoes {@link #encode}. What is no tree knows nothing. */
    public static KnownFields decode(byte[] encoded) {
        record Link(KnownFields from, String name, int to) {}
        List<KnownFields> nodes = new ArrayList<>();
        List<Link> links = new ArrayList<>();
        try {
            ByteReader.require(encoded.length > 0 && encoded.length <= MAX_BYTES, "a tree is empty or too large");
            for (ByteReader in = new ByteReader(encoded); in.hasMore(); ) {
                var node = new KnownFields(in.readBoolean());
                nodes.add(node);
                for (int left = in.readInt(); left > 0; left--) {
                    links.add(new Link(node, Values.text(in.readSlice()), in.readInt()));
                }
            }
            for (Link link : links) {
                ByteReader.require(link.to <= nodes.size(), "a name leads to no node");
                link.from.add(link.name, link.to == 0 ? null : nodes.get(link.to - 1));
            }
            return nodes.get(0);
        } catch (MalformedException noTree) {
            return ofRecord();
        }
    }
}

package dev.hawser.server.host.http;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.values.KnownFields;
import dev.hawser.kernel.values.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The fields that the writes of one commit name, for the leader's guard. Writes that name the same fields share one tree. */
final class NamedFields {
    /** More names could take much of the heap. A write beyond these runs again if a rival has written its record. */
    static final int MAX_CHARS = 16 << 10;

    private record Names(FieldNames knows, List<String> stored) {}

    private final Map<Names, KnownFields> trees = new HashMap<>();
    private final KnownFields none = KnownFields.ofRecord().add("", KnownFields.ofRecord());
    private long chars;

    /** Returns what a write knows, and the fields of the object that it stores. */
    KnownFields of(FieldNames knows, byte @Nullable [] successor) {
        List<String> stored = new ArrayList<>();
        long more = knows.textChars;
        if (successor != null) {
            for (var in = new ByteReader(successor); in.hasMore() && more <= MAX_CHARS; in.skipBytes()) {
                String name = Values.text(in.readSlice());
                stored.add(name);
                more += name.length() + 1;
            }
        }
        var names = new Names(knows, stored);
        KnownFields tree = trees.get(names);
        if (tree != null) {
            return tree;
        } else if (chars + more > MAX_CHARS) {
            return none;
        }
        chars += more;
        tree = knows.toTree();
        for (String name : stored) {
            if (!knows.has(name)) {
                tree.add(name, KnownFields.ofRecord());
            }
        }
        trees.put(names, tree.add("", KnownFields.ofRecord()));
        return tree;
    }
}

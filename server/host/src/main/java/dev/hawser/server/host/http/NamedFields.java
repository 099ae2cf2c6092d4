package dev.hawser.server.host.http;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Slice;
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

    private record Names(FieldNames knows, @Nullable String member, List<String> stored) {}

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
        String member = successor == null ? null : KnownFields.memberIn(Slice.of(successor));
        more += member == null ? 0 : member.length();
        var names = new Names(knows, member, stored);
        KnownFields tree = trees.get(names);
        if (tree != null) {
            return tree;
        } else if (chars + more > MAX_CHARS) {
            return none;
        }
        chars += more;
        if (member != null) {
            KnownFields record = recordOf(knows.members().inside(member), stored);
            tree = knows.toChoice().add(member, record.add(KnownFields.TYPE_FIELD, null));
        } else if (successor == null && knows.hasMembers()) {
            tree = knows.toChoice();
        } else {
            tree = recordOf(knows, stored);
        }
        trees.put(names, tree);
        return tree;
    }

    private static KnownFields recordOf(FieldNames knows, List<String> stored) {
        KnownFields tree = knows.toRecord();
        for (String name : stored) {
            if (!knows.has(name) && !name.equals(KnownFields.TYPE_FIELD)) {
                tree.add(name, KnownFields.ofRecord());
            }
        }
        return tree.add("", KnownFields.ofRecord());
    }
}
